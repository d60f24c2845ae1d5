package org.trixel.node.crash;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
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
 * reports nothing. Thread-safe.
 */
public final class CrashGuard {
    /** As long as a job is kept by default. */
    public static final Duration MAX_CRASH_AGE = Duration.ofDays(1);

    public static final int MAX_CRASHES_KEPT = 64;

    private static final Logger LOG = LoggerFactory.getLogger(CrashGuard.class);
    private static final int CRASHES_TO_REFUSE = 2;

    private record KnownCrash(Crash crash, Set<Long> jobs, Stopwatch age) {}

    private record ActiveJob(OptionalInt slot, Set<Call> calls) {}

    private static final class Call {
        final Thread thread = Thread.currentThread();
        boolean isStopped;
    }

    private final ActiveJobTable table;
    private final Map<Long, ActiveJob> active = new HashMap<>();

    /** By id, oldest first. */
    private final SequencedMap<String, KnownCrash> crashes = new LinkedHashMap<>();

    public CrashGuard(ActiveJobTable table) {
        this.table = table;
    }

    /** @param jobOf gives what names a request's job at every node */
    public <Q, R> RpcRoutes.Handler<Q, R> guard(Function<Q, String> jobOf, RpcRoutes.Handler<Q, R> handler) {
        return (caller, request, replies) -> run(jobOf.apply(request), () -> handler.handle(caller, request, replies));
    }

    void run(String job, Runnable work) {
        long key = keyOf(job);
        Call call = enter(key);
        try {
            work.run();
        } catch (RuntimeException e) {
            throw wasStopped(call) ? refusal(nodesLostTo(key)) : e;
        } finally {
            leave(key, call);
        }
    }

    static long keyOf(String job) {
        // Never 0, which marks a free slot.
        return Hashing.sha256().hashString(job, StandardCharsets.UTF_8).asLong() | 1;
    }

    private synchronized Call enter(long key) {
        List<String> lost = nodesLostTo(key);
        if (lost.size() >= CRASHES_TO_REFUSE) {
            throw refusal(lost);
        }
        Call call = new Call();
        active.computeIfAbsent(key, _ -> new ActiveJob(table.add(key), new HashSet<>()))
                .calls()
                .add(call);
        return call;
    }

    private synchronized boolean wasStopped(Call call) {
        return call.isStopped;
    }

    private synchronized void leave(long key, Call call) {
        ActiveJob job = requireNonNull(active.get(key));
        job.calls().remove(call);
        if (job.calls().isEmpty()) {
            job.slot().ifPresent(table::remove);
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
                LOG.warn("Node {} ran out of memory, with {} jobs in hand.", crash.getNode(), crash.getJobsCount());
                crashes.put(crash.getId(), new KnownCrash(crash, Set.copyOf(crash.getJobsList()), new Stopwatch()));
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
        if (active.containsKey(key) && nodesLostTo(key).size() >= CRASHES_TO_REFUSE) {
            for (Call call : active.get(key).calls()) {
                call.isStopped = true;
                call.thread.interrupt();
            }
        }
    }

    private synchronized List<String> nodesLostTo(long key) {
        forgetOld();
        return crashes.values().stream()
                .filter(known -> known.jobs().contains(key))
                .map(known -> known.crash().getNode())
                .toList();
    }

    private void forgetOld() {
        crashes.values().removeIf(known -> known.age().elapsed().compareTo(MAX_CRASH_AGE) > 0);
    }

    private static TrixelException refusal(List<String> nodes) {
        return new TrixelException(
                ErrorCode.LIMIT_EXCEEDED,
                "The job was running as nodes %s ran out of memory and stopped, so it is not tried again. Another job may"
                        + " have been the cause: tell the operator, and split this one into smaller jobs before you submit"
                        + " it anew.",
                String.join(" and ", nodes));
    }
}
