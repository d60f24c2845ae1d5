package org.trixel.bench.overload;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.trixel.bench.run.Percentiles;
import org.trixel.bench.setup.ClientPool;
import org.trixel.client.TrixelClient;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.rpc.TaskGroup;

/**
 * An open-loop load of {@link TinyJobs}: they arrive at fixed rates, whether or not the last have finished. Every answer
 * is checked. An ingest comes each second, since commits make jobs start again.
 */
public final class OverloadBenchmark {
    private static final int USERS = 500;
    private static final Duration TICK = Duration.ofMillis(2);
    private static final String DONE = "done";
    private static final String REFUSED = "refused";

    /**
     * @param rate of the jobs a second that come from many users
     * @param scriptRate of those that one more user adds, through every node
     */
    public record Phase(int rate, int scriptRate, int seconds) {}

    /**
     * What has ended, of one kind of request, in some seconds of the run.
     *
     * @param offered how many began then
     * @param others failures by their codes, and wrong answers
     */
    public record Window(
            int fromSecond,
            String kind,
            long offered,
            Percentiles done,
            Percentiles refused,
            Map<String, Long> others) {}

    private record Request(String kind, double began, double ended, String outcome) {}

    private final ClientPool clients;
    private final ClientPool scriptsClients;
    private final Queue<Request> requests = new ConcurrentLinkedQueue<>();
    private final AtomicInteger turn = new AtomicInteger();
    private final AtomicInteger hours = new AtomicInteger();
    private final Stopwatch clock = new Stopwatch();

    /** @param scriptsClients apart from the others', since a client's users share its budget of retries */
    public OverloadBenchmark(ClientPool clients, ClientPool scriptsClients) {
        this.scriptsClients = scriptsClients;
        this.clients = clients;
    }

    public List<Window> run(List<Phase> phases, int windowSeconds, Consumer<Phase> onPhase) {
        TinyJobs.load(clients.of(0));
        clock.restart();
        try (TaskGroup open = new TaskGroup(Integer.MAX_VALUE)) {
            for (Phase phase : phases) {
                onPhase.accept(phase);
                offer(phase, open);
            }
            open.awaitAll();
        }
        List<Window> windows = new ArrayList<>();
        for (int from = 0; from < seconds(); from += windowSeconds) {
            for (String kind : List.of("job", "script", "ingest")) {
                Window window = window(kind, from, from + windowSeconds);
                if (window.offered()
                                + window.done().count()
                                + window.refused().count()
                                + window.others().size()
                        > 0) {
                    windows.add(window);
                }
            }
        }
        return windows;
    }

    private void offer(Phase phase, TaskGroup open) {
        double from = seconds();
        Arrivals jobs = new Arrivals(phase.rate(), user -> start("job", open, () -> TinyJobs.runOne(clientOf(user))));
        Arrivals script = new Arrivals(
                phase.scriptRate(),
                user -> start(
                        "script",
                        open,
                        () -> TinyJobs.runOne(scriptsClients.of(user).forUser("script"))));
        Arrivals ingests = new Arrivals(
                1,
                user -> start("ingest", open, () -> {
                    TinyJobs.ingest(clientOf(user), hours.incrementAndGet());
                    return true;
                }));
        for (double elapsed = 0; elapsed < phase.seconds(); InterruptibleWaits.sleep(TICK)) {
            elapsed = Math.min(phase.seconds(), seconds() - from);
            for (Arrivals arrivals : List.of(jobs, script, ingests)) {
                arrivals.catchUp(elapsed);
            }
        }
    }

    private TrixelClient clientOf(int turn) {
        return clients.of(turn % USERS);
    }

    private void start(String kind, TaskGroup open, BooleanSupplier isRight) {
        double began = seconds();
        open.start(() -> {
            String outcome;
            try {
                outcome = isRight.getAsBoolean() ? DONE : "WRONG";
            } catch (TrixelException e) {
                outcome = e.retryAfter().isPresent() ? REFUSED : e.code().name();
            }
            requests.add(new Request(kind, began, seconds(), outcome));
        });
    }

    private Window window(String kind, int from, int to) {
        List<Request> ofKind =
                requests.stream().filter(each -> each.kind().equals(kind)).toList();
        Map<String, List<Double>> ended = ofKind.stream()
                .filter(each -> each.ended() >= from && each.ended() < to)
                .collect(Collectors.groupingBy(
                        Request::outcome,
                        Collectors.mapping(each -> each.ended() - each.began(), Collectors.toList())));
        Map<String, Long> others = new TreeMap<>();
        ended.forEach((outcome, times) -> others.put(outcome, (long) times.size()));
        others.keySet().removeAll(List.of(DONE, REFUSED));
        return new Window(
                from,
                kind,
                ofKind.stream()
                        .filter(each -> each.began() >= from && each.began() < to)
                        .count(),
                Percentiles.of(ended.getOrDefault(DONE, List.of())),
                Percentiles.of(ended.getOrDefault(REFUSED, List.of())),
                others);
    }

    private double seconds() {
        return clock.elapsed().toNanos() / 1e9;
    }

    private final class Arrivals {
        private final int rate;
        private final IntConsumer begin;
        private int begun;

        Arrivals(int rate, IntConsumer begin) {
            this.rate = rate;
            this.begin = begin;
        }

        void catchUp(double elapsed) {
            for (; begun < elapsed * rate; begun++) {
                begin.accept(turn.getAndIncrement());
            }
        }
    }
}
