package org.trixel.compute.rows;

import static org.trixel.compute.rows.loops.WordLoops.STRIPS;
import static org.trixel.piece.rows.Sheet.LANES;

import java.util.Arrays;
import org.trixel.compute.rows.loops.WordLoops;
import org.trixel.piece.GridPatch;
import org.trixel.piece.rows.Slots;

/**
 * The row engine's cursor: one line of a patch at all its steps (see {@link Slots}), and which of its cells are still
 * kept. Conditions narrow those, and collectors then add them.
 */
final class Line {
    /** A word of slots for each column. */
    final int[] keep = new int[GridPatch.COLUMNS];

    /** For each strip, the slots at which it keeps a cell. */
    final int[] live = new int[STRIPS];

    Slots slots = Slots.of(1);
    int fold;
    int number;

    /** Differs from line to line, so that an operand knows whether it has seen this one. */
    long stamp;

    private int ofFirstRow;

    void enter(Slots next) {
        slots = next;
        fold = next.fold();
        ofFirstRow = next.ofRow(0);
    }

    /** Keeps the cells of a row bitmap, at some slots, and returns whether there are any. */
    boolean moveTo(int line, long[] cells, int wanted) {
        number = line;
        stamp++;
        WordLoops loops = WordLoops.best();
        int old = 0;
        Arrays.fill(live, 0);
        for (int row = firstRow(), end = row + fold, next; row < end; row = next) {
            next = row + 1;
            while (next < end && cells[next] == cells[row]) {
                next++;
            }
            if (cells[row] != 0) {
                int some = slotsOf(row, next) & wanted;
                loops.fill(cells[row], some, old, keep);
                for (int strip = 0; strip < STRIPS; strip++) {
                    live[strip] |= (char) (cells[row] >>> strip * LANES) == 0 ? 0 : some;
                }
                old = -1;
            }
        }
        return old != 0;
    }

    /** As {@link #moveTo} and then {@link #narrow}, for a condition that does not ask which cells are kept. */
    boolean moveTo(int line, long[] cells, int wanted, Condition first) {
        if (fold > 1) {
            return moveTo(line, cells, wanted) && narrow(first.passing());
        }
        number = line;
        stamp++;
        if (cells[line] == 0) {
            return false;
        }
        WordLoops.best().select(cells[line], wanted, first.passing(), keep, live);
        return (live[0] | live[1] | live[2] | live[3]) != 0;
    }

    /** Keeps only those cells that some words have too, and returns whether any is left. */
    boolean narrow(int[] words) {
        WordLoops.best().intersect(keep, words, keep, live);
        return (live[0] | live[1] | live[2] | live[3]) != 0;
    }

    /** Of the patch. */
    int firstRow() {
        return number * fold;
    }

    /** The first slot of one of the patch's rows in this line. */
    int shiftOf(int row) {
        return (row - firstRow()) * slots.steps();
    }

    int slotsOf(int row) {
        return ofFirstRow << shiftOf(row);
    }

    int slotsOf(int firstRow, int endRow) {
        return (int) ((1L << shiftOf(endRow)) - (1L << shiftOf(firstRow)));
    }
}
