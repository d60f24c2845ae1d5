package org.trixel.piece.rows;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.stream.IntStream;

/**
 * How a patch's rows and steps are dealt to the 32 bits of a word. A patch of few steps <i>folds</i> several rows into a
 * <i>line</i>, so that loops through the slots stay long. Row {@code r} of a line is at slots {@code r * steps} on.
 *
 * @param steps how many are stored, from 1 to 32
 * @param visible a bit for each stored step that the reader's snapshot shows. The patch's step {@code n} is the {@code
 *     n}th of these.
 */
public record Slots(int steps, int visible) {
    public static final int MAX = Integer.SIZE;

    /** By the number of steps, the word of the first step in every row. */
    private static final int[] FIRST_STEPS = IntStream.rangeClosed(0, MAX)
            .map(steps -> steps == 0 ? 0 : Integer.divideUnsigned(of(steps).all(), lowest(steps)))
            .toArray();

    public Slots {
        checkArgument(steps >= 1 && steps <= MAX && (visible & ~lowest(steps)) == 0, "Bad steps: %s", steps);
    }

    /** With no step hidden. */
    public static Slots of(int steps) {
        return new Slots(steps, lowest(steps));
    }

    /** The rows in a line: the greatest power of two that fits. */
    public int fold() {
        return MAX >> Integer.numberOfTrailingZeros(lines());
    }

    /** The lines in a patch. Line {@code n} begins with row {@code n * fold()}. */
    public int lines() {
        return Integer.highestOneBit(2 * steps - 1);
    }

    /** The slots in use, from 17 to 32. */
    public int count() {
        return fold() * steps;
    }

    /** The word of all slots in use. */
    public int all() {
        return lowest(count());
    }

    /** Where the patch's visible step is among the stored ones. */
    public int storedStep(int step) {
        return Integer.numberOfTrailingZeros(Integer.expand(1 << step, visible));
    }

    /** The word of a line's row, at every stored step. */
    public int ofRow(int row) {
        return lowest(steps) << row * steps;
    }

    /** The word of some stored steps, given as bits, in every row of a line. */
    public int ofSteps(int stored) {
        return stored * FIRST_STEPS[steps];
    }

    private static int lowest(int count) {
        return (int) ((1L << count) - 1);
    }
}
