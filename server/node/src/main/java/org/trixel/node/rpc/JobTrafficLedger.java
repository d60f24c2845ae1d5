package org.trixel.node.rpc;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.hash.Hashing;
import java.time.Duration;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.trixel.model.federation.Member;
import org.trixel.protocol.UsageCounters;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.LedgerRow;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Traffic;
import org.trixel.protocol.v1.TrafficReport;
import org.trixel.protocol.v1.TrafficRequest;
import org.trixel.protocol.v1.Usage;

/**
 * The one count of each job's bytes, kept as a replicated counter with a row for each node (a state-based CRDT). A node
 * writes in its own row all that it sends for the job, whichever call or coordinator that is for. Rows travel with the
 * replies to the job's calls, so when those have ended the coordinator has them all. If a call was broken off, a
 * <em>tally</em> asks the nodes for their rows. Of a node that has died, the last row that anyone heard stands.
 *
 * <p>It holds a job to the limit on bytes between sites, at the sender. A node takes a tally whenever it is about to
 * send more than its share of a tenth of the limit since its last, so all together cannot pass the limit by more than
 * that tenth. Most jobs never send that much. Thread-safe.
 */
public final class JobTrafficLedger {
    private static final int PARTS_OF_THE_LIMIT = 10;

    /** The accounts of the jobs that were last heard of are kept. One with the rows of 60 nodes takes 8 kB. */
    private static final long MAX_JOBS = Math.clamp(Runtime.getRuntime().maxMemory() >> 19, 1024, 4096);

    /** A node that takes longer is treated as a dead one. */
    private static final Duration MAX_REPORT_DELAY = Duration.ofSeconds(2);

    private final PeerNetwork network;
    private final LoadingCache<String, JobAccount> accounts = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_JOBS)
            .build(CacheLoader.from(JobAccount::new));

    private volatile Limit limit = new Limit(Long.MAX_VALUE, _ -> {}, List::of);

    /**
     * @param bytes that a job may send between sites
     * @param check throws the refusal, for more than that
     * @param members all the nodes that may send some
     */
    public record Limit(long bytes, LongConsumer check, Supplier<List<Member>> members) {
        long bytesBetweenTallies() {
            return bytes / PARTS_OF_THE_LIMIT / Math.max(1, members.get().size());
        }
    }

    public JobTrafficLedger(PeerNetwork network) {
        this.network = network;
    }

    /** The members are known only once the catalog has started, which needs a network first. */
    public void enforce(Limit limit) {
        this.limit = limit;
    }

    /** Serves {@code ReportTraffic}. */
    public TrafficReport report(TrafficRequest request) {
        JobAccount account = accounts.getIfPresent(request.getJob());
        return account == null ? TrafficReport.getDefaultInstance() : account.report();
    }

    JobAccount account(String job) {
        return accounts.getUnchecked(job);
    }

    /**
     * Records a message that is about to go to another site, or refuses it. It is recorded before the tally, so that two
     * nodes cannot both take the last of the limit.
     */
    void charge(String job, Traffic message) {
        JobAccount account = account(job);
        long mark = account.charge(message, limit.check());
        try {
            if (account.bytesUntalliedAt(mark) > limit.bytesBetweenTallies()) {
                checkAgainstAll(job, account, mark);
            }
        } catch (RuntimeException e) {
            account.refund(message);
            throw e;
        }
    }

    /** The messages that wait here meanwhile share the next tally. */
    private void checkAgainstAll(String job, JobAccount account, long mark) {
        InterruptibleWaits.acquire(account.tallying, 1);
        try {
            if (account.bytesUntalliedAt(mark) > limit.bytesBetweenTallies()) {
                long covered = account.mark();
                tally(job, _ -> true);
                limit.check().accept(account.crossSiteBytes());
                account.talliedUpTo(covered);
            }
        } finally {
            account.tallying.release();
        }
    }

    /** Brings the job's account up to date with the rows of these nodes, as far as they answer. */
    void tally(String job, Predicate<Member> isAsked) {
        List<Member> others = limit.members().get().stream()
                .filter(node -> !node.equals(network.self()) && !network.isSuspect(node))
                .filter(isAsked)
                .toList();
        TaskGroup.tryEach(others, network.health().stretch(MAX_REPORT_DELAY), node -> ask(node, job));
    }

    private void ask(Member node, String job) {
        TrafficRequest request = TrafficRequest.newBuilder().setJob(job).build();
        TrafficReport report = network.call(node, PeersGrpc.getReportTrafficMethod(), request);
        JobAccount account = account(job);
        (report.getRowsCount() > 0 ? report.getRowsList() : List.of(rowOf(node, report.getSent())))
                .stream().filter(row -> row.getRevision() > 0).forEach(account::hear);
        Traffic both = Traffic.newBuilder()
                .setControl(JobTrafficCounter.sizeOf(request) + JobTrafficCounter.sizeOf(report))
                .build();
        account.add(
                network.isAtThisSite(node)
                        ? Usage.newBuilder().setWithinSite(both).build()
                        : Usage.newBuilder().setCrossSite(both).build());
    }

    /** For a node that keeps no rows, as some do during a rolling upgrade. */
    private static LedgerRow rowOf(Member node, Usage sent) {
        return LedgerRow.newBuilder()
                .setWriter(Hashing.murmur3_128().hashUnencodedChars(node.name()).asLong())
                .setRevision(UsageCounters.total(sent.getCrossSite()) + UsageCounters.total(sent.getWithinSite()))
                .setSent(sent)
                .build();
    }
}
