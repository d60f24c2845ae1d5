package org.trixel.node.rpc;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.protocol.UsageCounters;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.AllowanceRequest;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.LedgerRow;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Traffic;
import org.trixel.protocol.v1.TrafficReport;
import org.trixel.protocol.v1.TrafficRequest;
import org.trixel.protocol.v1.Usage;

/**
 * The one count of each job's bytes, kept as a replicated counter with a row for each node (a state-based CRDT). A node
 * writes in its own row all that it sends for the job, whichever call or coordinator that is for. Rows travel with the
 * replies to the job's calls, so when those have ended the coordinator has them all. If a call was broken off, its
 * callee is asked for its rows, unless it had no {@link Allowance}. If that has died, a <em>tally</em> asks all nodes. Of a node that has died, the last row
 * that anyone heard stands.
 *
 * <p>It holds a job to the limit on bytes between sites, at the sender. A node sends its row to the job's
 * <em>bookkeeper</em>, and learns the total, whenever it is about to send more than its share of a tenth of the limit
 * since the last time. So all together cannot pass the limit by more than that tenth. Most jobs never send that much.
 * Thread-safe.
 */
public final class JobTrafficLedger {
    private static final int PARTS_OF_THE_LIMIT = 10;

    /** The accounts of the jobs that were last heard of are kept. One with the rows of 60 nodes takes 8 kB. */
    private static final long MAX_JOBS = Math.clamp(Runtime.getRuntime().maxMemory() >> 19, 1024, 4096);

    /** A node that takes longer is treated as a dead one. */
    private static final Duration MAX_REPORT_DELAY = Duration.ofSeconds(2);

    private static final Duration WAIT_FOR_THE_LAST = Duration.ofMillis(100);

    /** A bookkeeper tallies at first and then this often, for the senders that have entered their rows elsewhere. */
    private static final Duration BETWEEN_TALLIES = Duration.ofSeconds(5);

