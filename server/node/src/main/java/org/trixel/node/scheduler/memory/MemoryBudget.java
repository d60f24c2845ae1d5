package org.trixel.node.scheduler.memory;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.trixel.model.error.TrixelException;
import org.trixel.model.work.CacheAllowance;
import org.trixel.model.work.MemoryAccount;
import org.trixel.node.scheduler.FairSemaphore;
import org.trixel.node.scheduler.JobShare;

/**
 * Admission control for heap: a task reserves its memory here before it runs, and waits in a queue that is fair to
 * users, so that overload means queueing rather than a dead node. A task can grow its reservation through a
 * {@link MemoryAccount}, and is restarted if there is no room to grow. Small jobs have a reserve and a queue of their
 * own. A task whose turn has come fails with {@code OVERLOADED} if the {@link ParentBudget} stays full. Thread-safe.
 */
public final class MemoryBudget {
    /** For the largest copy: a piece of 16 MiB as a message and as an array, and 4 MiB of others that await a sync. */
    public static final long MAINTENANCE_GUARANTEED_BYTES = 36 << 20;

    private static final int UNIT_BYTES = 1 << 20;

    /** Small jobs have this much again, and a line of their own: large ones hold their memory for minutes. */
    private static final double RESERVE = 0.25;

    private static final int MIN_RESERVE_UNITS = 16;

    /** A line that has not moved for this long takes memory back from preemptible tasks. */
    private static final Duration STANDSTILL = Duration.ofSeconds(2);

    /** A task keeps its memory for at least this much work on each of its steps. */
    private static final Duration QUANTUM = Duration.ofMillis(500);

    /** The least that a demoted task works on a step before another job's has a turn. It doubles with each turn. */
    private static final Duration DEMOTED_QUANTUM = Duration.ofSeconds(10);

    /** A longer time between two checks was spent waiting for a core, and is not counted as work. */
    private static final long MAX_CHECK_GAP_NANOS = 10_000_000;

    private final FairSemaphore common;
    private final FairSemaphore reserve;

    /**
     * Limits the part of the common memory that tasks may hold which cannot be preempted until their next save point.
     */
    private final FairSemaphore demoted;

    private final int guaranteedUnits;
    private final ParentBudget.Child commonInParent;
    private final ParentBudget.Child reserveInParent;

    /** The tasks' caches may take as much again as the budget. They are held softly, so they give way in the end. */
    private final AtomicLong freeCacheBytes;

    public MemoryBudget(long bytes, ParentBudget parent, ParentBudget.Role role) {
        this(bytes, parent, role, bytes / 32, (long) reserveUnitsOf(bytes) * UNIT_BYTES / 4);
    }

    /** For work that is no job's, and must go on even while clients fill the parent. None of it uses the reserve. */
    public static MemoryBudget forMaintenance(long bytes, ParentBudget parent, ParentBudget.Role role) {
        return new MemoryBudget(
                bytes,
                parent,
                role,
                Math.max(MAINTENANCE_GUARANTEED_BYTES, bytes / 32),
                /* guaranteedToSmallJobs= */ 0);
    }

    private MemoryBudget(
            long bytes, ParentBudget parent, ParentBudget.Role role, long guaranteed, long guaranteedToSmallJobs) {
        freeCacheBytes = new AtomicLong(bytes);
        common = new FairSemaphore((int) Math.max(1, bytes / UNIT_BYTES));
        reserve = new FairSemaphore(reserveUnitsOf(bytes));
        demoted = new FairSemaphore(Math.max(1, common.capacity() / 2));
        guaranteedUnits = (int) (guaranteed / UNIT_BYTES);
        commonInParent = parent.newChild(role, guaranteed);
        reserveInParent = parent.newChild(role, guaranteedToSmallJobs);
    }

    private static int reserveUnitsOf(long bytes) {
        return Math.max(MIN_RESERVE_UNITS, (int) (RESERVE * bytes / UNIT_BYTES));
    }

    /** Work that needs under a megabyte never waits; work that needs more than the budget runs alone. */
    public void with(JobShare share, long bytes, Runnable work) {
        try (Reservation reservation = new Reservation(share, unitsOf(bytes), /* isDemoted= */ false, QUANTUM)) {
            reservation.await();
            work.run();
        }
    }

