package org.trixel.compute.dense;

import java.util.Arrays;
import org.trixel.model.cells.Packing;
import org.trixel.piece.GridPatch;
import org.trixel.piece.simd.VectorKernels;

/**
 * A JIT warm-up: runs the loops over {@link CellStrips} on dummy data until they are compiled. Scans do not use strips
 * before then, since interpreted vector code is far slower than visiting single cells.
 */
final class StripWarmUp implements Runnable {
    static final VectorKernels<Boolean> IS_DONE = new VectorKernels<>(false, () -> true, _ -> new StripWarmUp());

    private final CellStrips strips = new CellStrips();
    private final PlacedFloats floats = new PlacedFloats();
    private final StretchedFloats stretched = new StretchedFloats();
    private final int[] columns = new int[GridPatch.COLUMNS];
    private final StripSums loops = new StripSums(strips, new RowBands());
    private final SplitBins bins = SplitBins.of(true);
    private final double[] values = new double[GridPatch.MAX_CELLS];

    private StripWarmUp() {
        Arrays.fill(floats.cells, 0, 6, -2);
        Arrays.fill(stretched.missing, 0, 3, -2);
        stretched.takers = 0x3F;
    }

    @Override
    public void run() {
        strips.list(floats.cells);
        StripLoads.markMissing(strips, stretched.missing, values);
        StripLoads.copy(strips, bins.low(), values);
        StripLoads.spread(strips, bins.low(), values);
        StripLoads.widen(strips, floats.numbers, floats.rowStarts, floats.cells, Packing.NONE, values);
        StripLoads.stretch(stretched, columns, 1L << 40);
        StripLoads.stretch(stretched, columns, -1);
        loops.add(values, 1, 2, bins, bins.high());
        loops.count(values, bins.high());
        loops.addSquares(values, 2, bins);
        loops.addSquareErrors(values, 2, bins);
        loops.addExtremes(values, bins.low(), bins.high());
    }
}
