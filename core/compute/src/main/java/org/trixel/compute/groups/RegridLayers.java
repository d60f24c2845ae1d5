package org.trixel.compute.groups;

import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.GridPatch.ROWS;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.compute.task.RecentValues;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.RegriddedCells;
import org.trixel.job.group.Regridding;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;

/**
 * Deals a patch's regridding weights into <i>layers</i>, in each of which a cell has at most one group. Each is a {@link
 * BandGroups}, so the scanner takes regridding as it takes any map, once for each layer. Not thread-safe.
 */
final class RegridLayers {
    private static final int BYTES_PER_LINE = 16;
    private static final int LAYERS_KEPT = 1024;
    private static final GroupRuns NO_RUNS = new GroupRuns.Builder().build();

    /** Along one axis: the lines that have a target here, and the target and the share of each. */
    private static final class Layer {
        final int[] targets = new int[COLUMNS];
        final double[] shares = new double[COLUMNS];
        long lines;
    }

    private final Chunk chunk;
    private final RectilinearGrid grid;
    private final Regridding regridding;
    private final RecentValues<Integer, List<Layer>> rows =
            new RecentValues<>(LAYERS_KEPT, (_, each) -> each.size() + 1);
    private final RecentValues<Integer, List<Layer>> columns =
            new RecentValues<>(LAYERS_KEPT, (_, each) -> each.size() + 1);

    RegridLayers(Chunk chunk, RectilinearGrid grid, Regridding regridding) {
        this.chunk = chunk;
        this.grid = grid;
        this.regridding = regridding;
    }

    PatchGroups of(PatchFootprint patch) {
        return regridding instanceof RegriddedCells map ? separable(map, patch) : cellByCell(patch);
    }

    /** Each layer of rows is crossed with each layer of columns, when it is asked for. */
    private PatchGroups separable(RegriddedCells map, PatchFootprint patch) {
        int width = map.columns();
        IntPredicate meetsChunk =
                row -> (long) row * width < chunk.endSpace() && (row + 1L) * width > chunk.firstSpace();
        List<Layer> down = rows.get(
                patch.firstRow(),
                first -> deal(
                        first, Math.min(ROWS, grid.rows() - first), map::targetRowsOf, map::rowSharesOf, meetsChunk));
        List<Layer> across = columns.get(
                patch.firstColumn(),
                first -> deal(
                        first,
                        Math.min(COLUMNS, grid.columns() - first),
                        map::targetColumnsOf,
                        map::columnSharesOf,
                        _ -> true));
        List<BandGroups> layers =
                Lists.transform(Lists.cartesianProduct(down, across), pair -> cross(pair.get(0), pair.get(1), width));
        long[] cells = new long[ROWS];
        long[] counted = new long[ROWS];
        for (Layer ofRows : down) {
            YieldPoint.offer();
            for (long left = ofRows.lines; left != 0; left &= left - 1) {
                int row = Long.numberOfTrailingZeros(left);
                for (Layer ofColumns : across) {
                    cells[row] |= patch.rows()[row] & inChunk((long) ofRows.targets[row] * width, width, ofColumns);
                }
            }
        }
        for (int row = 0; row < ROWS; row++) {
            counted[row] = chunk.spaceCount() == map.count() ? cells[row] : countedIn(patch, row, cells[row]);
        }
        return new PatchGroups(layers, cells, counted, (long) BYTES_PER_LINE * COLUMNS * (down.size() + across.size()));
    }

    private long countedIn(PatchFootprint patch, int row, long cells) {
        long counted = 0;
        for (long left = cells; left != 0; left &= left - 1) {
            long first = regridding.firstGroupOf(
                    patch.firstRow() + row, patch.firstColumn() + Long.numberOfTrailingZeros(left));
            counted |= chunk.holdsSpace(first) ? Long.lowestOneBit(left) : 0;
        }
        return counted;
    }

    /** All the lines of a target go to the first layer that has them free, so that its totals need only one fold. */
    private static List<Layer> deal(
            int first, int count, IntFunction<int[]> targetsOf, IntFunction<double[]> sharesOf, IntPredicate isWanted) {
        Map<Integer, Long> linesOfTarget = new TreeMap<>();
        int[][] targets = new int[count][];
        double[][] shares = new double[count][];
        long entries = 0;
        for (int line = 0; line < count; line++) {
            targets[line] = targetsOf.apply(first + line);
            shares[line] = sharesOf.apply(first + line);
            entries += targets[line].length;
            MemoryAccount.current().raiseTo(MemoryUse.OVERLAPS, 8L * BYTES_PER_LINE * entries);
            for (int target : targets[line]) {
                if (isWanted.test(target)) {
                    linesOfTarget.merge(target, 1L << line, (some, others) -> some | others);
                }
            }
        }
        List<Layer> layers = new ArrayList<>();
        linesOfTarget.forEach((target, lines) -> {
            YieldPoint.offer();
            Layer layer = layers.stream()
                    .filter(each -> (each.lines & lines) == 0)
                    .findFirst()
                    .orElseGet(Layer::new);
            if (layer.lines == 0) {
                layers.add(layer);
                MemoryAccount.current().raiseTo(MemoryUse.OVERLAPS, 2L * BYTES_PER_LINE * COLUMNS * layers.size());
            }
            layer.lines |= lines;
            for (long left = lines; left != 0; left &= left - 1) {
                int line = Long.numberOfTrailingZeros(left);
                layer.targets[line] = target;
                layer.shares[line] = shares[line][Arrays.binarySearch(targets[line], target)];
            }
        });
        return layers;
    }

