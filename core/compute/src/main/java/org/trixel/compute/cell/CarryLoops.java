package org.trixel.compute.cell;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.trixel.piece.GridPatch;
import org.trixel.piece.simd.VectorKernels;

/**
 * The loop that carries a partner's row bitmaps to the driver's grid. This class is the scalar fallback, and
 * {@link VectorCarryLoops} overrides it with SIMD code.
 */
class CarryLoops {
    @SuppressWarnings("ClassInitializationDeadlock") // The lambda runs only after this class is initialised.
    static final VectorKernels<CarryLoops> KERNELS =
            new VectorKernels<>(new CarryLoops(), () -> new VectorCarryLoops(), CarryLoops::warmUpTask);

    /** See {@link CellLink#carry}. */
    void carry(CellLink link, long[] partners, int[] steps, int from, int to, long[] asked, long[] bitmaps) {
        link.carry(partners, steps, from, to, asked, bitmaps);
    }

    private static Runnable warmUpTask(CarryLoops loops) {
        int[] columns = IntStream.range(0, GridPatch.COLUMNS).map(i -> i / 2).toArray();
        long[] rows = LongStream.range(0, GridPatch.ROWS)
                .map(i -> Math.max(i / 3, i - 12))
                .toArray();
        CellLink link = new CellLink(
                ColumnSegment.of(0, columns, 0, GridPatch.COLUMNS),
                new PartnerRows(new int[GridPatch.ROWS], rows, new int[GridPatch.ROWS]),
                0,
                1,
                GridPatch.ROWS - 1);
        int[] steps = new int[4];
        long[] bitmaps = new long[steps.length * GridPatch.ROWS];
        return () -> loops.carry(link, bitmaps, steps, 0, steps.length, bitmaps, bitmaps);
    }
}
