package org.trixel.node.rpc;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.protocol.UsageCounters;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Traffic;
import org.trixel.protocol.v1.TrafficReport;
import org.trixel.protocol.v1.TrafficRequest;
import org.trixel.protocol.v1.Usage;

/**
 * A distributed counter of each job's bytes. Every node records what it has sent for a job, whichever call or
 * coordinator that was for, and a <em>tally</em> adds up the records of all nodes. For a node that has died, the
 * records of its receivers stand in.
 *
 * <p>It holds a job to the limit on bytes between sites, at the sender. A node takes a tally whenever it is about to
 * send more than its share of a tenth of the limit since its last, so all together cannot pass the limit by more than
 * that tenth. Most jobs never send that much. Thread-safe.
 */
public final class JobTrafficLedger {
    private static final int PARTS_OF_THE_LIMIT = 10;

    /** The records of the jobs that were last heard of are kept, at about a kilobyte each. */
    private static final int MAX_JOBS = 4096;

    /** A node that takes longer is treated as a dead one. */
    private static final Duration MAX_REPORT_DELAY = Duration.ofSeconds(2);

    private final PeerNetwork network;
    private final LoadingCache<String, Account> accounts =
            CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_JOBS).build(CacheLoader.from(Account::new));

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
        Account account = accounts.getIfPresent(request.getJob());
        return account == null ? TrafficReport.getDefaultInstance() : account.report();
    }

    Account account(String job) {
        return accounts.getUnchecked(job);
    }

    /** One job's record at this node. */
    final class Account {
        private final String job;
        private final Map<String, Traffic> received = new HashMap<>();
        private final Semaphore tallying = new Semaphore(1);
        private Usage sent = Usage.getDefaultInstance();

        /** All the bytes that were ever to be sent to other sites, and how many of them the last tally has covered. */
        private long charged;

        private volatile long tallied;
        private volatile long sentByOthers;
        private volatile boolean hasGaps;

        Account(String job) {
            this.job = job;
        }

        synchronized void add(Usage usage) {
            sent = UsageCounters.sum(sent, usage);
        }

        /**
         * Records a message that is about to go to another site, or refuses it. It is recorded before the tally, so
         * that two nodes cannot both take the last of the limit.
         *
         * @param onCall is told of the calls that a tally makes
         */
        void charge(Traffic message, Consumer<Usage> onCall) {
            long upTo = reserve(message);
            try {
                if (upTo - tallied > limit.bytesBetweenTallies()) {
                    checkAgainstAll(upTo, onCall);
                }
            } catch (RuntimeException e) {
                refund(message);
                throw e;
            }
        }

        private synchronized long reserve(Traffic message) {
            long bytes = UsageCounters.total(message);
            limit.check().accept(sentByOthers + UsageCounters.total(sent.getCrossSite()) + bytes);
            add(Usage.newBuilder().setCrossSite(message).build());
            charged += bytes;
            return charged;
        }

        /** Takes back bytes that were charged, and then not sent. */
        synchronized void refund(Traffic unsent) {
            sent = sent.toBuilder()
                    .setCrossSite(UsageCounters.combine(sent.getCrossSite(), unsent, (a, b) -> a - b))
                    .build();
        }

        /** The messages that wait here meanwhile share the next tally. */
        private void checkAgainstAll(long upTo, Consumer<Usage> onCall) {
            InterruptibleWaits.acquire(tallying, 1);
            try {
                if (upTo - tallied > limit.bytesBetweenTallies()) {
                    long covered = charged();
                    limit.check().accept(UsageCounters.total(tally(onCall).getCrossSite()));
                    tallied = covered;
                }
            } finally {
                tallying.release();
            }
        }

        private synchronized long charged() {
            return charged;
        }

        synchronized void addReceived(Member from, Traffic message) {
            received.merge(from.name(), message, UsageCounters::sum);
        }

        void noteGap() {
            hasGaps = true;
        }

        boolean hasGaps() {
            return hasGaps;
        }

        private synchronized TrafficReport report() {
            return TrafficReport.newBuilder()
                    .setSent(sent)
                    .putAllReceived(received)
                    .build();
        }

        /** All that any node is known to have sent for the job. */
        Usage tally(Consumer<Usage> onCall) {
            return tally(_ -> true, onCall);
        }

        /** As {@link #tally}, for a job that began at this site. If it has stayed here, so does the tally. */
        Usage tallyFromThisSite(Consumer<Usage> onCall) {
            Usage here = tally(network::isAtThisSite, onCall);
            return UsageCounters.total(here.getCrossSite()) == 0 ? here : tally(onCall);
        }

        private Usage tally(Predicate<Member> isAsked, Consumer<Usage> onCall) {
            Map<String, TrafficReport> reports = askOthers(isAsked, onCall);
            reports.put(network.self().name(), report());
            Map<String, Traffic> bySender = new HashMap<>();
            reports.values()
                    .forEach(report -> report.getReceivedMap()
                            .forEach((sender, bytes) -> bySender.merge(sender, bytes, UsageCounters::sum)));
            // A sender knows of replies that nobody has read; its receivers, of those from before it restarted.
            reports.forEach(
                    (sender, report) -> bySender.merge(sender, report.getSent().getCrossSite(), UsageCounters::max));
            Traffic crossSite = bySender.values().stream().reduce(Traffic.getDefaultInstance(), UsageCounters::sum);
            bySender.remove(network.self().name());
            sentByOthers =
                    bySender.values().stream().mapToLong(UsageCounters::total).sum();
            return Usage.newBuilder()
                    .setCrossSite(crossSite)
                    .setWithinSite(reports.values().stream()
                            .map(report -> report.getSent().getWithinSite())
                            .reduce(Traffic.getDefaultInstance(), UsageCounters::sum))
                    .build();
        }

        private Map<String, TrafficReport> askOthers(Predicate<Member> isAsked, Consumer<Usage> onCall) {
            List<Member> others = limit.members().get().stream()
                    .filter(node -> !node.equals(network.self()) && !network.isSuspect(node))
                    .filter(isAsked)
                    .toList();
            Map<String, TrafficReport> reports = new ConcurrentHashMap<>();
            Semaphore ended = new Semaphore(0);
            IdleTimeout deadline = new IdleTimeout(network.health().stretch(MAX_REPORT_DELAY));
            try (TaskGroup calls = new TaskGroup(Integer.MAX_VALUE)) {
                others.forEach(node -> calls.start(() -> {
                    try {
                        reports.put(node.name(), ask(node, onCall));
                    } catch (TrixelException _) {
                        // Its receivers' records stand in for its own.
                    } finally {
                        ended.release();
                    }
                }));
                int waiting = others.size();
                while (waiting > 0 && InterruptibleWaits.tryAcquire(ended, deadline.left())) {
                    waiting--;
                }
            }
            return reports;
        }

        private TrafficReport ask(Member node, Consumer<Usage> onCall) {
            TrafficRequest request = TrafficRequest.newBuilder().setJob(job).build();
            TrafficReport report = network.call(node, PeersGrpc.getReportTrafficMethod(), request);
            Traffic both = Traffic.newBuilder()
                    .setControl(JobTrafficCounter.sizeOf(request) + JobTrafficCounter.sizeOf(report))
                    .build();
            Usage usage = network.isAtThisSite(node)
                    ? Usage.newBuilder().setWithinSite(both).build()
                    : Usage.newBuilder().setCrossSite(both).build();
            add(usage);
            onCall.accept(usage);
            return report;
        }
    }
}
