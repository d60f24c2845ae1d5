package org.trixel.piece.codec.value;

import org.trixel.piece.codec.bitmap.CellMask;
import org.trixel.piece.rows.Slots;

/**
 * Where each slot's codes lie, and how they are packed, in the arrays that {@link LineLoops} read. A code is {@code base +
 * (offset << shift)} in 32 bits, and a cell without one gets {@code zero}.
 */
final class SlotCodes {
    private static final int ROWS = CellMask.MAX_CELLS / Long.SIZE;

    final byte[][] bytes = new byte[Slots.MAX][];
    final int[] widths = new int[Slots.MAX];
    final int[] shifts = new int[Slots.MAX];
    final int[] bases = new int[Slots.MAX];
    final int[] zeros = new int[Slots.MAX];

    /** The bit at which the first offset lies. */
    final int[] starts = new int[Slots.MAX];

    /** The cells with a code, at {@code row * steps + step}. So a line's are in the order of its slots. */
    final long[] cells;

    /** Likewise, how many codes the step has before that row. */
    final int[] ranks;

    SlotCodes() {
        cells = new long[(ROWS + 1) * Slots.MAX];
        ranks = new int[cells.length];
    }

    /** For other codes of the same cells. */
    SlotCodes(SlotCodes like) {
        cells = like.cells;
        ranks = like.ranks;
    }

    void putCells(int step, int steps, long[] bitmap) {
        for (int row = 0, rank = 0; row < ROWS; row++) {
            cells[row * steps + step] = bitmap[row];
            ranks[row * steps + step] = rank;
            rank += Long.bitCount(bitmap[row]);
        }
    }

    void putCodes(int step, Slots slots, PackedCodes codes, int base, int shift, int zero) {
        for (int slot = step, count = slots.count(); slot < count; slot += slots.steps()) {
            bytes[slot] = codes.bytes();
            starts[slot] = codes.start() * Byte.SIZE;
            widths[slot] = codes.width();
            shifts[slot] = shift;
            bases[slot] = base;
            zeros[slot] = zero;
        }
    }
}
