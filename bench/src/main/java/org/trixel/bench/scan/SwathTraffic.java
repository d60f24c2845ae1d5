package org.trixel.bench.scan;

import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.Stream;
import org.trixel.bench.query.Kind;
import org.trixel.bench.query.Queries;
import org.trixel.bench.query.Query;
import org.trixel.bench.synthetic.Archive;
import org.trixel.bench.synthetic.ArchiveSpec;

/** Times the mix's own {@code nearest} jobs, one after the other, each on one of some {@code copies} of the tiles. */
public final class SwathTraffic {
    private SwathTraffic() {}

    public static void main(String[] arguments) {
        int days = Integer.getInteger("days", 2);
        Archive archive = new Archive(new ArchiveSpec(1, 0.1, days, days, 10, 0), "");
        ScanBenchmark benchmark = new ScanBenchmark();
        Stream.of(archive.imager(), archive.sounder())
                .parallel()
                .forEach(product -> benchmark.ingest(product, product.times()));
        Random random = new Random(Integer.getInteger("seed", 1));
        Queries queries = new Queries(archive);
        double[] seconds = Stream.generate(() -> queries.small(random))
                .filter(query -> query.kind() == Kind.SWATH_NEAREST)
                .limit(Integer.getInteger("jobs", 60))
                .mapToDouble(query -> secondsOf(benchmark, query, random.nextInt(1 << 20)))
                .toArray();
        double[] later = Arrays.copyOfRange(seconds, seconds.length / 2, seconds.length);
        System.out.printf(
                "All: %.1f s, the slowest %.2f s. The second half: %.1f s, the slowest %.2f s.%n",
                Arrays.stream(seconds).sum(),
                Arrays.stream(seconds).max().orElseThrow(),
                Arrays.stream(later).sum(),
                Arrays.stream(later).max().orElseThrow());
    }

    private static double secondsOf(ScanBenchmark benchmark, Query query, int draw) {
        System.setProperty("copy", Integer.toString(draw % Integer.getInteger("copies", 1)));
        long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        benchmark.run(query.text(), true);
        return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) / 1e9;
    }
}
