package org.trixel.piece.codec.value;

import org.trixel.piece.rows.Sheet;
import org.trixel.piece.rows.Slots;

/** What {@link StripLoops} need to know of a block, and how far they have come in it. */
final class StripCursor {
    /** By the four bits with which a run names its width. */
    final int[] widths = new int[StripHeader.MAX_WIDTHS + 1];

    /** For each slot, a vector whose last lane is the rise of the cell west of the strip. */
    final int[] carries = new int[Sheet.STRIP];

    byte[] bytes = {};
    long[] rows = {};
    int steps;
    int count;
    int shift;
    boolean usesLeft;

    /** A word of the slots to work on. */
    int wanted;

    /** The next run's width, in half bytes, and its errors, in bytes. */
    int nextWidth;

    int nextErrors;

    void setForm(Slots slots, long[] rows, boolean usesLeft, int shift) {
        this.rows = rows;
        this.usesLeft = usesLeft;
        this.shift = shift;
        steps = slots.steps();
        count = slots.count();
    }

    void setWidths(int set) {
        for (int index = 1; index < widths.length; index++, set &= set - 1) {
            widths[index] = Math.min(Integer.SIZE, Integer.numberOfTrailingZeros(set) + 1);
        }
    }

    int takeWidth() {
        return widths[bytes[nextWidth >> 1] >> (nextWidth++ & 1) * 4 & 15];
    }

    /** Returns where so many bytes of errors start. */
    int takeErrors(int length) {
        nextErrors += length;
        return nextErrors - length;
    }

    /** The slot with the row above. For a line's first row, that is the last row of the line before. */
    int above(int slot) {
        return slot - steps + (slot - steps >> 31 & count);
    }

    /** The end of the run that starts at a slot. */
    int runEnd(int starts, int slot) {
        return Math.min(count, slot + 1 + Integer.numberOfTrailingZeros(starts >>> slot >>> 1));
    }

    /** The wanted slots from one up to another. */
    int wantedBetween(int from, int to) {
        return wanted & (int) ((1L << to) - (1L << from));
    }

    /** Where a strip has no code, the next row is predicted from the one before. */
    void passOn(int slots, int[] sheet, int to) {
        for (; slots != 0 && steps < count; slots &= slots - 1) {
            int slot = Integer.numberOfTrailingZeros(slots);
            System.arraycopy(sheet, to + above(slot) * Sheet.LANES, sheet, to + slot * Sheet.LANES, Sheet.LANES);
        }
    }
}
