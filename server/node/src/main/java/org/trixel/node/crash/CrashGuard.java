package org.trixel.node.crash;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.hash.Hashing;
import com.google.common.math.LongMath;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.Crash;

/**
 * A circuit breaker for poison jobs: it stops and refuses any job that was running on two nodes when they ran out of
 * memory. Every RPC of a job passes through {@link #guard}, so it does not matter whether the client, the coordinator
 * or a merger retries. Only a {@code CrashReporter} blames a job: a node that is killed, frozen, cut off or loses power
 * reports nothing.
 *
 * <p>If other jobs ran beside it each time, it may be innocent. Then the breaker is only half open: what was under way
 * is stopped and refused, but a user who asks anew gets a <em>trial</em>. Thread-safe.
 */
public final class CrashGuard {
    /** As long as a job is kept by default. */
    public static final Duration MAX_CRASH_AGE = Duration.ofDays(1);

    public static final int MAX_CRASHES_KEPT = 64;

    private static final Logger LOG = LoggerFactory.getLogger(CrashGuard.class);
    private static final int CRASHES_TO_REFUSE = 2;

    /** No trial begins sooner after a report. By then all nodes have heard of it, and the job's retries have ended. */
    private static final Duration COOLING_TIME = Duration.ofSeconds(10);

    /** For each failed trial after the first. So a poison job that always has a suspect beside it gets four in a day. */
    private static final int COOLING_GROWTH = 30;

    /** Even a job that the reports point to may be sound, if other work filled the heap. It gets a trial after this. */
    private static final Duration REFUSAL_TIME = Duration.ofMinutes(10);

    /** For each failed trial. */
    private static final int REFUSAL_GROWTH = 6;

    private record KnownCrash(Crash crash, Set<Long> jobs, Stopwatch age) {
        long jobCount() {
            return jobs.stream().filter(key -> key != trialKeyOf(key)).count();
        }
    }

    private record ActiveJob(List<Integer> slots, Set<Call> calls) {}

    private static final class Call {
        final Thread thread = Thread.currentThread();
        boolean isStopped;
        boolean hasRunOutOfMemory;
    }

    private final ActiveJobTable table;
    private final Duration coolingTime;
    private final Duration refusalTime;
    private final Map<Long, ActiveJob> active = new HashMap<>();

    /** By id, oldest first. */
    private final SequencedMap<String, KnownCrash> crashes = new LinkedHashMap<>();

    public CrashGuard(ActiveJobTable table) {
        this(table, COOLING_TIME);
    }

    CrashGuard(ActiveJobTable table, Duration coolingTime) {
        this(table, coolingTime, REFUSAL_TIME);
    }

    CrashGuard(ActiveJobTable table, Duration coolingTime, Duration refusalTime) {
        this.refusalTime = refusalTime;
        this.table = table;
        this.coolingTime = coolingTime;
    }

    /** @param jobOf gives what names a request's job at every node */
    public <Q, R> RpcRoutes.Handler<Q, R> guard(Function<Q, String> jobOf, RpcRoutes.Handler<Q, R> handler) {
        return guard(jobOf, _ -> Duration.ZERO, handler);
    }

    /** @param ageOf gives how long ago the user asked. A request that is older than a crash is a retry, and no trial. */
    public <Q, R> RpcRoutes.Handler<Q, R> guard(
            Function<Q, String> jobOf, Function<Q, Duration> ageOf, RpcRoutes.Handler<Q, R> handler) {
        return (caller, request, replies) ->
                run(jobOf.apply(request), ageOf.apply(request), () -> handler.handle(caller, request, replies));
    }

    /** Whether a call of any job is being answered. */
    public synchronized boolean hasJobs() {
        return !active.isEmpty();
    }

    void run(String job, Runnable work) {
        run(job, Duration.ZERO, work);
    }

    void run(String job, Duration age, Runnable work) {
        long key = keyOf(job);
        Call call = enter(key, age);
        try {
            work.run();
        } catch (RuntimeException e) {
            call.hasRunOutOfMemory = isOutOfMemory(e);
            throw wasStopped(call) ? refusal(key) : e;
        } catch (OutOfMemoryError e) {
            call.hasRunOutOfMemory = true;
            throw e;
        } finally {
            leave(key, call);
        }
    }

    /** It allocates nothing. */
    private static boolean isOutOfMemory(@Nullable Throwable failure) {
        return failure != null && (failure instanceof OutOfMemoryError || isOutOfMemory(failure.getCause()));
    }

    static long keyOf(String job) {
        // Never 0, which marks a free slot.
        return Hashing.sha256().hashString(job, StandardCharsets.UTF_8).asLong() | 1;
    }

    /** Stands beside a job's key in the table while it is on trial. */
    static long trialKeyOf(long key) {
        return key & ~1L;
    }

    private synchronized Call enter(long key, Duration age) {
        boolean isOnTrial = crashesWith(key).size() >= CRASHES_TO_REFUSE;
        if (isOnTrial) {
            checkTrial(key, age);
        }
        Call call = new Call();
        List<Long> listed = isOnTrial ? List.of(key, trialKeyOf(key)) : List.of(key);
        active.computeIfAbsent(key, _ -> new ActiveJob(slotsFor(listed), new HashSet<>()))
                .calls()
                .add(call);
        return call;
    }

