package org.trixel.compute.point;

import org.trixel.compute.match.swath.JoinMap;
import org.trixel.mesh.Box;
import org.trixel.model.dataset.EvenIntervals;
import org.trixel.piece.Layer;
import org.trixel.piece.Patch;
import org.trixel.piece.simd.VectorKernels;

/**
 * The inner loops of a {@link PointScanner}, over all the cells of a patch. This class is the scalar fallback, and
 * {@link VectorPointLoops} overrides it with the Vector API. That works on whole vectors, so arrays must have room for
 * a multiple of 64 cells.
 */
class PointLoops {
    /** Kept apart, since a class whose initialiser makes an instance of its own subclass can deadlock. */
    private static final class Holder {
        static final VectorKernels<PointLoops> KERNELS =
                new VectorKernels<>(new PointLoops(), () -> new VectorPointLoops(), PointLoops::warmUp);
    }

    static PointLoops best() {
        return Holder.KERNELS.best();
    }

    void divide(int[] values, int count, IntervalDivider divider, int[] intervals) {
        for (int i = 0; i < count; i++) {
            intervals[i] = divider.intervalOf(values[i]);
        }
    }

    /** Replaces each row by the number of its box, row by row. */
    void toBoxes(int[] rows, int[] columns, int count, int boxesInRow) {
        for (int i = 0; i < count; i++) {
            rows[i] = rows[i] * boxesInRow + columns[i];
        }
    }

    /** Replaces each row of a grid by a link, to pages that are its blocks, row by row. */
    void toLinks(int[] rows, int[] columns, int count, int blocksInRow) {
        for (int i = 0; i < count; i++) {
            int page = (rows[i] >> CellLinker.ROW_BITS) * blocksInRow + (columns[i] >> CellLinker.COLUMN_BITS) + 1;
            rows[i] = page * PartnerPage.CELLS | CellLinker.offsetOf(rows[i], columns[i]);
        }
    }

    /** Clears the cells that lie outside a box. */
    void keepInside(int[] latitudes, int[] longitudes, int count, Box box, long[] cells) {
        for (int i = 0; i < count; i++) {
            cells[i / Long.SIZE] &= box.contains(latitudes[i], longitudes[i]) ? -1 : ~(1L << i);
        }
    }

    /** Lists the values at the bits that are set. It may overwrite 16 more. */
    void pick(int[] values, long[] chosen, int[] picked) {
        for (int word = 0, count = 0; word < Layer.WORDS; word++) {
            for (long bits = chosen[word]; bits != 0; bits &= bits - 1) {
                picked[count++] = values[word * Long.SIZE + Long.numberOfTrailingZeros(bits)];
            }
        }
    }

    /** As {@link #pick}, for floats, which are multiplied by a factor that makes ints of them. */
    void pickUnits(float[] values, long[] chosen, float factor, int[] picked) {
        for (int word = 0, count = 0; word < Layer.WORDS; word++) {
            for (long bits = chosen[word]; bits != 0; bits &= bits - 1) {
                picked[count++] = (int) (values[word * Long.SIZE + Long.numberOfTrailingZeros(bits)] * factor);
            }
        }
    }

    /** Gives each cell the link of its run, as a {@link JoinMap} has them. */
    void expand(long[] starts, char[] runs, int count, int[] links) {
        for (int i = 0, run = 0; i < count; i++) {
            run += (int) (starts[i / Long.SIZE] >>> i) & 1;
            links[i] = runs[run];
        }
    }

    /**
     * Clears the cells whose link leads to an outcome that has not {@link PartnerPage#PASSED}. Returns whether all the
     * cells' outcomes were {@link PartnerPage#PRESENT}. All links of a word that has a cell must be valid.
     */
    boolean lookUp(int[] links, int[] outcomes, long[] cells, int[] scratch) {
        long absent = 0;
        for (int word = 0; word < Layer.WORDS; word++) {
            if (cells[word] != 0) {
                long low = lookUpHalf(links, word * Long.SIZE, outcomes);
                long high = lookUpHalf(links, word * Long.SIZE + Integer.SIZE, outcomes);
                absent |= cells[word] & ~everyOtherBit(low >>> 1, high >>> 1);
                cells[word] &= everyOtherBit(low, high);
            }
        }
        return absent == 0;
    }

    private static long lookUpHalf(int[] links, int from, int[] outcomes) {
        long found = 0;
        for (int i = 0; i < Integer.SIZE; i++) {
            int link = links[from + i];
            found = found >>> 2 | (long) (outcomes[link >>> 4] >>> 2 * link) << Long.SIZE - 2;
        }
        return found;
    }

    private static long everyOtherBit(long low, long high) {
        long even = 0x5555555555555555L;
        return Long.compress(low, even) | Long.compress(high, even) << Integer.SIZE;
    }

    private Runnable warmUp() {
        int[] links = new int[Patch.MAX_CELLS];
        int[] outcomes = new int[PartnerPage.OUTCOME_WORDS];
        int[] columns = new int[Patch.MAX_CELLS];
        int[] scratch = new int[Long.SIZE];
        long[] starts = CellBitmaps.fill(CellBitmaps.empty(), 100);
        float[] floats = new float[Patch.MAX_CELLS];
        char[] runs = new char[Patch.MAX_CELLS];
        IntervalDivider divider = IntervalDivider.of(new EvenIntervals(0, 1, 0), 1, 0);
        Box box = new Box(1, 2, 2, 1);
        long[] cells = CellBitmaps.empty();
        return () -> {
            for (int run = 0; run < 2; run++) {
                divide(links, 300, divider, columns);
                toBoxes(columns, links, 300, 1);
                toLinks(columns, links, 300, 1);
                keepInside(links, columns, 300, run % 2 == 0 ? Box.WORLD : box, cells);
                pickUnits(floats, CellBitmaps.fill(cells, 300), 1, columns);
                pick(links, cells, columns);
                expand(starts, runs, 300, links);
                outcomes[0] = -(run & 1);
                lookUp(links, outcomes, CellBitmaps.fill(cells, 300), scratch);
            }
        };
    }
}
