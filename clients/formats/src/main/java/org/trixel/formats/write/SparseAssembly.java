package org.trixel.formats.write;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.trixel.model.result.ResultAxis;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.result.ResultDimension;
import org.trixel.model.result.ResultLayout;
import org.trixel.model.result.ResultTable;

/**
 * An external merge sort for a result grouped by trixel or by cells, whose axis of ids is known only when all blocks have
 * arrived. Until then the blocks are kept on disk as sorted <i>runs</i>: the groups of one period in ascending order of
 * id, each an id and then its values. Merging the runs gives the axis, and a second pass writes the values.
 */
final class SparseAssembly implements ResultAssembly {
    private static final int VALUES_AT_ONCE = 1 << 20;

    private final ResultLayout layout;
    private final Opener opener;
    private final int stride;
    private final DiskLongList groups;
    private final DiskLongList ids;
    private final SortedMap<Integer, List<Run>> runsByPeriod = new TreeMap<>();

    /** The part of {@link #groups} that a run has, from {@code at} on. */
    private final class Run {
        private long at;
        private final long end;

        Run(long at, long end) {
            this.at = at;
            this.end = end;
        }

        long id() {
            return groups.get(at);
        }
    }

    SparseAssembly(ResultLayout layout, Path scratch, Opener opener) throws IOException {
        this.layout = layout;
        this.opener = opener;
        this.stride = 1 + layout.entries().size();
        this.groups = new DiskLongList(scratch.resolve("groups"));
        this.ids = new DiskLongList(scratch.resolve("ids"));
    }

    @Override
    public void add(ResultBlock block) throws IOException {
        ResultBlock.Sparse sparse = (ResultBlock.Sparse) block;
        checkArgument(block.values().length == stride - 1, "A block has %s entries", block.values().length);
        int[] periods = sparse.periods();
        int[] order = IntStream.range(0, periods.length)
                .boxed()
                .sorted(Comparator.<Integer>comparingInt(i -> periods[i]).thenComparingLong(i -> sparse.trixels()[i]))
                .mapToInt(i -> i)
                .toArray();
        for (int next = 0; next < order.length; ) {
            int period = periods[order[next]];
            long start = groups.size();
            for (; next < order.length && periods[order[next]] == period; next++) {
                groups.add(sparse.trixels()[order[next]]);
                for (double[] entry : block.values()) {
                    groups.add(Double.doubleToRawLongBits(entry[order[next]]));
                }
            }
            runsByPeriod.computeIfAbsent(period, _ -> new ArrayList<>(1)).add(new Run(start, groups.size()));
        }
    }

    @Override
    public void finish() throws IOException {
        var sparse = (ResultAxis.Sparse) layout.axes().getLast();
        groups.seal();
        mergeIds(sparse instanceof ResultAxis.Trixels(int level) ? 8L << 2 * level : 1);
        List<ResultDimension> dimensions = new ArrayList<>();
        layout.axes().subList(0, layout.axes().size() - 1).forEach(axis -> dimensions.add(ResultDimension.of(axis)));
        long periods = ResultTable.groupCount(dimensions);
        dimensions.add(ResultDimension.of(sparse, Math.toIntExact(ids.size()), i -> (double) ids.get(i)));

        try (TableWriter writer = opener.open(dimensions)) {
            for (int period = 0; period < periods; period++) {
                writePeriod(Objects.requireNonNullElse(runsByPeriod.remove(period), List.of()), writer);
            }
            checkState(runsByPeriod.isEmpty(), "The result has no periods %s", runsByPeriod.keySet());
            writer.finish();
        }
    }

    @Override
    public void close() throws IOException {
        try (ids) {
            groups.close();
        }
    }

    private void mergeIds(long anyId) throws IOException {
        Queue<Run> heads = new PriorityQueue<>(Comparator.comparingLong(Run::id));
        runsByPeriod.values().forEach(runs -> runs.forEach(run -> heads.add(new Run(run.at, run.end))));
        if (heads.isEmpty()) {
            ids.add(anyId); // NetCDF has no empty dimensions, so list one empty group.
        }
        long last = 0;
        for (Run run = heads.poll(); run != null; run = heads.poll()) {
            if (run.id() != last) {
                last = run.id();
                ids.add(last);
            }
            run.at += stride;
            if (run.at < run.end) {
                heads.add(run);
            }
        }
        ids.seal();
    }

    private void writePeriod(List<Run> runs, TableWriter writer) throws IOException {
        int maxIds = Math.max(1, VALUES_AT_ONCE / stride);
        for (long first = 0; first < ids.size(); first += maxIds) {
            long[] window = LongStream.range(first, Math.min(first + maxIds, ids.size()))
                    .map(ids::get)
                    .toArray();
            double[][] values = new double[stride - 1][window.length];
            for (int entry = 0; entry < values.length; entry++) {
                Arrays.fill(values[entry], layout.entries().get(entry).whenEmpty());
            }
            for (Run run : runs) {
                fill(window, values, run);
            }
            writer.append(values, 0);
        }
    }

    /** Moves the run past the window's ids. */
    private void fill(long[] window, double[][] values, Run run) {
        for (; run.at < run.end && run.id() <= window[window.length - 1]; run.at += stride) {
            int index = Arrays.binarySearch(window, run.id());
            for (int entry = 0; entry < values.length; entry++) {
                values[entry][index] = Double.longBitsToDouble(groups.get(run.at + 1 + entry));
            }
        }
    }
}
