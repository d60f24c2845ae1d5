package org.trixel.compute.stencil;

import java.util.Arrays;
import java.util.List;
import org.trixel.compute.cell.RankIndex;
import org.trixel.model.cells.Packing;
import org.trixel.piece.GridPatch;
import org.trixel.piece.simd.VectorKernels;

/**
 * The inner loops of stencils, most of which take a set of rows, as bits. This class is the scalar fallback, and
 * {@link VectorStencilLoops} overrides it with the Vector API.
 */
class StencilLoops {
    /** Kept apart, since a class whose initialiser makes an instance of its own subclass can deadlock. */
    private static final class Holder {
        static final VectorKernels<StencilLoops> KERNELS =
                new VectorKernels<>(new StencilLoops(), () -> new VectorStencilLoops(), StencilLoops::warmUp);
    }

    /**
     * A window that slides over an array. For each row and column it has so many terms, a stride apart, of which the first is at
     * {@code start + row * pitch + column}. Its result goes to {@code row * columns + column}.
     *
     * @param columns a multiple of eight
     */
    record Slide(int start, int pitch, int terms, int stride, int columns) {}

    static StencilLoops best() {
        return Holder.KERNELS.best();
    }

    /** Unpacks the wanted ones of a frame's numbers, which lie by rank, to their row's start plus their column. */
    void spread(
            float[] numbers, RankIndex cells, Packing packing, long[] wanted, int rows, int[] rowStarts, double[] out) {
        for (; rows != 0; rows &= rows - 1) {
            int row = Integer.numberOfTrailingZeros(rows);
            for (long left = cells.bitmap()[row] & wanted[row]; left != 0; left &= left - 1) {
                int column = Long.numberOfTrailingZeros(left);
                out[rowStarts[row] + column] = numbers[cells.rankOf(row, column)] * packing.scale() + packing.offset();
            }
        }
    }

    void slideSum(double[] in, Slide slide, int rows, double[] out) {
        for (; rows != 0; rows &= rows - 1) {
            int from = slide.start + Integer.numberOfTrailingZeros(rows) * slide.pitch;
            int at = Integer.numberOfTrailingZeros(rows) * slide.columns;
            System.arraycopy(in, from, out, at, slide.columns);
            for (int term = 1; term < slide.terms; term++) {
                from += slide.stride;
                for (int column = 0; column < slide.columns; column++) {
                    out[at + column] += in[from + column];
                }
            }
        }
    }

    /** Of equal terms it gives the first. None may be NaN. */
    void slideGreatest(double[] in, Slide slide, int rows, double[] out) {
        for (; rows != 0; rows &= rows - 1) {
            int from = slide.start + Integer.numberOfTrailingZeros(rows) * slide.pitch;
            int at = Integer.numberOfTrailingZeros(rows) * slide.columns;
            System.arraycopy(in, from, out, at, slide.columns);
            for (int term = 1; term < slide.terms; term++) {
                from += slide.stride;
                for (int column = 0; column < slide.columns; column++) {
                    out[at + column] = in[from + column] > out[at + column] ? in[from + column] : out[at + column];
                }
            }
        }
    }

    /** Adds the sum of each of a line's runs, by place. */
    void addRuns(double[] prefixSums, IndexedLine line, double[] out) {
        for (int column = 0, at = line.row * GridPatch.COLUMNS; column < GridPatch.COLUMNS; column++) {
            out[at + column] += prefixSums[line.to[column]] - prefixSums[line.from[column]];
        }
    }

    /** What {@link #findPassing} needs its runs to be made for. No cell may have so many partners. */
    int byteLanes() {
        return PassingSums.COUNTS;
    }

    /** Writes a row bitmap from index {@code at} on: those of some cells whose partners in a {@link ClassCanvas} pass. */
    void findPassing(
            byte[] prefixSums,
            byte[] prefixCounts,
            ByteRuns runs,
            PassingSums passing,
            long[] asked,
            long[] bitmaps,
            int at) {
        for (int row = 0; row < GridPatch.ROWS; row++) {
            long found = 0;
            for (long left = asked[row]; left != 0; left &= left - 1) {
                int sum = 0;
                int count = 0;
                for (int line = runs.firstLines[row]; line < runs.firstLines[row + 1]; line++) {
                    int run = line * GridPatch.COLUMNS + Long.numberOfTrailingZeros(left);
                    int base = runs.bases[run >> Integer.numberOfTrailingZeros(runs.partWidth)];
                    sum += prefixSums[base + runs.to[run]] - prefixSums[base + runs.from[run]];
                    count += prefixCounts[base + runs.to[run]] - prefixCounts[base + runs.from[run]];
                }
                found |= passing.pass(count & 0xFF, sum) ? left & -left : 0;
            }
            bitmaps[at + row] = found;
        }
    }

    /** Turns sums into means, by place. Without values, that is zero over zero. Adding zero mends a minus zero. */
    void divide(double[] sums, double[] counts, int rows) {
        for (; rows != 0; rows &= rows - 1) {
            for (int place = Integer.numberOfTrailingZeros(rows) * GridPatch.COLUMNS, end = place + GridPatch.COLUMNS;
                    place < end;
                    place++) {
                sums[place] = sums[place] / counts[place] + 0.0;
            }
        }
    }

    /** Writes a bit for each place whose value is not +0. */
    void findNotZero(double[] values, int rows, long[] bitmap) {
        for (; rows != 0; rows &= rows - 1) {
            int row = Integer.numberOfTrailingZeros(rows);
            long found = 0;
            for (int column = 0; column < GridPatch.COLUMNS; column++) {
                long bits = Double.doubleToRawLongBits(values[row * GridPatch.COLUMNS + column]);
                found = found >>> 1 | (bits | -bits) & Long.MIN_VALUE;
            }
            bitmap[row] = found;
        }
    }

    private static Runnable warmUp(StencilLoops loops) {
        double[] in = new double[GridPatch.MAX_CELLS];
        double[] out = new double[GridPatch.MAX_CELLS];
        float[] numbers = new float[GridPatch.MAX_CELLS];
        int[] starts = new int[GridPatch.ROWS];
        long[] cells = new long[GridPatch.ROWS];
        long[] found = new long[GridPatch.ROWS];
        Arrays.fill(cells, 0, 3, -2);
        RankIndex index = new RankIndex(cells);
        Slide[] slides = {new Slide(0, 73, 3, 73, 72), new Slide(0, 72, 1, 1, 64), new Slide(0, 90, 5, 1, 88)};
        StencilLine steep = StencilLine.empty(0, 0, 0);
        steep.set(1, 0, 5);
        CanvasLayout layout = CanvasLayout.around(List.of(steep)).orElseThrow();
        IndexedLine[] lines = {new IndexedLine(steep, 1, layout), new IndexedLine(steep, -1, layout)};
        ByteRuns runs = ByteRuns.of(lines, loops.byteLanes() / 2).orElseThrow();
        byte[] bytes = new byte[2 * PassingSums.COUNTS];
        PassingSums passing = new PassingSums(bytes, bytes);
        return () -> {
            for (int turn = 0; turn < slides.length; turn++) {
                loops.findPassing(bytes, bytes, runs, passing, cells, found, 0);
                loops.spread(numbers, index, Packing.NONE, cells, 7 * turn, starts, out);
                loops.slideSum(in, slides[turn], 7, out);
                loops.slideGreatest(in, slides[turn], 7, out);
                loops.addRuns(in, lines[turn % 2], out);
                loops.divide(out, in, 7 * turn);
                loops.findNotZero(out, 7 * turn, found);
            }
        };
    }
}
