package org.trixel.node.scheduler;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.work.YieldPoint;
import org.trixel.node.metrics.MetricSink;
import org.trixel.protocol.rpc.InterruptibleWaits;

/**
 * A cooperative fair-share scheduler for the node's cores. All heavy computing (scans, merges, cutting and checking of
 * pieces) goes through here, in the order of the {@link FairShareQueue}, on no more running threads than there are
 * cores. So the catalog's threads, and virtual threads, which are never preempted, do not queue behind it.
 *
 * <p>Each call submits one <em>slice</em> of work. A slice that offers a {@link YieldPoint} gives up its core there
 * when it is another's turn, and keeps its thread until its own turn comes again. Thread-safe.
 */
public final class CpuScheduler implements AutoCloseable {
    private static final long NANOS_BETWEEN_CHECKS = 500_000;

    /** Long slices of one class gain nothing by changing places more often, and each change wakes a thread. */
    private static final long MIN_TURN_NANOS = 25_000_000;

    /** If nothing has moved for this long, those that run may be waiting for something that a paused slice holds. */
    private static final Duration STANDSTILL = Duration.ofSeconds(2);

    private static final Duration MAX_ANTICIPATION = Duration.ofMillis(4);
    private static final int MAX_JUST_ENDED = 3;

    private static final Comparator<Slice> NEXT = Comparator.comparing(slice -> slice.claim, FairShareQueue.NEXT);

    private static final Comparator<Slice> NEXT_BY_RANK = NEXT.thenComparingLong(slice -> slice.rank);

    private final int cores;
    private final LongSupplier nanoClock;
    private final Duration maxAnticipation;
    private final JobShare maintenance = new JobShare("", WorkClass.MAINTENANCE);
    private final JobShare ingests = new JobShare("", WorkClass.INGEST);

    /** Of the lowest priority, which the launcher has the system honour, so that sockets and Raft go first. */
    @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on it.
    private final ExecutorService threads = Executors.newCachedThreadPool(Thread.ofPlatform()
            .name("cpu-", 0)
            .priority(Thread.MIN_PRIORITY)
            .daemon()
            .factory());

    /** Someone waits for a small job, so it competes with those as an equal. */
    @SuppressWarnings("ThreadPriorityCheck") // Likewise.
    private final ExecutorService threadsOfSmallJobs = Executors.newCachedThreadPool(Thread.ofPlatform()
            .name("cpu-small-", 0)
            .priority(Thread.NORM_PRIORITY)
            .daemon()
            .factory());

    private final FairShareQueue fairShareQueue = new FairShareQueue();
    private final LargeJobCensus census = new LargeJobCensus();
    private final CoreUse use;
    private final Semaphore smallArrivals = new Semaphore(0);
    private final List<Slice> waiting = new ArrayList<>();
    private int running;

    /** The next three are read without the lock. Hundreds of waiting calls poll them, and would form a convoy. */
    private final Multiset<JobShare> waitingShares = ConcurrentHashMultiset.create();

    private final AtomicLong steps = new AtomicLong();
    private volatile long movedAt;

    public CpuScheduler(int cores) {
        this(cores, () -> System.nanoTime());
    }

    CpuScheduler(int cores, LongSupplier nanoClock) {
        this(cores, nanoClock, MAX_ANTICIPATION);
    }

    CpuScheduler(int cores, LongSupplier nanoClock, Duration maxAnticipation) {
        this.maxAnticipation = maxAnticipation;
        this.cores = cores;
        this.nanoClock = nanoClock;
        use = new CoreUse(nanoClock);
    }

    public CoreUse use() {
        return use;
    }

    public int cores() {
        return cores;
    }

    /** Whether even small jobs queue here. Then nodes are late because all are busy, and work done twice does harm. */
    public boolean isOverloaded() {
        return waitingShares.stream()
                .filter(JobShare::isSmall)
                .skip(2L * cores)
                .findAny()
                .isPresent();
    }

    public synchronized int largeJobsWaiting() {
        return (int) waiting.stream()
                .map(slice -> slice.claim.share)
                .filter(share -> share.workClass == WorkClass.LARGE)
                .distinct()
                .count();
    }