    /** The columns of a layer whose groups are the chunk's, in one row of groups. */
    private long inChunk(long firstOfRow, int width, Layer across) {
        long inside = across.lines;
        if (!chunk.holdsSpace(firstOfRow) || !chunk.holdsSpace(firstOfRow + width - 1)) {
            for (int column = 0; column < COLUMNS; column++) {
                inside &= chunk.holdsSpace(firstOfRow + across.targets[column]) ? -1 : ~(1L << column);
            }
        }
        return inside;
    }

    private BandGroups cross(Layer down, Layer across, int width) {
        GroupRuns[] runs = new GroupRuns[ROWS];
        long[][] inChunk = new long[ROWS][];
        double[][] weights = new double[ROWS][];
        Arrays.fill(weights, across.shares);
        GroupRuns whole = runsOf(across, across.lines);
        for (int row = 0; row < ROWS; row++) {
            boolean hasTarget = (down.lines >>> row & 1) != 0;
            if (row > 0
                    && hasTarget
                    && (down.lines >>> row - 1 & 1) != 0
                    && down.targets[row] == down.targets[row - 1]) {
                runs[row] = runs[row - 1];
                inChunk[row] = inChunk[row - 1];
            } else {
                long firstOfRow = (long) down.targets[row] * width;
                long inside = hasTarget ? inChunk(firstOfRow, width, across) : 0;
                runs[row] = inside == 0
                        ? NO_RUNS
                        : (inside == across.lines ? whole : runsOf(across, inside)).plus(firstOfRow);
                inChunk[row] = new long[] {inside};
            }
        }
        return new BandGroups(runs, inChunk, down.shares, weights);
    }

    private static GroupRuns runsOf(Layer across, long columns) {
        GroupRuns.Builder runs = new GroupRuns.Builder();
        for (long left = columns; left != 0; left &= left - 1) {
            int column = Long.numberOfTrailingZeros(left);
            runs.add(column, column + 1, across.targets[column]);
        }
        return runs.build();
    }

    /** For stations. A cell's first group is in the first layer, and so on. */
    private PatchGroups cellByCell(PatchFootprint patch) {
        List<ScatteredLayer> layers = new ArrayList<>();
        long[] cells = new long[ROWS];
        long[] counted = new long[ROWS];
        for (int place = 0; place < ROWS * COLUMNS; place++) {
            int row = place / COLUMNS;
            int column = place % COLUMNS;
            if ((patch.rows()[row] >>> column & 1) != 0) {
                int[] depth = {0};
                regridding.forEachGroupOf(
                        patch.firstRow() + row,
                        patch.firstColumn() + column,
                        chunk.firstSpace(),
                        chunk.endSpace(),
                        (group, weight) -> {
                            if (depth[0] == layers.size()) {
                                YieldPoint.offer();
                                MemoryAccount.current()
                                        .raiseTo(MemoryUse.OVERLAPS, ScatteredLayer.BYTES * (depth[0] + 1));
                                layers.add(new ScatteredLayer());
                            }
                            layers.get(depth[0]++).add(row, column, group, weight);
                        });
                cells[row] |= depth[0] == 0 ? 0 : 1L << column;
            }
        }
        Arrays.setAll(counted, row -> countedIn(patch, row, cells[row]));
        return new PatchGroups(
                layers.stream().map(ScatteredLayer::build).toList(),
                cells,
                counted,
                ScatteredLayer.BYTES * layers.size());
    }

    private static final class ScatteredLayer {
        static final long BYTES = 8 << 10;

        private static final double[] NO_WEIGHTS = new double[COLUMNS];

        private final Map<Integer, GroupRuns.Builder> runs = new TreeMap<>();
        private final long[][] inChunk = new long[ROWS][1];
        private final double[][] weights = new double[ROWS][];

        ScatteredLayer() {
            Arrays.fill(weights, NO_WEIGHTS);
        }

        void add(int row, int column, long group, double weight) {
            weights[row] = inChunk[row][0] == 0 ? new double[COLUMNS] : weights[row];
            weights[row][column] = weight;
            inChunk[row][0] |= 1L << column;
            runs.computeIfAbsent(row, _ -> new GroupRuns.Builder()).add(column, column + 1, group);
        }

        BandGroups build() {
            GroupRuns[] built = new GroupRuns[ROWS];
            double[] ones = new double[ROWS];
            Arrays.fill(built, NO_RUNS);
            Arrays.fill(ones, 1);
            runs.forEach((row, ofRow) -> built[row] = ofRow.build());
            return new BandGroups(built, inChunk, ones, weights);
        }
    }
}
