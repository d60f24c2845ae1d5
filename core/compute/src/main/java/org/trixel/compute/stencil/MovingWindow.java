package org.trixel.compute.stencil;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.exact.ExactSums;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.GridPatch;

/**
 * What a {@link StencilReducer} keeps of a join's value from one driving step to the next, so that it need reduce only the partner's
 * steps that enter or leave the window. That is the exact sums and the counts of all its steps, or the extremes of each. Not thread-safe.
 */
final class MovingWindow {
    /** By place, minus the number of missing partners. */
    final double[] counts = new double[GridPatch.MAX_CELLS];

    /** The sums are plain doubles until the bounds no longer show that none rounds. */
    private final double[] plainSums = new double[GridPatch.MAX_CELLS];

    private final ExactSums exactSums = new ExactSums(GridPatch.MAX_CELLS);
    private boolean isPlain;
    private double largest;
    private double quantum;
    private int mostSteps;

    private final Map<Integer, double[]> extremes = new HashMap<>();
    private final Deque<double[]> spares = new ArrayDeque<>();
    private BitSet steps = new BitSet();
    private @Nullable Stencil stencil;
    private int layer;

    /** The steps that are new in a window, and those that must be taken out of its totals. */
    record Move(BitSet entering, BitSet leaving) {}

    MovingWindow() {
        MemoryAccount.current().add(MemoryUse.FORMULAS, 4L * Double.BYTES * GridPatch.MAX_CELLS);
    }

    /** To be called before the partners change, since their steps are then numbered anew. */
    void forget() {
        stencil = null;
    }

    /** It starts afresh where that is less work. The caller must bring the totals up to date, by the leaving steps first. */
    Move moveTo(Stencil nextStencil, int nextLayer, int[] nextSteps) {
        BitSet next = new BitSet();
        for (int step : nextSteps) {
            next.set(step);
        }
        BitSet leaving = steps;
        int before = leaving.cardinality();
        BitSet entering = (BitSet) next.clone();
        entering.andNot(leaving);
        leaving.andNot(next);
        if (nextStencil != stencil || nextLayer != layer || 2 * leaving.cardinality() > before) {
            exactSums.clearBelow(isPlain ? 0 : GridPatch.MAX_CELLS);
            Arrays.fill(plainSums, 0);
            isPlain = true;
            largest = 0;
            quantum = Double.POSITIVE_INFINITY;
            mostSteps = 0;
            Arrays.fill(counts, 0);
            spares.addAll(extremes.values());
            extremes.clear();
            entering.or(next);
            leaving.clear();
        }
        stencil = nextStencil;
        layer = nextLayer;
        steps = next;
        mostSteps = Math.max(mostSteps, nextSteps.length);
        return new Move(entering, leaving);
    }

    /**
     * Adds a step's terms in some rows, or takes them out if the sign is -1.
     *
     * @param size no term is larger
     * @param divisor a power of two that divides every term
     */
    void add(double[] terms, int rows, double sign, double size, double divisor) {
        largest = Math.max(largest, size);
        quantum = Math.min(quantum, divisor);
        if (isPlain && largest * mostSteps <= quantum * StencilSums.MAX_QUANTA) {
            PlacedValues.forEachStretch(
                    rows, (from, to) -> StencilSums.addTimes(terms, sign, plainSums, from, to, plainSums));
        } else {
            PlacedValues.forEachStretch(rows, (from, to) -> exactSums().addRange(from, to, terms, sign));
        }
    }

    ExactSums exactSums() {
        if (isPlain) {
            exactSums.addRange(0, GridPatch.MAX_CELLS, plainSums, 1);
            isPlain = false;
        }
        return exactSums;
    }

    void roundSums(int from, int to, double[] out) {
        if (isPlain) {
            System.arraycopy(plainSums, from, out, from, to - from);
        } else {
            exactSums.roundRange(from, to, out);
        }
    }

    /** By place. The caller fills it if the step has just entered. */
    double[] extremesAt(int step) {
        return extremes.computeIfAbsent(step, _ -> spares.isEmpty() ? newExtremes() : spares.pop());
    }

    void dropExtremesAt(int step) {
        spares.push(requireNonNull(extremes.remove(step)));
    }

    private static double[] newExtremes() {
        MemoryAccount.current().add(MemoryUse.FORMULAS, Double.BYTES * GridPatch.MAX_CELLS);
        return new double[GridPatch.MAX_CELLS];
    }
}
