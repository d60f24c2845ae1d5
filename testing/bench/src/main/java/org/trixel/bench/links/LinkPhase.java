package org.trixel.bench.links;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.trixel.cluster.LocalCluster;
import org.trixel.cluster.link.LinkTraffic;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.rpc.TaskGroup;

/**
 * One phase of the {@link LinkBenchmark}. It repeats several requests concurrently for a fixed time, then prints their
 * latencies and the throughput of each link.
 */
final class LinkPhase {
    private static final Duration PAUSE = Duration.ofMillis(50);

    private final LocalCluster cluster;
    private final String name;
    private final Duration length;
    private final List<Runnable> requests = new ArrayList<>();
    private final Map<String, List<Long>> millisByKind = new LinkedHashMap<>();

    LinkPhase(LocalCluster cluster, String name, Duration length) {
        this.cluster = cluster;
        this.name = name;
        this.length = length;
    }

    LinkPhase timing(String kind, Runnable request) {
        List<Long> millis = millisByKind.computeIfAbsent(kind, _ -> Collections.synchronizedList(new ArrayList<>()));
        return beside(() -> {
            Stopwatch watch = new Stopwatch();
            request.run();
            millis.add(watch.elapsed().toMillis());
            InterruptibleWaits.sleep(PAUSE);
        });
    }

    LinkPhase beside(Runnable request) {
        requests.add(request);
        return this;
    }

    void run() {
        StringBuilder line = new StringBuilder("%-15s Mbit/s".formatted(name));
        Stopwatch watch = new Stopwatch();
        List<LinkTraffic> before = cluster.traffic();
        try (TaskGroup taskGroup = new TaskGroup(requests.size())) {
            requests.forEach(request -> taskGroup.start(() -> {
                while (watch.elapsed().compareTo(length) < 0) {
                    request.run();
                }
            }));
            InterruptibleWaits.sleep(length);
            List<LinkTraffic> after = cluster.traffic();
            Map.of("1-2", 0, "1-3", 1, "2-3", 3).entrySet().stream()
                    .sorted(Map.Entry.comparingByKey())
                    .forEach(link -> line.append(" %s: %4.0f"
                            .formatted(
                                    link.getKey(),
                                    megabitsPerSecond(before.get(link.getValue()), after.get(link.getValue())))));
            taskGroup.awaitAll();
        }
        millisByKind.forEach((kind, millis) -> line.append(summary(kind, millis)));
        System.out.println(line);
    }

    private double megabitsPerSecond(LinkTraffic before, LinkTraffic after) {
        return (after.bytes() - before.bytes()) * 8e-3 / length.toMillis();
    }

    private static String summary(String kind, List<Long> millis) {
        List<Long> sorted = millis.stream().sorted().toList();
        return " | %d x %s: p50 %d, p90 %d, most %d ms"
                .formatted(
                        sorted.size(),
                        kind,
                        sorted.get(sorted.size() / 2),
                        sorted.get(sorted.size() * 9 / 10),
                        sorted.getLast());
    }
}