    private List<Integer> slotsFor(List<Long> keys) {
        return keys.stream().flatMap(key -> table.add(key).stream().boxed()).toList();
    }

    private void checkTrial(long key, Duration age) {
        Duration sinceReport = crashesWith(key).getLast().age().elapsed();
        if (refusedFor(key).isPositive() || age.compareTo(sinceReport) > 0) {
            throw refusal(key);
        }
        int failedTrials = crashesWith(trialKeyOf(key)).size();
        Duration left = coolingTime
                .multipliedBy(LongMath.pow(COOLING_GROWTH, Math.clamp(failedTrials - 1, 0, 4)))
                .minus(sinceReport);
        if (left.isPositive()) {
            throw new TrixelException(
                    ErrorCode.OVERLOADED,
                    "The job was running as nodes %s ran out of memory. Try again in %,d s, or allow a longer --timeout.",
                    nodesLostTo(key),
                    left.toSeconds() + 1);
        }
    }

    /** For how much longer. */
    private Duration refusedFor(long key) {
        int failedTrials = crashesWith(trialKeyOf(key)).size();
        return isPoison(key)
                ? Comparators.min(
                                MAX_CRASH_AGE,
                                refusalTime.multipliedBy(LongMath.pow(REFUSAL_GROWTH, Math.min(failedTrials, 4))))
                        .minus(crashesWith(key).getLast().age().elapsed())
                : Duration.ZERO;
    }

    /** For a job that two crashes name: whether one names no other job, or two more came during its trials that no other explains. */
    private boolean isPoison(long key) {
        return crashesWith(key).stream().anyMatch(known -> known.jobCount() == 1)
                || crashesWith(trialKeyOf(key)).stream()
                                .filter(known -> !hasAnotherSuspect(known))
                                .count()
                        >= CRASHES_TO_REFUSE;
    }

    /** One that was on trial too does not count, or two poison jobs would excuse each other. */
    private boolean hasAnotherSuspect(KnownCrash known) {
        return known.jobs().stream()
                .anyMatch(other -> !known.jobs().contains(trialKeyOf(other))
                        && crashesWith(other).size() >= CRASHES_TO_REFUSE);
    }

    private synchronized boolean wasStopped(Call call) {
        return call.isStopped;
    }

    private synchronized void leave(long key, Call call) {
        ActiveJob job = requireNonNull(active.get(key));
        job.calls().remove(call);
        if (job.calls().isEmpty()) {
            // Other threads run on while the crash is reported, and their jobs fail too. The report must still name
            // them.
            if (!call.hasRunOutOfMemory) {
                job.slots().forEach(table::remove);
            }
            active.remove(key);
        }
        if (call.isStopped) {
            // The thread goes on, to send the refusal.
            Thread.interrupted();
        }
    }

    synchronized void learn(Collection<Crash> reported) {
        for (Crash crash : reported) {
            if (!crashes.containsKey(crash.getId())) {
                KnownCrash known = new KnownCrash(crash, Set.copyOf(crash.getJobsList()), new Stopwatch());
                LOG.warn("Node {} ran out of memory, with {} jobs in hand.", crash.getNode(), known.jobCount());
                crashes.put(crash.getId(), known);
                crash.getJobsList().forEach(this::stopIfBlamed);
            }
        }
        while (crashes.size() > MAX_CRASHES_KEPT) {
            crashes.pollFirstEntry();
        }
    }

    synchronized List<Crash> known() {
        forgetOld();
        return crashes.values().stream().map(KnownCrash::crash).toList();
    }

    private void stopIfBlamed(long key) {
        if (active.containsKey(key) && crashesWith(key).size() >= CRASHES_TO_REFUSE) {
            for (Call call : active.get(key).calls()) {
                call.isStopped = true;
                call.thread.interrupt();
            }
        }
    }

    private List<KnownCrash> crashesWith(long key) {
        forgetOld();
        return crashes.values().stream()
                .filter(known -> known.jobs().contains(key))
                .toList();
    }

    private String nodesLostTo(long key) {
        return crashesWith(key).stream().map(known -> known.crash().getNode()).collect(Collectors.joining(" and "));
    }

    private void forgetOld() {
        crashes.values().removeIf(known -> known.age().elapsed().compareTo(MAX_CRASH_AGE) > 0);
    }

    private synchronized TrixelException refusal(long key) {
        Duration left = refusedFor(key);
        if (!left.isPositive()) {
            return new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The job was running as nodes %s ran out of memory, so it was stopped. Others ran beside it, and may have"
                            + " been the cause: tell the operator. 'trixel result' tries a submitted job once more; run any other anew.",
                    nodesLostTo(key));
        }
        return new TrixelException(
                ErrorCode.LIMIT_EXCEEDED,
                "The job was running as nodes %s ran out of memory and stopped, so it is not tried again for %,d minutes."
                        + " Other work may have been the cause: tell the operator, and split this job into smaller ones before you"
                        + " submit it anew.",
                nodesLostTo(key),
                left.toMinutes() + 1);
    }
}
