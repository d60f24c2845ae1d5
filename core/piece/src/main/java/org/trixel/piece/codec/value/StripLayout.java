package org.trixel.piece.codec.value;

import static org.trixel.piece.codec.value.LineLoops.STRIPS;

import java.util.Arrays;
import java.util.List;
import org.trixel.piece.codec.bitmap.BitStreams;
import org.trixel.piece.rows.Coding;
import org.trixel.piece.rows.Sheet;
import org.trixel.piece.rows.Slots;

/**
 * What the writer and the reader of a block of strips must agree on without its being stored: the cells that have a code
 * at each slot, where a strip's <i>runs</i> of slots start, and what the first row is predicted from.
 */
final class StripLayout {
    private final LineBitmaps coded = new LineBitmaps();
    private final long[] bitmap = new long[BitStreams.WORDS];
    private final long[] changes = new long[Slots.MAX];
    private Slots slots = Slots.of(1);

    // Whether all steps have the same cells, and all rows of a line at the first.
    private boolean isSteady;
    private boolean hasLikeRows;

    void clear(Slots slots) {
        this.slots = slots;
    }

    /**
     * Takes the steps in order. One that is in no coding has no codes.
     *
     * @param isNew false only if the missing cells are those of the step before
     */
    void put(int step, long[] cells, long[] missing, boolean isNew, int codedSteps) {
        boolean hasCodes = (codedSteps >>> step & 1) != 0;
        if (step == 0 || isNew || hasCodes != ((codedSteps >>> step - 1 & 1) != 0)) {
            long differing = 0;
            for (int row = 0; row < BitStreams.WORDS; row++) {
                long some = hasCodes ? cells[row] & ~missing[row] : 0;
                differing |= some ^ bitmap[row];
                bitmap[row] = some;
            }
            isSteady = step == 0 || isSteady && differing == 0;
        }
        if (step == 0) {
            coded.putAll(slots.steps(), bitmap);
            hasLikeRows = slots.fold() == 1 || Arrays.equals(bitmap, 1, bitmap.length, bitmap, 0, bitmap.length - 1);
        } else if (!isSteady) {
            coded.put(step, slots.steps(), bitmap);
        }
    }

    /** The cells with a code, laid out as {@link LineBitmaps} has them. */
    long[] rows() {
        return coded.rows();
    }

    /** Writes a word for each strip of the slots whose cells are not those of the slot before. */
    void findChanges(int line, LineLoops loops, int[] starts, int first) {
        boolean isUniform = isSteady && hasLikeRows;
        Arrays.fill(starts, first, first + STRIPS, isUniform ? 0 : -1);
        if (!isUniform) {
            long[] rows = rows();
            for (int slot = 1, at = line * slots.count(); slot < Slots.MAX; slot++) {
                changes[slot] = rows[at + slot] ^ rows[at + slot - 1];
            }
            loops.narrow(changes, 0, 0, starts, first);
        }
    }

    /** The slots that start a run. A line's second row does, since the block's first has larger errors than the rest. */
    int runStarts(int changes, int pace) {
        return (changes | StripHeader.RUN_STARTS[pace] | 1 << slots.steps()) & slots.all();
    }

    /** Fills four strips with what lies above the first row: the middle of each coding's codes. */
    void fillAbove(List<Coding> codings, int shift, int[] sheet, int to) {
        for (Coding coding : codings) {
            int middle = coding.least() + (coding.greatest() - coding.least() >>> 1 >>> shift << shift);
            for (int left = coding.slots() & slots.ofRow(slots.fold() - 1); left != 0; left &= left - 1) {
                int at = to + Integer.numberOfTrailingZeros(left) * Sheet.LANES;
                Arrays.fill(sheet, at, at + Sheet.LANES, middle);
            }
        }
        for (int strip = 1; strip < STRIPS; strip++) {
            System.arraycopy(sheet, to, sheet, to + strip * Sheet.STRIP, Sheet.STRIP);
        }
    }

    int bytesHeld() {
        return coded.bytesHeld();
    }
}
