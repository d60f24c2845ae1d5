package org.trixel.bench.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.trixel.bench.query.BenchQuery;
import org.trixel.mesh.Box;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.result.ResultAxis;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.result.ResultLayout;
import org.trixel.model.time.Calendar;

/**
 * A few groups of a job's result that are kept for checking, with the narrowed job that computes only those groups. The
 * groups are found in the result by their coordinates, as a user would find them.
 */
final class CheckWindow {
    private final BenchQuery query;
    private final List<String> columns = new ArrayList<>();
    /** By row-major index: each group's coordinates, with a comma after each. */
    private SortedMap<Long, String> labels = new TreeMap<>(Map.of(0L, ""));

    private final SortedMap<Long, double[]> values = new TreeMap<>();

    CheckWindow(BenchQuery query) {
        this.query = query;
    }

    BenchQuery query() {
        return query;
    }

    int groupCount() {
        return values.size();
    }

    void find(ResultLayout layout) {
        Box box = query.region();
        for (ResultAxis axis : layout.axes()) {
            switch (axis) {
                case ResultAxis.Time(Calendar calendar, long[] starts, var _, var _, var _) -> {
                    int period = (int) Arrays.stream(starts)
                                    .filter(start -> start <= query.time().start())
                                    .count()
                            - 1;
                    cross("time", starts.length, i -> i == period, i -> calendar.format(starts[i]));
                }
                case ResultAxis.Latitude(double[] degrees, var _, var _) ->
                    cross(
                            "lat",
                            degrees.length,
                            i -> box.containsLatitude(Microdegrees.round(degrees[i])),
                            i -> degrees[i]);
                case ResultAxis.Longitude(double[] degrees, var _, var _) ->
                    cross(
                            "lon",
                            degrees.length,
                            i -> box.containsLongitude(Microdegrees.longitude(degrees[i])),
                            i -> eastOfEdge(degrees[i]));
                case ResultAxis.Cycle _,
                        ResultAxis.Curvilinear _,
                        ResultAxis.Values _,
                        ResultAxis.Regions _,
                        ResultAxis.Sparse _ ->
                    throw new IllegalStateException("No job of the benchmark has the axis " + axis);
            }
        }
        layout.entries().forEach(entry -> columns.add(entry.name()));
    }

    void copy(ResultBlock.Dense block) {
        long first = block.firstGroup();
        for (long group : labels.subMap(first, first + block.values()[0].length).keySet()) {
            values.put(
                    group,
                    Arrays.stream(block.values())
                            .mapToDouble(entry -> entry[(int) (group - first)])
                            .toArray());
        }
    }

    /** As the result of the narrowed job, in CSV. Decimals are the shortest that give the same bits. */
    String table() {
        StringBuilder table = new StringBuilder(String.join(",", columns)).append('\n');
        values.forEach((group, row) -> table.append(labels.get(group))
                .append(Arrays.stream(row).mapToObj(Double::toString).collect(Collectors.joining(",", "", "\n"))));
        return table.toString();
    }

    /** Longitudes count on from a region's west edge, and the narrowed job has another. */
    private double eastOfEdge(double longitude) {
        int west = query.region().west();
        return Microdegrees.toDegrees(west + Microdegrees.eastward(west, Microdegrees.longitude(longitude)));
    }

    private void cross(String name, int length, IntPredicate isKept, IntFunction<Object> label) {
        SortedMap<Long, String> crossed = new TreeMap<>();
        IntStream.range(0, length)
                .filter(isKept)
                .forEach(index -> labels.forEach(
                        (outer, start) -> crossed.put(outer * length + index, start + label.apply(index) + ",")));
        labels = crossed;
        columns.add(name);
    }
}
