package org.trixel.compute.series;

import java.util.Arrays;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.piece.GridPatch;

/** Moves values between arrays that have one for each cell of a row bitmap, in order. */
final class CellRuns {
    private CellRuns() {}

    /** Copies the values of the cells that both have. The arrays may be the same, if the target has all the source's cells. */
    static void copy(double[] source, long[] sourceCells, double[] target, long[] targetCells) {
        int from = RowBitmaps.count(sourceCells);
        if (Arrays.equals(sourceCells, targetCells)) {
            System.arraycopy(source, 0, target, 0, from);
            return;
        }
        for (int row = GridPatch.ROWS - 1, to = RowBitmaps.count(targetCells); row >= 0; row--) {
            from -= Long.bitCount(sourceCells[row]);
            to -= Long.bitCount(targetCells[row]);
            for (long left = sourceCells[row] & targetCells[row]; left != 0; ) {
                int above = Long.numberOfLeadingZeros(left);
                int length = Long.numberOfLeadingZeros(~(left << above));
                long below = (1L << Long.SIZE - above - length) - 1;
                System.arraycopy(
                        source,
                        from + Long.bitCount(sourceCells[row] & below),
                        target,
                        to + Long.bitCount(targetCells[row] & below),
                        length);
                left &= below;
            }
        }
    }
}