    /**
     * For work that learns its size as it goes, and charges that to an account. The account grows while the budget has
     * room. If it has none, the work is abandoned and begun again once it can have twice as much: tasks that waited for
     * more while holding some would deadlock. Work that would not fit even alone fails with {@code LIMIT_EXCEEDED}.
     *
     * @param work may be run several times, so it must leave nothing half done when a charge throws
     */
    public <T> T computeWithAccount(JobShare share, long expectedBytes, Function<MemoryAccount, T> work) {
        return computePreemptibly(
                share, expectedBytes, /* startsDemoted= */ false, (account, _) -> work.apply(account));
    }

    /**
     * As {@link #withAccount}, for work that may run for days, and must not keep others from memory meanwhile. This is
     * a two-level feedback queue. A task that finishes no step within its quantum is stopped, and demoted: it is
     * run again, but demoted tasks together get only half of the common memory. Different jobs take turns at that, and
     * each turn is twice as long as the last.
     */
    public void withPreemptibleAccount(JobShare share, long expectedBytes, BiConsumer<MemoryAccount, Preemption> work) {
        var _ = computePreemptibly(
                share,
                expectedBytes,
                /* startsDemoted= */ false,
                (account, preemption) -> {
                    work.accept(account, preemption);
                    return true;
                });
    }

    /** As {@link #withPreemptibleAccount}, also for work that has stopped itself, and comes back demoted. */
    public <T> T computePreemptibly(
            JobShare share, long expectedBytes, boolean startsDemoted, BiFunction<MemoryAccount, Preemption, T> work) {
        int units = unitsOf(expectedBytes);
        boolean isDemoted = startsDemoted;
        Duration quantum = QUANTUM;
        while (true) {
            Reservation reservation = new Reservation(share, units, isDemoted, quantum);
            try (reservation;
                    CacheAllowance caches = new CacheAllowance(freeCacheBytes)) {
                reservation.await();
                MemoryAccount account = new MemoryAccount(capacityBytes(), reservation::growTo, caches);
                return work.apply(account, reservation);
            } catch (NoRoom noRoom) {
                noRoom.rethrowUnlessFor(reservation);
                units = unitsForRetry(share, noRoom.units);
            } catch (Preempted preempted) {
                preempted.rethrowUnlessFor(reservation);
                units = preempted.units;
                isDemoted = preempted.isDemoted;
                quantum = isDemoted ? reservation.nextQuantum() : QUANTUM;
            }
        }
    }

    /** Twice what was refused, unless only that would make the task depend on the parent. */
    private int unitsForRetry(JobShare share, int refused) {
        FairSemaphore line = lineFor(share, refused);
        int doubled = Math.min(2 * refused, line.capacity());
        return line == common && refused <= guaranteedUnits ? Math.min(doubled, guaranteedUnits) : doubled;
    }

    public void withAccount(JobShare share, long expectedBytes, Consumer<MemoryAccount> work) {
        var _ = computeWithAccount(share, expectedBytes, account -> {
            work.accept(account);
            return true;
        });
    }

    private int unitsOf(long bytes) {
        return (int) Math.min(common.capacity(), bytes / UNIT_BYTES);
    }

    private FairSemaphore lineFor(JobShare share, int units) {
        return share.isSmall() && units <= reserve.capacity() ? reserve : common;
    }

    /** Without the reserve. */
    public long capacityBytes() {
        return (long) common.capacity() * UNIT_BYTES;
    }

    public int waiting() {
        return common.waiting() + reserve.waiting();
    }

    /** Unwinds one task, to begin it again. */
    private abstract static class TaskRestart extends RuntimeException {
        private final Reservation task;

        TaskRestart(Reservation task, String reason) {
            super(reason);
            this.task = task;
        }

        /**
         * A node that calls itself takes each reply inside the task that sends it. If that task caught its caller's
         * restart, it would send for ever to a caller that has failed.
         */
        void rethrowUnlessFor(Reservation catcher) {
            if (!task.equals(catcher)) {
                throw this;
            }
        }
    }

    private static final class NoRoom extends TaskRestart {
        final int units;

        NoRoom(Reservation task, int units) {
            super(task, "The memory budget has no room for " + units + " MiB");
            this.units = units;
        }
    }

    private static final class Preempted extends TaskRestart {
        final int units;
        final boolean isDemoted;

        Preempted(Reservation task, int units, boolean isDemoted) {
            super(task, "Other tasks have waited too long for this one's memory");
            this.units = units;
            this.isDemoted = isDemoted;
        }
    }

