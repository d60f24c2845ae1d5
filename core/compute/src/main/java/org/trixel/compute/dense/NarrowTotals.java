package org.trixel.compute.dense;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import org.trixel.compute.scan.GroupRouter;
import org.trixel.compute.state.GroupState;
import org.trixel.compute.state.Moments;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Layer;
import org.trixel.piece.codec.bitmap.BitStreams;

/**
 * A fast path for the {@link Moments} of a stored float32 layer whose values lie close together, as temperatures and
 * pressures do: it sums them exactly, as 32-bit fixed-point integers. {@code DenseCollector} offers it each dense step.
 * It takes a step only if the step's bounds show that all values lie in one {@link MantissaRange}, and then their
 * mantissas stand for them.
 *
 * <p>Totals are first kept by rank, for up to 16 steps that have the same non-zero cells, and then move to
 * {@link NarrowBins}. The mapped floats are added as raw bits: the low 27 bits of a
 * total are then the sum of the mantissas, and the top five tell how many there were.
 */
public final class NarrowTotals {
    private static final Set<Moments.Part> SUPPORTED_PARTS =
            EnumSet.of(Moments.Part.SUM, Moments.Part.SQUARES, Moments.Part.MIN, Moments.Part.MAX);

    private static final int MAX_STEPS = 16;

    private final Moments state;
    private final NarrowBins bins;
    private final NarrowStep step = new NarrowStep();
    private final long[] cells = new long[GridPatch.ROWS];
    private final double[] bounds = new double[2];
    /** As {@link NarrowBins} numbers its parts. */
    private final int[][] totals;

    private MantissaRange mantissaRange = MantissaRange.NONE;
    private int steps;
    private int maxSteps;

    public NarrowTotals(Moments state, GroupRouter router, RowBands bands) {
        this.state = state;
        bins = new NarrowBins(state, router, bands);
        totals = NarrowBins.partsFor(state, RankLoops.LENGTH);
    }

    /** Whether these totals compute all that a state needs. */
    public static boolean supports(GroupState state) {
        return state instanceof Moments moments && moments.needsOnly(SUPPORTED_PARTS);
    }

    /** Takes some of a step's non-zero cells, or returns false. */
    public boolean add(Layer layer, int at, long[] kept) {
        double divisor = layer.floatQuantum(at);
        layer.bound(at, bounds);
        if (!mantissaRange.holds(bounds[0], bounds[1], divisor) && !move(divisor)) {
            return false;
        }
        long[] nonZero = layer.nonZero(at);
        if (steps == maxSteps || !Arrays.equals(nonZero, cells)) {
            fold();
            System.arraycopy(nonZero, 0, cells, 0, cells.length);
            step.count = BitStreams.count(cells);
        }
        if (steps++ == 0) {
            maxSteps = Math.min(MAX_STEPS, bins.maxSteps());
        }
        if (step.count == GridPatch.MAX_CELLS) {
            System.arraycopy(kept, 0, step.kept, 0, kept.length);
        } else {
            BitStreams.extract(kept, cells, step.kept);
        }
        layer.floats(at, step.numbers, 0);
        addTerms();
        return true;
    }

    private void addTerms() {
        RankLoops.best().addTerms(step, totals[NarrowBins.SUM]);
        if (state.needsSquares()) {
            step.addSquares(totals[NarrowBins.HIGHS], totals[NarrowBins.MIXED], totals[NarrowBins.LOWS]);
        }
        if (state.needsExtremes()) {
            step.addExtremes(totals[NarrowBins.GREATEST], totals[NarrowBins.COMPLEMENT]);
        }
    }

    private boolean move(double divisor) {
        Optional<MantissaRange> moved = MantissaRange.around(bounds[0], bounds[1], divisor);
        if (moved.isPresent()) {
            drain();
            mantissaRange = moved.get();
            step.scale = mantissaRange.scale();
            step.addend = mantissaRange.addend();
        }
        return moved.isPresent();
    }

    private void fold() {
        if (steps > 0) {
            bins.add(mantissaRange, totals, cells, steps);
            for (int[] part : totals) {
                Arrays.fill(part, 0, Math.min(part.length, step.count), 0);
            }
            steps = 0;
        }
    }

    /** To be called before the bands or the router's groups change. */
    public void drain() {
        fold();
        bins.drain(mantissaRange);
    }
}