    /** At this node's site, as far as it can tell. A job or two that have just ended do not count. */
    public synchronized int largeJobsUnderWay() {
        int lately = census.count(nanoClock.getAsLong());
        return Math.max(largeJobsWaiting(), lately > MAX_JUST_ENDED ? lately : 0);
    }

    /** A count that grows while any work runs here, unless it hangs. */
    public long steps() {
        return steps.get();
    }

    /** As {@link JobShare#steps}, which it first raises if the job waits for cores that are getting on with others. */
    public long stepsOf(JobShare share) {
        if (nanoClock.getAsLong() - movedAt < STANDSTILL.toNanos() && waitingShares.contains(share)) {
            share.advanced();
        }
        return share.steps();
    }

    public void report(MetricSink metrics) {
        metrics.queue("cores", slicesWaiting());
    }

    synchronized int slicesWaiting() {
        return waiting.size();
    }

    /** For cutting and checking batches, which would take five times as long beside jobs if it were maintenance. */
    public JobShare ingests() {
        return ingests;
    }

    /**
     * The one share of all other work that is no job's: repairs, compactions and halos. Lost copies must not wait for a
     * lull.
     */
    public JobShare maintenance() {
        return maintenance;
    }

    /** Blocks until the work is done. If this thread is interrupted so is the work, whose state is then unusable. */
    public <T> T compute(JobShare share, Callable<T> work) {
        return compute(share, 0, work);
    }

    /** Likewise. Of one job's slices, those of the lowest rank get a core first. The usual rank is 0. */
    public <T> T compute(JobShare share, long rank, Callable<T> work) {
        return compute(share, rank, /* isFollowed= */ false, work);
    }

    /**
     * Likewise.
     *
     * @param isFollowed whether its caller will be back with another slice in moments. A small job's core is then kept
     *     for that, as in anticipatory scheduling, or a large job would get a turn between each two of its tiles.
     */
    public <T> T compute(JobShare share, long rank, boolean isFollowed, Callable<T> work) {
        FutureTask<T> task = new FutureTask<>(work);
        Slice slice = enqueue(share, rank, () -> {
            task.run();
            if (isFollowed && share.isSmall() && task.state() == Future.State.SUCCESS && wouldLeaveSmallJobs()) {
                awaitSmallSlice();
            }
        });
        try {
            return InterruptibleWaits.join(task);
        } finally {
            if (task.cancel(true)) {
                withdraw(slice);
            }
        }
    }

    public void run(JobShare share, Runnable work) {
        compute(share, Executors.callable(work));
    }

    private synchronized boolean wouldLeaveSmallJobs() {
        smallArrivals.drainPermits();
        return !waiting.isEmpty() && waiting.stream().noneMatch(slice -> slice.claim.share.isSmall());
    }

    private void awaitSmallSlice() {
        try {
            var _ = InterruptibleWaits.tryAcquire(smallArrivals, maxAnticipation);
        } catch (TrixelException _) {
            // The node is stopping.
        }
    }

    private synchronized Slice enqueue(JobShare share, long rank, Runnable work) {
        if (threads.isShutdown()) {
            throw new TrixelException(ErrorCode.NODE_UNREACHABLE, "This node is stopping.");
        }
        if (share.workClass == WorkClass.LARGE) {
            census.note(share, nanoClock.getAsLong());
        } else if (share.isSmall() && smallArrivals.availablePermits() < cores) {
            smallArrivals.release();
        }
        Slice slice = new Slice(fairShareQueue.claim(share), rank, work);
        addWaiting(slice);
        fillCore();
        return slice;
    }

    private void addWaiting(Slice slice) {
        waiting.add(slice);
        waitingShares.add(slice.claim.share);
    }

    private synchronized void withdraw(Slice slice) {
        if (waiting.remove(slice)) {
            waitingShares.remove(slice.claim.share);
        }
    }

    private void fillCore() {
        Slice fresh = passCore();
        if (fresh != null) {
            start(fresh);
        }
    }

