package org.trixel.compute.rows;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import org.trixel.compute.cell.PartnerSteps;
import org.trixel.piece.rows.Slots;

/**
 * The time half of a join, for one {@link Pass}. The partner's steps that the pass needs are brought into up to 32
 * <i>levels</i>. Mostly each driving step has one, and the level is then the step.
 */
final class StepMap {
    static final int NONE = PartnerSteps.NONE;

    /** By level: the partner's step, as {@link PartnerSteps} numbers them, or {@link #NONE}. */
    final int[] numbers = new int[Slots.MAX];

    /** By driving step, likewise: the first that counts. */
    final int[] firsts = new int[Slots.MAX];

    /** By driving step: a bit for each of its levels. */
    final int[] levelsOfStep = new int[Slots.MAX];

    /** A bit for each level in use. */
    final int levels;

    /** A bit for each driving step that has no partner. */
    final int unmatched;

    final boolean isOneToOne;

    /** @param ofStep the partner's steps that count, of which those of the {@code steps} must fit in the levels */
    StepMap(int[][] ofStep, int steps) {
        Arrays.fill(numbers, NONE);
        Arrays.fill(firsts, NONE);
        boolean areSingle = true;
        int without = 0;
        int count = 0;
        for (int left = steps; left != 0; left &= left - 1) {
            int step = Integer.numberOfTrailingZeros(left);
            areSingle &= ofStep[step].length == 1;
            without |= ofStep[step].length == 0 ? 1 << step : 0;
            firsts[step] = ofStep[step].length == 0 ? NONE : ofStep[step][0];
            for (int number : ofStep[step]) {
                int level = Ints.indexOf(numbers, number);
                level = level < 0 ? count++ : level;
                numbers[level] = number;
                levelsOfStep[step] |= 1 << level;
            }
        }
        unmatched = without;
        isOneToOne = areSingle && count == Integer.bitCount(steps);
        levels = isOneToOne ? steps : (int) ((1L << count) - 1);
        if (isOneToOne) {
            System.arraycopy(firsts, 0, numbers, 0, Slots.MAX);
            Arrays.setAll(levelsOfStep, step -> steps & 1 << step);
        }
    }
}
