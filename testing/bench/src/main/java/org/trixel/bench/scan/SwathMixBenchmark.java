package org.trixel.bench.scan;

import com.google.common.cache.CacheStats;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.trixel.bench.query.BenchQuery;
import org.trixel.bench.query.QueryGenerator;
import org.trixel.bench.query.QueryKind;
import org.trixel.compute.match.swath.JoinMaps;
import org.trixel.synthetic.ArchiveSpec;
import org.trixel.synthetic.SyntheticArchive;

/**
 * Times the mix's own swath jobs on one thread, one after the other, so that join maps are found as often as its
 * popular places and days allow. The properties {@code days}, {@code jobs} and {@code seed} change the set-up.
 */
public final class SwathMixBenchmark {
    private static final int PARTS = 4;

    private record Timed(QueryKind kind, double seconds, double cells) {}

    private SwathMixBenchmark() {}

    public static void main(String[] arguments) {
        int days = Integer.getInteger("days", 2);
        int seed = Integer.getInteger("seed", new Random().nextInt(1_000_000));
        SyntheticArchive archive = new SyntheticArchive(new ArchiveSpec(seed, 0.1, days, days, 10, 0), "");
        ScanBenchmark benchmark = new ScanBenchmark();
        Stream.of(archive.imager(), archive.sounder(), archive.cloud())
                .parallel()
                .forEach(product -> benchmark.ingest(product, product.times()));
        Random random = new Random(seed);
        QueryGenerator queryGenerator = new QueryGenerator(archive);
        for (int part = 1; part <= PARTS; part++) {
            CacheStats before = JoinMaps.stats();
            List<Timed> jobs = Stream.generate(() -> queryGenerator.small(random))
                    .filter(query -> query.driver() == archive.imager())
                    .limit(Integer.getInteger("jobs", 400) / PARTS)
                    .map(query -> time(benchmark, query))
                    .toList();
            System.out.printf(
                    "Part %d: %s; %s; %.1f%% of join maps found%n",
                    part,
                    summary(jobs, QueryKind.SWATH_CELL),
                    summary(jobs, QueryKind.SWATH_NEAREST),
                    100 * JoinMaps.stats().minus(before).hitRate());
        }
    }

    private static Timed time(ScanBenchmark benchmark, BenchQuery query) {
        long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        double speed = benchmark.run(query.text(), true).cellsPerSecond();
        double seconds = (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) / 1e9;
        return new Timed(query.kind(), seconds, speed * seconds);
    }

    private static String summary(List<Timed> all, QueryKind kind) {
        List<Timed> jobs = all.stream().filter(job -> job.kind == kind).toList();
        return "%s %.1f ns a cell, the slowest %.2f s"
                .formatted(
                        kind,
                        1e9
                                * jobs.stream().mapToDouble(Timed::seconds).sum()
                                / jobs.stream().mapToDouble(Timed::cells).sum(),
                        jobs.stream().mapToDouble(Timed::seconds).max().orElse(0));
    }
}
