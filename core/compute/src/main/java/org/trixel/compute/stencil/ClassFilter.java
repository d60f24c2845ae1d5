package org.trixel.compute.stencil;

import java.util.Optional;
import java.util.function.DoubleBinaryOperator;
import org.trixel.compute.cell.PartnerGrid;
import org.trixel.compute.eval.LayerCondition;
import org.trixel.job.join.Match;
import org.trixel.piece.GridPatch;

/**
 * A fast path for a condition on the sum, mean or count of a mask within a {@code radius}. It sums the classes of 64 cells' partners in one vector of
 * bytes, and compares those with the {@link PassingSums}, so it never forms the join's value. It declines all else, which a
 * {@link StencilReducer} then takes. Not thread-safe.
 */
public final class ClassFilter {
    private static final int FIRST_DIGITS = 2;
    private static final int MAX_DIGITS = 3;

    private final LayerCondition test;
    private final DoubleBinaryOperator value;
    private ClassCanvas canvas;
    /** Empty once the condition or the partner's values have proved unsuitable. */
    private Optional<PassingSums> passing;

    public static Optional<ClassFilter> of(LayerCondition test, Match match) {
        if (!(match instanceof Match.Radius radius)) {
            return Optional.empty();
        }
        return switch (radius.reduce()) {
            case COUNT -> Optional.of(new ClassFilter(test, (_, count) -> count));
            case SUM -> Optional.of(new ClassFilter(test, (sum, count) -> count == 0 ? Double.NaN : sum));
            case MEAN -> Optional.of(new ClassFilter(test, (sum, count) -> sum / count));
            case MIN, MAX -> Optional.empty();
        };
    }

    private ClassFilter(LayerCondition test, DoubleBinaryOperator value) {
        this.test = test;
        this.value = value;
        canvas = new ClassCanvas(test.value(), FIRST_DIGITS);
        passing = PassingSums.of(test, value, canvas.maxClass());
    }

    /**
     * Writes a row bitmap for each of a range of driving steps: those of the cells asked about that pass. Returns false if it declines.
     *
     * @param steps for each driving step, the only one of the partner's that is eligible, or none
     */
    public boolean findPassing(
            Stencil stencil, PartnerGrid partner, int[] steps, int from, int to, long[] asked, long[] bitmaps) {
        StencilLoops loops = StencilLoops.best();
        if (passing.isEmpty()
                || !(stencil instanceof RunStencil runs)
                || runs.mostPartners() >= loops.byteLanes()
                || stencil.layout().size() > ClassCanvas.MAX_SIZE) {
            return false;
        }
        Optional<ByteRuns> bytes = runs.inBytes(loops.byteLanes());
        if (bytes.isEmpty()
                || !tryToLoad(stencil, partner, steps, from, to)
                || runs.mostPartners() * canvas.maxClass() > PassingSums.MAX_SUM) {
            return false;
        }
        for (int step = from; step < to; step++) {
            canvas.addUp(step);
            loops.findPassing(
                    canvas.prefixSums,
                    canvas.prefixCounts,
                    bytes.get(),
                    passing.orElseThrow(),
                    asked,
                    bitmaps,
                    step * GridPatch.ROWS);
        }
        return true;
    }

    private boolean tryToLoad(Stencil stencil, PartnerGrid partner, int[] steps, int from, int to) {
        while (passing.isPresent() && !canvas.tryToLoad(stencil, partner, steps, from, to)) {
            if (canvas.digits() == MAX_DIGITS) {
                passing = Optional.empty();
            } else {
                canvas = new ClassCanvas(test.value(), canvas.digits() + 1);
                passing = PassingSums.of(test, value, canvas.maxClass());
            }
        }
        return passing.isPresent();
    }
}