    private void start(Slice fresh) {
        (fresh.claim.share.isSmall() ? threadsOfSmallJobs : threads).execute(() -> work(fresh));
    }

    /** Gives a free core to the slice whose turn it is. Returns that slice if it has no thread yet. */
    private @Nullable Slice passCore() {
        if (running >= cores || waiting.isEmpty() || threads.isShutdown()) {
            return null;
        }
        Slice next = Collections.min(waiting, NEXT_BY_RANK);
        boolean isFresh = !next.hasStarted;
        next.takeCore();
        return isFresh ? next : null;
    }

    private void work(Slice first) {
        for (Slice slice = first; slice != null; slice = finish(slice)) {
            slice.threadNanos = CoreUse.threadNanos();
            YieldPoint.during(slice.work, slice::pauseIfDue);
            // A cancellation is for that slice alone.
            Thread.interrupted();
        }
    }

    private synchronized @Nullable Slice finish(Slice slice) {
        withdraw(slice);
        if (slice.hasCore) {
            slice.settle();
            slice.leaveCore();
        }
        Slice fresh = passCore();
        if (fresh != null && fresh.claim.share.isSmall() != slice.claim.share.isSmall()) {
            start(fresh);
            return null;
        }
        return fresh;
    }

    /** Its fields are guarded by the {@link CpuScheduler}, but its own thread may read them while it has a core. */
    private final class Slice {
        final FairShareQueue.Claim claim;
        final long rank;
        final Runnable work;
        final Semaphore resumed = new Semaphore(0);
        boolean hasStarted;
        boolean hasCore;
        long turnBegan;
        long settledAt;
        long threadNanos;

        Slice(FairShareQueue.Claim claim, long rank, Runnable work) {
            this.claim = claim;
            this.rank = rank;
            this.work = work;
        }

        void takeCore() {
            withdraw(this);
            running++;
            hasCore = true;
            claim.hasTurn();
            turnBegan = settledAt = movedAt = nanoClock.getAsLong();
            if (hasStarted) {
                resumed.release();
            }
            hasStarted = true;
        }

        void leaveCore() {
            running--;
            hasCore = false;
        }

        void settle() {
            movedAt = nanoClock.getAsLong();
            claim.charge(movedAt - settledAt);
            if (claim.share.isSmall() || claim.share.workClass == WorkClass.LARGE) {
                long before = threadNanos;
                threadNanos = CoreUse.threadNanos();
                use.add(movedAt - settledAt, threadNanos - before);
            }
            settledAt = movedAt;
            steps.incrementAndGet();
            claim.share.advanced();
        }

        void pauseIfDue() {
            if (nanoClock.getAsLong() - settledAt >= NANOS_BETWEEN_CHECKS && givesWay()) {
                while (!InterruptibleWaits.tryAcquire(resumed, STANDSTILL)) {
                    resumeIfAllIsStuck();
                }
            }
        }

        private boolean givesWay() {
            synchronized (CpuScheduler.this) {
                if (!hasCore) {
                    // It was cancelled in a pause, and has not stopped yet.
                    throw TrixelException.interrupted();
                }
                settle();
                Slice next = waiting.isEmpty() ? this : Collections.min(waiting, NEXT);
                if (NEXT.compare(next, this) >= 0) {
                    claim.hasTurn();
                    return false;
                }
                if (settledAt - turnBegan < graceFor(next)) {
                    return false;
                }
                leaveCore();
                addWaiting(this);
                fillCore();
                return true;
            }
        }

        private long graceFor(Slice next) {
            WorkClass workClass = next.claim.share.workClass;
            boolean takesTurns = next.hasStarted && workClass == claim.share.workClass;
            return takesTurns ? Math.max(workClass.graceNanos, MIN_TURN_NANOS) : workClass.graceNanos;
        }

        private void resumeIfAllIsStuck() {
            synchronized (CpuScheduler.this) {
                if (!hasCore && nanoClock.getAsLong() - movedAt >= STANDSTILL.toNanos()) {
                    takeCore();
                }
            }
        }
    }

    @Override
    public synchronized void close() {
        threads.shutdownNow();
        threadsOfSmallJobs.shutdownNow();
    }
}
