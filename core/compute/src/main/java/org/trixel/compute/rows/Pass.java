package org.trixel.compute.rows;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.trixel.job.expression.Expression;
import org.trixel.piece.rows.Slots;

/**
 * Those steps of a patch, at one visit, that one walk down its lines serves: they all read the same layers. Patches
 * with the same times share their passes, which a {@link Schedule} makes. Steps are numbered as they are stored.
 */
final class Pass {
    final Slots slots;

    /** By selection. */
    final int[] layers;

    /** By join. */
    final List<StepMap> partnerSteps = new ArrayList<>();

    /** A bit for each step, and a word of their slots. */
    int steps;

    int wanted;

    /** How many <i>classes</i> of steps there are. Those of one class have the same period and category. */
    int classes;

    /** By class. */
    final int[] slotsOfClass = new int[Slots.MAX];

    final int[] periods = new int[Slots.MAX];
    final int[] categories = new int[Slots.MAX];

    /** The values by slot of formulas that are the same for all cells of a step. */
    final IdentityHashMap<Expression, double[]> uniforms = new IdentityHashMap<>(0);

    Pass(Slots slots, int[] layers) {
        this.slots = slots;
        this.layers = layers;
    }

    void add(int step, int period, int category) {
        int number = 0;
        while (number < classes && (periods[number] != period || categories[number] != category)) {
            number++;
        }
        classes = Math.max(classes, number + 1);
        periods[number] = period;
        categories[number] = category;
        slotsOfClass[number] |= slots.ofSteps(1 << step);
        steps |= 1 << step;
        wanted = slots.ofSteps(steps);
    }

    /** Negative if a selection finds none. */
    int layerOf(Expression.Value value) {
        return value.isSelectedPerVisit() ? layers[value.selection()] : value.layer();
    }
}
