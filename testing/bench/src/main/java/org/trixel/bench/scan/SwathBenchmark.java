package org.trixel.bench.scan;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.trixel.bench.query.BenchQuery;
import org.trixel.bench.query.QueryKind;
import org.trixel.mesh.Box;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;
import org.trixel.synthetic.ArchiveSpec;
import org.trixel.synthetic.SyntheticArchive;

/**
 * Times the mix's swath jobs over the globe, as {@link ScanBenchmark} does those on grids. The argument, if any, is a
 * pattern that picks jobs by name. The properties {@code hours}, {@code rounds} and {@code seed} change the set-up.
 */
public final class SwathBenchmark {
    private SwathBenchmark() {}

    public static void main(String[] arguments) {
        int seed = Integer.getInteger("seed", new Random().nextInt(1_000_000));
        SyntheticArchive archive = new SyntheticArchive(new ArchiveSpec(seed, 0.1, 1, 1, 10, 0), "");
        long start = archive.times().start();
        TimeRange times = new TimeRange(start, start + Integer.getInteger("hours", 12) * Calendar.HOUR_MILLIS);
        ScanBenchmark benchmark = new ScanBenchmark();
        Stream.of(archive.imager(), archive.sounder(), archive.cloud())
                .parallel()
                .forEach(product -> benchmark.ingest(product, times));
        System.out.printf("The imager's pieces have %,d bytes%n", benchmark.storedBytes(archive.imager()));
        Map<String, List<Double>> costs = new LinkedHashMap<>();
        for (int round = 0; round < Integer.getInteger("rounds", 30); round++) {
            jobs(archive, times, round).forEach((name, job) -> {
                if (arguments.length == 0 || name.matches(arguments[0])) {
                    costs.computeIfAbsent(name, _ -> new ArrayList<>())
                            .add(1e9 / benchmark.run(job.text(), true).cellsPerSecond());
                }
            });
        }
        costs.forEach(SwathBenchmark::report);
    }

    /** Each round has a join of its own, so that only its second job finds any match kept. */
    private static Map<String, BenchQuery> jobs(SyntheticArchive archive, TimeRange times, int round) {
        String nearest = "match: nearest, km: 25, within: " + (300 + round) + "s";
        String warm = "sounder.brightness > 240";
        Map<String, BenchQuery.Mask> masks = new LinkedHashMap<>();
        masks.put(
                "cell",
                new BenchQuery.Mask(
                        archive.cloud(), BenchQuery.Mask.BY_CELL, "cloud.mask <= 1 and imager.brightness < 300"));
        masks.put("nearest", new BenchQuery.Mask(archive.sounder(), nearest, warm));
        masks.put("again", masks.get("nearest"));
        Map<String, BenchQuery> jobs = new LinkedHashMap<>();
        masks.forEach((name, mask) -> {
            QueryKind kind = mask.partner() == archive.cloud() ? QueryKind.SWATH_CELL : QueryKind.SWATH_NEAREST;
            jobs.put(
                    name,
                    new BenchQuery(kind, archive.imager(), mask, BenchQuery.Grouping.MAP, times, Box.WORLD, "average"));
        });
        return jobs;
    }

    /** The first half of the rounds is left to the compiler. */
    private static void report(String name, List<Double> costs) {
        List<Double> warm = costs.stream().skip(costs.size() / 2).sorted().toList();
        System.out.printf(
                "%-8s %.1f ns a cell (%.1f-%.1f), first run %.1f%n",
                name, warm.get(warm.size() / 2), warm.getFirst(), warm.getLast(), costs.getFirst());
    }
}
