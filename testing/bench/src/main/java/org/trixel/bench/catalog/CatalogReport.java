package org.trixel.bench.catalog;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.trixel.bench.run.Percentiles;

/**
 * The measurements of {@link CatalogBenchmark}. The names of its components are the keys of the command's JSON output.
 */
public record CatalogReport(State state, List<PlanTimes> planning, NewNode newNode) {
    public record State(long ingests, long splits, long diskBytes, double openSeconds) {}

    /** @param coldOnCore the processor time alone, which other work on the machine does not add to */
    public record PlanTimes(String kind, Percentiles cold, Percentiles coldOnCore, Percentiles warm) {}

    /**
     * @param followingSeconds from its launch until it has copied the state and applied an entry of its own
     * @param surveyedSeconds until it has also compared its empty disk with every batch
     * @param liveHeapBytes after that, and a full collection
     */
    public record NewNode(double followingSeconds, double surveyedSeconds, long missingPieces, long liveHeapBytes) {}

    public String describe() {
        return String.format(
                Locale.ROOT,
                """
                The catalog has %,d ingests and %,d splits. It takes %,d MiB of disk, and opens in %.1f s.
                Planning, in ms            cold p50     p99  on core     p99  warm p50     p99
                %s
                A new node with a heap of 1 GiB followed the log after %.1f s.
                After %.1f s it had found that it lacks %,d pieces, and used %,d MiB of its heap.\
                """,
                state.ingests(),
                state.splits(),
                state.diskBytes() >> 20,
                state.openSeconds(),
                planning.stream().map(CatalogReport::row).collect(Collectors.joining("\n")),
                newNode.followingSeconds(),
                newNode.surveyedSeconds(),
                newNode.missingPieces(),
                newNode.liveHeapBytes() >> 20);
    }

    private static String row(PlanTimes times) {
        return String.format(
                Locale.ROOT,
                "  %-24s %8.1f %7.1f %8.1f %7.1f  %8.1f %7.1f",
                times.kind(),
                1e3 * times.cold().p50(),
                1e3 * times.cold().p99(),
                1e3 * times.coldOnCore().p50(),
                1e3 * times.coldOnCore().p99(),
                1e3 * times.warm().p50(),
                1e3 * times.warm().p99());
    }
}
