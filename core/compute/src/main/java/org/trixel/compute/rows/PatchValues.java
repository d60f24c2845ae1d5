package org.trixel.compute.rows;

import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.GridPatch.ROWS;
import static org.trixel.piece.rows.Sheet.LANES;

import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.GridPatch;
import org.trixel.piece.RowBuffer;
import org.trixel.piece.rows.RowSource;
import org.trixel.piece.rows.Slots;

/** Decodes whole steps of a patch into arrays by cell, for a scanner that takes no lines. Not thread-safe. */
public final class PatchValues {
    private final RowBuffer buffer = new RowBuffer();
    private final DecodedLine line = new DecodedLine();

    /** By slot and column. */
    private final double[] widened = new double[Slots.MAX * COLUMNS];

    public PatchValues() {
        MemoryAccount.current().add(MemoryUse.FORMULAS, DecodedLine.BYTES + (long) Double.BYTES * widened.length);
    }

    /**
     * Writes the steps from one up to another, each after the one before. Missing values are NaN.
     *
     * @param wanted a row bitmap. The values of other cells are undefined.
     */
    public void decode(GridPatch patch, long[] wanted, int layer, int first, int end, double[] values) {
        int steps = (int) ((1L << end) - (1L << first));
        RowSource source = patch.rows(layer, steps, buffer);
        Slots slots = source.slots();
        int stored = Integer.expand(steps, slots.visible());
        long[] rows = patch.rowMasks();
        int cells = patch.cellCount();
        line.codings = source.codings();
        source.start(line.sheet, 0);
        for (int number = 0, row = 0, cell = 0, fold = slots.fold(); row < ROWS; number++) {
            long columns = 0;
            for (int each = row; each < row + fold; each++) {
                columns |= wanted[each];
            }
            if (columns != 0) {
                source.moveTo(number, line.valid);
                widen(source, columns, slots.ofSteps(stored));
            }
            for (int firstSlot = 0, last = row + fold; row < last; firstSlot += slots.steps()) {
                copy(wanted[row] == 0 ? 0 : rows[row], stored << firstSlot, values, cell, cells);
                cell += Long.bitCount(rows[row++]);
            }
        }
    }

    private void widen(RowSource source, long columns, int slots) {
        for (int x = 0; x < COLUMNS; x += LANES) {
            line.live[x / LANES] = (char) (columns >>> x) == 0 ? 0 : slots;
        }
        source.decode(line.live);
        for (int x = 0; x < COLUMNS; x += LANES) {
            if ((char) (columns >>> x) != 0) {
                line.widen(line.valid, x, slots, -1, widened, x, COLUMNS);
            }
        }
    }

    private void copy(long columns, int slots, double[] values, int cell, int stride) {
        for (long left = columns; left != 0; left &= left + Long.lowestOneBit(left)) {
            int column = Long.numberOfTrailingZeros(left);
            int length = Long.numberOfTrailingZeros(~(left >>> column));
            for (int each = slots, at = cell; each != 0; each &= each - 1, at += stride) {
                System.arraycopy(widened, COLUMNS * Integer.numberOfTrailingZeros(each) + column, values, at, length);
            }
            cell += length;
        }
    }
}