    private final PeerNetwork network;
    private final LoadingCache<String, JobAccount> accounts = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_JOBS)
            .build(CacheLoader.from(JobAccount::new));

    final Allowance.Attempts attempts = new Allowance.Attempts();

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
        if (request.hasEntry()) {
            return TrafficReport.newBuilder()
                    .setCrossSiteBytes(enter(request.getJob(), request.getEntry()))
                    .build();
        }
        JobAccount account = accounts.getIfPresent(request.getJob());
        return account == null ? TrafficReport.getDefaultInstance() : account.report(request.getWantsAll());
    }

    /** Serves {@code GrantAllowance}. */
    public Empty grant(AllowanceRequest request) {
        attempts.grant(request.getAttempt());
        return Empty.getDefaultInstance();
    }

    /** As the bookkeeper. From half the limit on, each entry waits for a tally, which it shares with others that wait. */
    private long enter(String job, LedgerRow entry) {
        JobAccount account = account(job);
        account.hear(entry);
        long begunBefore = account.talliesBegun;
        InterruptibleWaits.acquire(account.tallying, 1);
        try {
            if (account.talliesBegun == begunBefore
                    && (account.lastTally.isOver() || account.crossSiteBytes() > limit.bytes() / 2)) {
                account.talliesBegun = begunBefore + 1;
                tally(job, _ -> true);
                account.lastTally = new IdleTimeout(BETWEEN_TALLIES);
            }
            return account.crossSiteBytes();
        } finally {
            account.tallying.release();
        }
    }

    JobAccount account(String job) {
        return accounts.getUnchecked(job);
    }

    /**
     * Records a message that is about to go to another site, or refuses it. It is recorded before the check, so that two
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

    /** The messages that wait here meanwhile share the next check. */
    private void checkAgainstAll(String job, JobAccount account, long mark) {
        InterruptibleWaits.acquire(account.checking, 1);
        try {
            if (account.bytesUntalliedAt(mark) > limit.bytesBetweenTallies()) {
                long covered = account.mark();
                if (!askBookkeeper(job, account)) {
                    tally(job, _ -> true);
                }
                limit.check().accept(account.crossSiteBytes());
                account.talliedUpTo(covered);
            }
        } finally {
            account.checking.release();
        }
    }

    /** Returns false if it fails, or is of a release that keeps no books. */
    private boolean askBookkeeper(String job, JobAccount account) {
        List<Member> members = limit.members().get();
        Member bookkeeper = IntStream.range(0, members.size())
                .mapToObj(step -> members.get(Math.floorMod((long) job.hashCode() + step, members.size())))
                .filter(this::mayAnswer)
                .findFirst()
                .orElse(network.self());
        TrafficRequest request = TrafficRequest.newBuilder()
                .setJob(job)
                .setEntry(account.ownRow())
                .build();
        try {
            TrafficReport report = network.call(bookkeeper, PeersGrpc.getReportTrafficMethod(), request);
            count(account, bookkeeper, request, report);
            if (report.hasCrossSiteBytes()) {
                account.hearTotal(report.getCrossSiteBytes(), request.getEntry());
            }
            return report.hasCrossSiteBytes();
        } catch (TrixelException _) {
            TrixelException.throwIfInterrupted();
            return false;
        }
    }

    /** Brings the job's account up to date with the rows of these nodes, as far as they answer. */
    void tally(String job, Predicate<Member> isAsked) {
        ask(isAsked, TrafficRequest.newBuilder().setJob(job).build());
    }

    /**
     * Tallies all nodes, for a job whose coordinator may have frozen. A call between sites has two ends, and both count it.
     * So if all nodes but one say that nothing has crossed, the last is not waited for.
     */
    void tallyResumed(String job) {
        ask(
                _ -> true,
                TrafficRequest.newBuilder().setJob(job).build(),
                account(job).crossSiteBytes() == 0);
    }

    /**
     * Asks the callees of broken calls for all that they know, and then their callees in turn. Returns false if a row
     * has a gap that it does not name, or one of those nodes does not answer.
     */
    boolean closeNamedGaps(String job) {
        TrafficRequest request =
                TrafficRequest.newBuilder().setJob(job).setWantsAll(true).build();
        Set<String> asked = new HashSet<>(Set.of(network.self().name()));
        while (true) {
            Optional<Set<String>> next = account(job)
                    .unheard()
                    .map(names -> Sets.difference(Set.copyOf(names), asked).immutableCopy());
            if (next.isEmpty() || next.get().isEmpty()) {
                return next.isPresent();
            }
            if (ask(node -> next.get().contains(node.name()), request)
                    < next.get().size()) {
                return false;
            }
            asked.addAll(next.get());
        }
    }

    private boolean mayAnswer(Member node) {
        return !network.isSuspect(node) && !network.isSilent(node);
    }

    /** Returns how many answered. */
    private int ask(Predicate<Member> isAsked, TrafficRequest request) {
        return ask(isAsked, request, /* mayLeaveOneOut= */ false);
    }

    private int ask(Predicate<Member> isAsked, TrafficRequest request, boolean mayLeaveOneOut) {
        List<Member> others = limit.members().get().stream()
                .filter(isAsked.and(node -> !node.equals(network.self())))
                .toList();
        List<Member> able = others.stream().filter(this::mayAnswer).toList();
        AtomicInteger answers = new AtomicInteger();
        AtomicBoolean needsAll = new AtomicBoolean(!mayLeaveOneOut);
        Semaphore steps = new Semaphore(0);
        BiConsumer<Member, TrafficReport> heard = (node, report) -> {
            hear(node, request, report);
            needsAll.compareAndSet(false, hasCrossed(report));
            if (answers.incrementAndGet() == others.size() - 1 && !needsAll.get()) {
                steps.release();
            }
        };
        try (TaskGroup asking = new TaskGroup(1)) {
            asking.start(() -> {
                try {
                    network.askEach(able, PeersGrpc.getReportTrafficMethod(), request, MAX_REPORT_DELAY, heard);
                } catch (TrixelException _) {
                    // The tally does without the rest.
                } finally {
                    steps.release(2);
                }
            });
            var _ = InterruptibleWaits.tryAcquire(steps, network.health().stretch(MAX_REPORT_DELAY))
                    && InterruptibleWaits.tryAcquire(steps, network.health().stretch(WAIT_FOR_THE_LAST));
        }
        return answers.get();
    }

    private static boolean hasCrossed(TrafficReport report) {
        return Stream.concat(
                        Stream.of(report.getSent()),
                        report.getRowsList().stream().map(LedgerRow::getSent))
                .anyMatch(sent -> UsageCounters.total(sent.getCrossSite()) > 0);
    }

    private void hear(Member node, TrafficRequest request, TrafficReport report) {
        JobAccount account = account(request.getJob());
        (report.getRowsCount() > 0 ? report.getRowsList() : List.of(rowOf(node, report.getSent())))
                .stream().filter(row -> row.getRevision() > 0).forEach(account::hear);
        count(account, node, request, report);
    }

    private void count(JobAccount account, Member node, TrafficRequest request, TrafficReport report) {
        Traffic both = Traffic.newBuilder()
                .setControl(JobTrafficCounter.sizeOf(request) + JobTrafficCounter.sizeOf(report))
                .build();
        if (!network.isAtThisSite(node)) {
            account.add(Usage.newBuilder().setCrossSite(both).build());
        } else if (!node.equals(network.self())) {
            account.add(Usage.newBuilder().setWithinSite(both).build());
        }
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