    private final class Reservation implements Preemption, AutoCloseable {
        private final JobShare share;
        private final boolean isDemoted;
        private final Duration quantum;
        private final FairSemaphore line;
        private final FairSemaphore.Ticket inDemoted;
        private final ParentBudget.Child child;
        private final ParentBudget.Lease inParent;
        private FairSemaphore.Ticket inCommon;
        private FairSemaphore.Ticket inReserve;
        private int units;
        private boolean isClosed;
        private long checkedAt = System.nanoTime();
        private long reassuredAt = checkedAt;
        private long workedNanos;

        Reservation(JobShare share, int units, boolean isDemoted, Duration quantum) {
            this.quantum = quantum;
            this.share = share;
            this.units = units;
            this.isDemoted = isDemoted;
            line = isDemoted ? common : lineFor(share, units);
            child = line == reserve ? reserveInParent : commonInParent;
            inParent = child.newLease();
            inDemoted = demoted.joinAsJob(share, isDemoted ? Math.clamp(units, 1, demoted.capacity()) : 0);
            inCommon = common.join(share.user(), 0);
            inReserve = reserve.join(share.user(), 0);
        }

        /** A demoted task joins its line only when its turn has come, or it would hold memory while it waits. */
        void await() {
            inDemoted.await(share);
            FairSemaphore.Ticket ticket = line.join(share.user(), units);
            if (line == reserve) {
                inReserve = ticket;
            } else {
                inCommon = ticket;
            }
            ticket.await(share);
            inParent.grow((long) units * UNIT_BYTES);
        }

        @Override
        public void check() {
            if (units > 0 && child.mustGiveWay()) {
                throw new Preempted(this, units, isDemoted);
            }
            long now = System.nanoTime();
            workedNanos += Math.min(now - checkedAt, MAX_CHECK_GAP_NANOS);
            checkedAt = now;
            if (now - reassuredAt > QUANTUM.toNanos()) {
                reassureWaiters();
            }
            if (workedNanos > quantum.toNanos() && isWanted()) {
                throw new Preempted(this, units, /* isDemoted= */ true);
            }
        }

        @Override
        public void progressed() {
            workedNanos = 0;
            reassureWaiters();
        }

        @Override
        public void reassureWaiters() {
            reassuredAt = System.nanoTime();
            inCommon.progressed();
            inReserve.progressed();
            inDemoted.progressed();
        }

        Duration nextQuantum() {
            return Collections.max(
                    List.of(DEMOTED_QUANTUM, Duration.ofNanos(2 * workedNanos), isDemoted ? quantum : QUANTUM));
        }

        /**
         * A demoted task has much to lose. So it does not give way to its own job's, nor to a line that tasks which are
         * not demoted hold up.
         */
        @Override
        public boolean isWanted() {
            if (!isDemoted) {
                return isInTheWay();
            }
            return (isStuck(demoted) && demoted.hasRivalOf(share))
                    || (isStuck(common) && common.held() <= Math.max(demoted.held(), units));
        }

        @Override
        public void atSavePoint() {
            if (isInTheWay()) {
                throw new Preempted(this, units, /* isDemoted= */ false);
            }
        }

        /**
         * Large jobs may wait for long in a line that moves; small ones should not. A small one may hold both kinds.
         */
        @Override
        public boolean isInTheWay() {
            return (inReserve.holdsAny() && reserve.longestWait().compareTo(STANDSTILL) >= 0)
                    || (inCommon.holdsAny() && isStuck(common))
                    || (isDemoted && isStuck(demoted));
        }

        private static boolean isStuck(FairSemaphore line) {
            return line.waiting() > 0 && line.stillFor().compareTo(STANDSTILL) >= 0;
        }

        /** Returns how many bytes it then stands for. */
        synchronized long growTo(long bytes) {
            if (isClosed) {
                // A task that was cancelled may run on for a moment, on another thread.
                throw TrixelException.interrupted();
            }
            int more = unitsOf(bytes) - units;
            if (more > 0) {
                boolean isInBudget =
                        (share.isSmall() && !isDemoted && inReserve.tryGrow(more)) || inCommon.tryGrow(more);
                if (!isInBudget || !inParent.tryGrow((long) more * UNIT_BYTES)) {
                    throw new NoRoom(this, units + more);
                }
                units += more;
            }
            return (units + 1L) * UNIT_BYTES - 1;
        }

        @Override
        public synchronized void close() {
            isClosed = true;
            inParent.close();
            inCommon.close();
            inReserve.close();
            inDemoted.close();
        }
    }
}
