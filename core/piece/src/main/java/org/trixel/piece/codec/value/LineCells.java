package org.trixel.piece.codec.value;

import java.util.function.IntConsumer;
import org.trixel.piece.rows.Slots;

/** Which cells of a block have a value at each slot of a line, from the patch's shape and the missing cells. */
final class LineCells {
    private final LineBitmaps missing = new LineBitmaps();
    private final long[] scratch = new long[Slots.MAX];
    private final int[] words = new int[Long.SIZE];
    private Slots slots = Slots.of(1);
    private long[] cells = {};
    private int wanted;

    /** @param steps a bit for each that is wanted */
    void clear(Slots slots, long[] cells, int steps) {
        this.slots = slots;
        this.cells = cells;
        wanted = slots.ofSteps(steps);
        missing.clear();
    }

    void putMissing(int step, long[] bitmap) {
        missing.put(step, slots.steps(), bitmap);
    }

    boolean mayHaveMissing() {
        return missing.steps() != 0;
    }

    /** Gives the numbers of a step's missing cells. */
    void forEachMissing(int step, IntConsumer action) {
        for (int row = 0, first = 0; row < cells.length && (missing.steps() >>> step & 1) != 0; row++) {
            long some = Long.compress(missing.rows()[row * slots.steps() + step], cells[row]);
            for (; some != 0; some &= some - 1) {
                action.accept(first + Long.numberOfTrailingZeros(some));
            }
            first += Long.bitCount(cells[row]);
        }
    }

    /** As {@link org.trixel.piece.rows.RowSource#findValid}. */
    void findValid(int line, LineLoops loops, int[] valid, int column) {
        loops.spread(cells, line * slots.fold(), slots.fold(), slots.steps(), wanted, valid, column);
        if (mayHaveMissing() && loops.hasAny(missing.rows(), line * slots.count())) {
            loops.transpose(missing.rows(), line * slots.count(), scratch, words, 0);
            loops.remove(words, slots.ofSteps(missing.steps()), valid, column);
        }
    }

    int bytesHeld() {
        return missing.bytesHeld();
    }
}
