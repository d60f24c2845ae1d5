package org.trixel.compute.stencil;

import org.trixel.piece.GridPatch;
import org.trixel.piece.simd.VectorKernels;

/**
 * The loops that slide a window along rows or columns. This class is the scalar fallback, and {@link VectorStencilLoops} overrides it
 * with the Vector API.
 */
class StencilLoops {
    /** Kept apart, since a class whose initialiser makes an instance of its own subclass can deadlock. */
    private static final class Holder {
        static final VectorKernels<StencilLoops> KERNELS =
                new VectorKernels<>(new StencilLoops(), () -> new VectorStencilLoops(), StencilLoops::warmUp);
    }

    static StencilLoops best() {
        return Holder.KERNELS.best();
    }

    /**
     * Writes rows of 64 sums, from index {@code at} on. Each has so many terms, a stride apart, of which the first is at its row's start
     * plus its column.
     */
    void slideSum(double[] in, int[] starts, int rows, int terms, int stride, double[] out, int at) {
        for (int row = 0; row < rows; row++, at += GridPatch.COLUMNS) {
            System.arraycopy(in, starts[row], out, at, GridPatch.COLUMNS);
            for (int term = 1, from = starts[row] + stride; term < terms; term++, from += stride) {
                for (int column = 0; column < GridPatch.COLUMNS; column++) {
                    out[at + column] += in[from + column];
                }
            }
        }
    }

    /** As {@link #slideSum}, for the greatest of the terms, or the first of equal ones. None may be NaN. */
    void slideGreatest(double[] in, int[] starts, int rows, int terms, int stride, double[] out, int at) {
        for (int row = 0; row < rows; row++, at += GridPatch.COLUMNS) {
            System.arraycopy(in, starts[row], out, at, GridPatch.COLUMNS);
            for (int term = 1, from = starts[row] + stride; term < terms; term++, from += stride) {
                for (int column = 0; column < GridPatch.COLUMNS; column++) {
                    out[at + column] = in[from + column] > out[at + column] ? in[from + column] : out[at + column];
                }
            }
        }
    }

    private static Runnable warmUp(StencilLoops loops) {
        double[] in = new double[GridPatch.MAX_CELLS];
        double[] out = new double[GridPatch.MAX_CELLS];
        int[] starts = new int[GridPatch.ROWS];
        return () -> {
            for (int terms = 1; terms <= 5; terms += 2) {
                loops.slideSum(in, starts, 3, terms, 1, out, 0);
                loops.slideGreatest(in, starts, 3, terms, 1, out, 0);
            }
        };
    }
}
