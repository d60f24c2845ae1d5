package org.trixel.piece.codec.value;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.Corruption;
import org.trixel.piece.codec.bitmap.BitStreams;
import org.trixel.piece.codec.bitmap.CellMask;

/**
 * Predictive coding of a frame's offsets, for smooth fields. Each is predicted from its neighbours as left + above -
 * diagonal (the Lorenzo predictor), or from the left alone, and only the errors are stored, with a width for each
 * {@link #GROUP} of them. This is the parsed header of such a frame, which is used again for the next; the bytes are in
 * {@code docs/reference/storage-format.md}.
 *
 * <p>A cell's <i>rise</i> is its number less the one above it. Its error is its rise less that of the cell before it, or
 * for a row's first cell, less that of the first in the row above. A column without a cell rises as the nearest cell to
 * its west does, or else as the row's first, so a ragged edge costs little.
 */
final class Differences {
    static final int GROUP = 16;
    static final int MAX_GROUPS = CellMask.MAX_CELLS / GROUP;

    /** The nibble of a group whose errors are all zero. Any other is how much narrower it is than the widest. */
    static final int NO_ERRORS = 15;

    static final int USES_ROW_ABOVE = 1;
    static final int IS_STEPPED = 2;

    /** Loops may load this far beyond the last error. */
    static final int SPARE_BYTES = 128;

    /** By the widest group's width and a nibble. */
    private static final byte[] WIDTHS = new byte[(Integer.SIZE + 1) * GROUP];

    static {
        for (int widest = 0; widest <= Integer.SIZE; widest++) {
            for (int nibble = 0; nibble < NO_ERRORS; nibble++) {
                int width = Math.max(0, widest - nibble);
                WIDTHS[widest * GROUP + nibble] = (byte) (width > CodeUnpacker.MAX_NARROW_WIDTH ? Integer.SIZE : width);
            }
        }
    }

    byte[] bytes = {};
    boolean usesRowAbove;

    @Nullable
    Quantiser quantiser;

    private int first;
    int groups;
    int errorsStart;
    int errorsEnd;
    private int widest;
    private int nibblesStart;

    /** Scratch: for each row that has a cell, its rises less their running sums. */
    final int[] rowConstants = new int[BitStreams.WORDS];

    /** Scratch: the running sums, by rank. */
    final int[] sums;

    /** Scratch: each column's number in the row above. */
    final int[] above = new int[Long.SIZE];

    /** @param scratch as long as {@link #scratchFor} says */
    Differences(int[] scratch) {
        sums = scratch;
    }

    static int scratchFor(int cells) {
        return cells + GROUP;
    }

    /** An error of 26 to 31 bits might not lie within four bytes, so it is stored in 32. */
    static int widthOf(int widest, int nibble) {
        return WIDTHS[widest * GROUP + nibble];
    }

    /** @param in holds just the differences, in an array with {@link #SPARE_BYTES} after them */
    void read(ByteReader in, int count) {
        int flags = in.readBetween(0, USES_ROW_ABOVE | IS_STEPPED);
        usesRowAbove = (flags & USES_ROW_ABOVE) != 0;
        quantiser = (flags & IS_STEPPED) == 0 ? null : Quantiser.read(in);
        widest = in.readBetween(0, Integer.SIZE);
        Corruption.check(count > 0, "a frame has differences, but no values");
        first = (int) in.readSigned();
        groups = Math.ceilDiv(count, GROUP);
        bytes = in.array();
        nibblesStart = in.skip(Math.ceilDiv(groups, 2));
        errorsStart = in.skip(0);
        errorsEnd = errorsStart + in.remaining();
    }

    int width(int group) {
        return widthOf(widest, bytes[nibblesStart + (group >> 1)] >> (group << 2 & 4) & 0xF);
    }

    /** Checks that the errors end where the frame does, given where they would end if the last group were whole. */
    void checkEnd(int endOfGroups, int count) {
        int unused = width(groups - 1) * (groups * GROUP - count) / Byte.SIZE;
        Corruption.check(endOfGroups - unused == errorsEnd, "differences have another length than their widths");
    }

    /** Call it once the {@link #sums} are there. */
    void findRowConstants(long[] cells) {
        Arrays.fill(rowConstants, first);
        int firstRise = 0;
        for (int row = 0, rank = 0; usesRowAbove && row < BitStreams.WORDS; rank += Long.bitCount(cells[row++])) {
            if (cells[row] != 0 && rank > 0) {
                rowConstants[row] = firstRise - sums[rank - 1];
                firstRise = rowConstants[row] + sums[rank];
            }
        }
    }
}
