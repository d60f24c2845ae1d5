package org.trixel.piece.cut;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.trixel.piece.codec.value.FrameEncoder;

/**
 * Estimates the memory that a {@link SourceBand} will take once it is encoded, while its {@link PatchSelection}s are
 * being made, and stops that work if the estimate passes the {@link CutterLimits}. The caller then tries each half of
 * the band. The number of cells is no bound: a wide halo copies them many times, and scattered points make a patch
 * each. Thread-safe.
 */
final class BandAllowance {
    /** A patch's objects, and those of each of its layers, beyond their values. */
    private static final int PATCH_BYTES = 256;

    private static final int LAYER_BYTES = 96;

    private static final class Exceeded extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final int layers;
    private final AtomicLong left;

    private BandAllowance(long bytes, int layers) {
        this.layers = layers;
        this.left = new AtomicLong(bytes);
    }

    /** Makes a band's selections. Empty if they would take too much, so that the band must be cut in halves. */
    static <T> Optional<T> within(CutBudget budget, Function<UnaryOperator<PatchSelection>, T> selector) {
        BandAllowance allowance = new BandAllowance(budget.cutterLimits().bandBytes(), budget.layers());
        try {
            return Optional.of(budget.cutterLimits().compute(() -> selector.apply(allowance::charge)));
        } catch (Exceeded _) {
            return Optional.empty();
        }
    }

    /** Divides selections into runs that each fit. */
    static List<List<PatchSelection>> runsOf(CutBudget budget, List<PatchSelection> selections) {
        long largest = selections.stream()
                .mapToLong(each -> bytesOf(each, budget.layers()))
                .max()
                .orElse(1);
        if (largest > budget.cutterLimits().bandBytes()) {
            throw CutBudget.cellsTooLarge();
        }
        return Lists.partition(
                selections, Ints.saturatedCast(budget.cutterLimits().bandBytes() / largest));
    }

    private PatchSelection charge(PatchSelection selection) {
        if (left.addAndGet(-bytesOf(selection, layers)) < 0) {
            throw new Exceeded();
        }
        return selection;
    }

    private static long bytesOf(PatchSelection selection, int layers) {
        long layerBytes = LAYER_BYTES + (long) (selection.shape().cellCount() * FrameEncoder.MAX_BYTES_PER_CELL);
        return PATCH_BYTES + selection.heapBytes() + layers * layerBytes;
    }
}
