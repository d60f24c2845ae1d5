package org.trixel.bench.links;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.trixel.cluster.LocalCluster;
import org.trixel.cluster.link.Traffic;
import org.trixel.protocol.rpc.Crew;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.rpc.Waits;

/** Repeats some requests side by side for a while, and prints their times and what the links carried. */
final class Phase {
    private static final Duration PAUSE = Duration.ofMillis(50);

    private final LocalCluster cluster;
    private final String name;
    private final Duration length;
    private final List<Runnable> requests = new ArrayList<>();
    private final Map<String, List<Long>> millisByKind = new LinkedHashMap<>();

    Phase(LocalCluster cluster, String name, Duration length) {
        this.cluster = cluster;
        this.name = name;
        this.length = length;
    }

    Phase timing(String kind, Runnable request) {
        List<Long> millis = millisByKind.computeIfAbsent(kind, _ -> Collections.synchronizedList(new ArrayList<>()));
        return beside(() -> {
            Stopwatch watch = new Stopwatch();
            request.run();
            millis.add(watch.elapsed().toMillis());
            Waits.sleep(PAUSE);
        });
    }

    Phase beside(Runnable request) {
        requests.add(request);
        return this;
    }

    void run() {
        StringBuilder line = new StringBuilder("%-15s Mbit/s".formatted(name));
        Stopwatch watch = new Stopwatch();
        List<Traffic> before = cluster.traffic();
        try (Crew crew = new Crew(requests.size())) {
            requests.forEach(request -> crew.start(() -> {
                while (watch.elapsed().compareTo(length) < 0) {
                    request.run();
                }
            }));
            Waits.sleep(length);
            List<Traffic> after = cluster.traffic();
            Map.of("1-2", 0, "1-3", 1, "2-3", 3).entrySet().stream()
                    .sorted(Map.Entry.comparingByKey())
                    .forEach(link -> line.append(" %s: %4.0f"
                            .formatted(
                                    link.getKey(),
                                    megabitsPerSecond(before.get(link.getValue()), after.get(link.getValue())))));
            crew.awaitAll();
        }
        millisByKind.forEach((kind, millis) -> line.append(summary(kind, millis)));
        System.out.println(line);
    }

    private double megabitsPerSecond(Traffic before, Traffic after) {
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
