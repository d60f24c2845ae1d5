package org.trixel.compute.point;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.trixel.compute.cell.PartnerSteps;
import org.trixel.compute.eval.LayerCondition;
import org.trixel.compute.task.RecentValues;
import org.trixel.job.Job;
import org.trixel.job.join.Join;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Layer;
import org.trixel.piece.Patch;

/**
 * Serves one tile's patches of a rectilinear partner to a {@link CellLinker}, as cached {@link PartnerPage}s by block
 * and step. Owned and halo patches may share a block at one step.
 */
final class GridPages {
    /** For pages, and as much again for layers, shared among the joins. */
    static final long CACHE_BYTES = 16 << 20;

    private record LayerKey(GridPatch patch, int layer) {}

    private record Part(GridPatch patch, int step) {}

    private final int blocksInRow;
    private final PartnerSteps steps;
    private final ListMultimap<Integer, GridPatch> patches = ArrayListMultimap.create();
    private final RecentValues<Long, PartnerPage> pages;
    private final RecentValues<LayerKey, Layer> layers;

    GridPages(Job job, Join join, List<Patch> all) {
        RectilinearGrid grid = (RectilinearGrid) join.dataset().schema().geometry();
        blocksInRow = Math.ceilDiv(grid.columns(), GridPatch.COLUMNS);
        steps = new PartnerSteps(join.eligibility(), all);
        long share = CACHE_BYTES / Math.max(2, job.joins().size());
        long pageBytes = PartnerPage.bytesOf(join);
        pages = RecentValues.ofBytes(share, _ -> pageBytes);
        layers = new RecentValues<>(
                share,
                (key, _) -> 1024 + (long) Float.BYTES * key.patch.cellCount() * key.patch.stepCount(),
                Layer::bytesHeld);
        for (Patch patch : all) {
            if (patch instanceof GridPatch part) {
                patches.put(blockAt(part.firstRow() / GridPatch.ROWS, part.firstColumn() / GridPatch.COLUMNS), part);
            }
        }
    }

    /** Rows and columns are of blocks. */
    int blockAt(int row, int column) {
        return row * blocksInRow + column;
    }

    int stepAt(long time) {
        int step = steps.closestTo(time);
        return step == PartnerSteps.NONE ? PartnerLinker.NO_STEP : step;
    }

    PartnerPage at(int block, int step) {
        return pages.get((long) block * steps.count() + step, _ -> new Block(partsOf(block, steps.timeOf(step))));
    }

    private List<Part> partsOf(int block, long time) {
        List<Part> parts = new ArrayList<>();
        for (GridPatch patch : patches.get(block)) {
            int step = Arrays.binarySearch(patch.stepTimes(), time);
            if (step >= 0) {
                parts.add(new Part(patch, step));
            }
        }
        return parts;
    }

    private Layer layerOf(Part part, int layer) {
        return layers.get(new LayerKey(part.patch, layer), key -> key.patch.layer(layer));
    }

    private final class Block extends PartnerPage {
        private final List<Part> parts;

        Block(List<Part> parts) {
            this.parts = parts;
        }

        @Override
        void test(LayerCondition test, long[] present, long[] passed) {
            for (Part part : parts) {
                long[] rows = part.patch.rowMasks();
                long[] cells = new long[rows.length];
                if (!test.rulesOut(part.patch)) {
                    System.arraycopy(rows, 0, cells, 0, rows.length);
                    test.narrow(layerOf(part, test.layer()), part.step, cells);
                }
                for (int row = 0; row < GridPatch.ROWS; row++) {
                    present[row] |= rows[row];
                    passed[row] |= cells[row];
                }
            }
        }

        @Override
        double[] decode(int layer) {
            double[] values = new double[CELLS];
            if (parts.size() == 1 && parts.getFirst().patch.cellCount() == CELLS) {
                layerOf(parts.getFirst(), layer).decode(parts.getFirst().step, values);
                return values;
            }
            Arrays.fill(values, ABSENT);
            for (Part part : parts) {
                double[] decoded = new double[part.patch.cellCount()];
                layerOf(part, layer).decode(part.step, decoded);
                spread(decoded, part.patch.rowMasks(), values);
            }
            return values;
        }

        private static void spread(double[] decoded, long[] rows, double[] values) {
            for (int row = 0, cell = 0; row < GridPatch.ROWS; row++) {
                for (long bits = rows[row]; bits != 0; bits &= bits - 1) {
                    values[row * GridPatch.COLUMNS + Long.numberOfTrailingZeros(bits)] = decoded[cell++];
                }
            }
        }
    }
}
