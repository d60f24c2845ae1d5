package org.trixel.bench.command;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.trixel.synthetic.ArchiveSpec;
import org.trixel.synthetic.SyntheticArchive;
import picocli.CommandLine.Option;

/**
 * The options that describe the synthetic archive. Every step of a benchmark on one federation must be given the same
 * values.
 */
final class ArchiveOptions {
    @Option(names = "--days", paramLabel = "N", description = "Of hourly grids (default: 8).")
    int days = 8;

    @Option(names = "--resolution", paramLabel = "DEGREES", description = "The rain's (default: 0.1).")
    double degrees = 0.1;

    @Option(names = "--swath-days", paramLabel = "N", description = "How many of the days have swaths (default: 2).")
    Optional<Integer> swathDays = Optional.empty();

    @Option(names = "--temperature-days", paramLabel = "N", description = "Likewise for temperatures (default: all).")
    Optional<Integer> temperatureDays = Optional.empty();

    @Option(names = "--swath-km", paramLabel = "KM", description = "The size of a swath's pixels (default: 10).")
    double swathKilometres = 10;

    @Option(names = "--halo-km", paramLabel = "KM", description = "For all datasets (default: what the jobs need).")
    double haloKilometres;

    @Option(names = "--seed", paramLabel = "N", description = "Of data and jobs (default: 1).")
    int seed = 1;

    /** The names keep it apart from real datasets, and from other seeds'. */
    SyntheticArchive archive() {
        return archiveOf(seed);
    }

    /** That one, and those of the next seeds. */
    List<SyntheticArchive> archives(int count) {
        return IntStream.range(seed, seed + count).mapToObj(this::archiveOf).toList();
    }

    private SyntheticArchive archiveOf(int seed) {
        int withSwaths = swathDays.orElse(Math.min(2, days));
        return new SyntheticArchive(
                new ArchiveSpec(
                        seed, degrees, days, withSwaths, swathKilometres, haloKilometres, temperatureDays.orElse(days)),
                "bench" + seed + "_");
    }
}
