package org.trixel.catalog.raft.workarounds;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.trixel.protocol.rpc.LocalHealth;

/**
 * Finds a Ratis that says it is alive, though an error has ended a thread that it needs: a candidate's election, a
 * follower's timer, a leader's thread that commits, or the writer of the log. Ratis starts none of them again. (It does
 * stop if the thread that applies entries fails.)
 */
public final class EndedThreads {
    /** Several election timeouts. Checks are counted too, so that a pause of the process is not held against it. */
    private static final int MAX_CHECKS_OVERDUE = 10;

    private static final Duration OVERDUE = Duration.ofSeconds(5);

    private final RaftServer.Division division;
    private final LocalHealth health;
    private final Object role;
    private volatile boolean writerHasEnded;
    private int checksOverdue;

    /** @param division has started */
    public EndedThreads(RaftServer.Division division, LocalHealth health) {
        this.division = division;
        this.health = health;
        this.role = RatisInternals.get(division, "role");
        Object writer = RatisInternals.get(division.getRaftLog(), "fileLogWorker");
        // The writer is the first task of an executor with one thread, so a second runs when it has ended.
        try {
            ((Executor) RatisInternals.get(writer, "workerThreadExecutor")).execute(() -> writerHasEnded = true);
        } catch (RejectedExecutionException _) {
            writerHasEnded = true;
        }
    }

    /** To be called about twice a second, by one thread. */
    public boolean findsAny() {
        if (writerHasEnded) {
            return true;
        }
        // Ratis changes its role, and the thread that goes with it, under this lock.
        synchronized (division) {
            DivisionInfo info = division.getInfo();
            if (timerIsOverdue()) {
                return true;
            }
            if (info.isCandidate()) {
                boolean paused = ((AtomicBoolean) RatisInternals.get(role, "pauseLeaderElection")).get();
                return !paused && !runs("leaderElection", "daemon");
            }
            return info.isLeader() && !runs("leaderState", "processor");
        }
    }

    /** A timer also waits for ever if an append has failed half way. A voter that has yet to get its seat has none. */
    private boolean timerIsOverdue() {
        boolean overdue = EarlyElections.silence(division).compareTo(health.stretch(OVERDUE)) > 0;
        checksOverdue = overdue ? checksOverdue + 1 : 0;
        return checksOverdue >= MAX_CHECKS_OVERDUE * health.factor();
    }

    private boolean runs(String state, String thread) {
        return RatisInternals.roleState(division, state)
                .filter(owner -> ((Thread) RatisInternals.get(owner, thread)).isAlive())
                .isPresent();
    }
}
