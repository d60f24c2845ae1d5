package org.trixel.node.scheduler;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.LocalHealth;
import org.trixel.protocol.rpc.Stopwatch;

/**
 * Load shedding with an adaptive concurrency limit, for new jobs. A job passes here before its text is read or the
 * catalog hears of it, and keeps its pass until it begins to answer or proves to be large. The limit grows while passes
 * come back quickly and shrinks while they do not, so no node needs to know what its federation can do. The rest wait in
 * a line that is fair to users. One that would wait there for long is refused at once, with a time to retry, so a user
 * with many waiting is refused before the others. Aging keeps a refused job from starving: one that still comes back
 * much later may join a longer line than a new one. See journal/decisions/overload.md. Thread-safe.
 */
public final class JobGate {
    private static final int MIN_LIMIT = 4;
    private static final int RESTING_LIMIT = 8;
    private static final int MAX_LIMIT_A_CORE = 64;
    private static final double BACKOFF_FACTOR = 0.9;
    private static final int JOBS_AVERAGED = 8;

    /** A job that takes longer is a sign of overload. */
    private static final Duration TARGET = Duration.ofSeconds(1);

    private static final Duration MAX_WAIT = Duration.ofSeconds(3);
    private static final Duration MAX_RETRY_AFTER = Duration.ofSeconds(10);

    /** However slow the jobs, a user may wait behind so many of others', and behind so many of their own. */
    private static final int MIN_BEHIND_OTHERS = 8;

    private static final int MIN_BEHIND_OWN = 32;

    /**
     * A job is aged this long after its client's first try. Its timeout runs while it is outside the line, and each free
     * place goes to a newer job while it pauses as it was told. Only the client knows of its tries at other nodes.
     */
    private static final Duration AGED_AFTER = MAX_RETRY_AFTER;

    private static final int MIN_BEHIND_OTHERS_IF_AGED = 64;

    /** A job that has had its pass for this long waits for something else than a core, and lets the next in. */
    private static final Duration MAX_HOLD = Duration.ofSeconds(5);

    private static final Duration POLL = Duration.ofMillis(500);

    private final FairSemaphore line = new FairSemaphore(RESTING_LIMIT);
    private final Set<Pass> held = new LinkedHashSet<>();

    private final int maxLimit;
    private final LocalHealth health;
    private final Supplier<Duration> clock;
    private double limit = RESTING_LIMIT;
    private Duration meanTime = TARGET.dividedBy(5);

    public JobGate(int cores, LocalHealth health) {
        this(cores, health, new Stopwatch()::elapsed);
    }

    JobGate(int cores, LocalHealth health, Supplier<Duration> clock) {
        maxLimit = MAX_LIMIT_A_CORE * cores;
        this.health = health;
        this.clock = clock;
    }

    /** A count that grows whenever the line moves. */
    public long steps() {
        return line.steps();
    }

    int waiting() {
        return line.waiting();
    }

    /**
     * @param age the time since the client's first try
     * @throws TrixelException {@code OVERLOADED}, at once or not at all
     */
    public Pass enter(String user, Duration age) {
        FairSemaphore.Ticket ticket = join(user, age);
        try {
            while (!ticket.await(POLL)) {
                takeBackOldPasses();
            }
        } catch (RuntimeException e) {
            ticket.close();
            throw e;
        }
        return issue(ticket);
    }

    private synchronized FairSemaphore.Ticket join(String user, Duration age) {
        long own = line.waitingOf(user);
        long others = line.waitingAheadOf(user) - own;
        Duration wait = timeAJob().multipliedBy(own + others).dividedBy((long) limit);
        int minBehindOthers = age.compareTo(AGED_AFTER) >= 0 ? MIN_BEHIND_OTHERS_IF_AGED : MIN_BEHIND_OTHERS;
        if ((wait.compareTo(MAX_WAIT) > 0 && (others >= minBehindOthers || own >= MIN_BEHIND_OWN))
                || own >= JobQueue.MAX_WAITING_A_USER
                || line.isFullFor(user, JobQueue.MAX_WAITING, JobQueue.MAX_WAITING_A_USER)) {
            long seconds = Math.max(1, Comparators.min(wait, MAX_RETRY_AFTER).toSeconds());
            throw new TrixelException(
                            ErrorCode.OVERLOADED,
                            "The federation is too busy: %d jobs are waiting at this node, %d of them yours. This one was"
                                    + " not started. Try again in %d s, or run fewer at once.",
                            line.waiting(),
                            own,
                            seconds)
                    .retryAfter(Duration.ofSeconds(seconds));
        }
        return line.join(user, 1);
    }

    /** When overload sets in, the jobs that have not ended are the first to show it. */
    private Duration timeAJob() {
        Duration ages = held.stream().map(Pass::age).reduce(Duration.ZERO, Duration::plus);
        return Comparators.max(meanTime, ages.dividedBy(Math.max(1, held.size())));
    }

    private synchronized Pass issue(FairSemaphore.Ticket ticket) {
        Pass pass = new Pass(ticket);
        held.add(pass);
        return pass;
    }

    private synchronized void takeBackOldPasses() {
        List.copyOf(held).stream()
                .filter(pass -> pass.age().compareTo(health.stretch(MAX_HOLD)) >= 0)
                .forEach(this::takeBack);
    }

    private synchronized void takeBack(Pass pass) {
        if (!held.remove(pass)) {
            return;
        }
        Duration time = Comparators.min(pass.age(), health.stretch(MAX_HOLD));
        meanTime = meanTime.plus(time.minus(meanTime).dividedBy(JOBS_AVERAGED));
        if (time.compareTo(TARGET) > 0) {
            limit = Math.max(MIN_LIMIT, limit * BACKOFF_FACTOR);
        } else if (line.waiting() > 0 || limit < RESTING_LIMIT) {
            limit = Math.min(maxLimit, limit + 1);
        } else if (held.size() < limit / 2) {
            // A limit that is not in use says nothing of what the federation can bear.
            limit = Math.max(RESTING_LIMIT, limit - 1);
        }
        line.resize((int) limit);
        pass.ticket.close();
    }

    /** Any thread may close it, and more than once. */
    public final class Pass implements AutoCloseable {
        private final FairSemaphore.Ticket ticket;
        private final Duration issuedAt = clock.get();

        private Pass(FairSemaphore.Ticket ticket) {
            this.ticket = ticket;
        }

        private Duration age() {
            return clock.get().minus(issuedAt);
        }

        @Override
        public void close() {
            takeBack(this);
        }
    }
}
