package org.trixel.compute.eval;

import org.trixel.job.expression.BinaryOperator;
import org.trixel.piece.simd.VectorKernels;

/**
 * The {@link ArrayOperators} that can turn a missing value into a number. No arithmetic does that, so the JIT cannot vectorise
 * them by itself. This class is the scalar fallback, and {@link VectorLogicLoops} overrides it with the Vector API. Those loops
 * run on to the end of a vector, so every array must be a whole register.
 */
class LogicLoops {
    private static final long INFINITY_BITS = Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);
    private static final long NAN_BITS = Double.doubleToRawLongBits(Double.NaN);
    private static final long ONE_BITS = Double.doubleToRawLongBits(1);

    /** Kept apart, since a class whose initialiser makes an instance of its own subclass can deadlock. */
    private static final class Holder {
        static final VectorKernels<LogicLoops> KERNELS =
                new VectorKernels<>(new LogicLoops(), () -> new VectorLogicLoops(), LogicLoops::warmUp);
    }

    static LogicLoops best() {
        return Holder.KERNELS.best();
    }

    void missing(double[] x, double[] out, int count) {
        for (int i = 0; i < count; i++) out[i] = Double.longBitsToDouble(ONE_BITS & onesIfMissing(x[i]));
    }

    void and(double[] x, double[] y, double[] out, int count) {
        for (int i = 0; i < count; i++) out[i] = Math.abs(Math.signum(x[i]) * Math.signum(y[i]));
        settleMissing(BinaryOperator.AND, x, y, out, count);
    }

    void or(double[] x, double[] y, double[] out, int count) {
        for (int i = 0; i < count; i++) out[i] = Math.signum(Math.abs(x[i]) + Math.abs(y[i]));
        settleMissing(BinaryOperator.OR, x, y, out, count);
    }

    /** One side may decide although the other is missing. */
    private static void settleMissing(BinaryOperator operator, double[] x, double[] y, double[] out, int count) {
        for (int i = 0; i < count; i++) {
            if (Double.isNaN(out[i])) {
                out[i] = operator.apply(x[i], y[i]);
            }
        }
    }

    void choose(double[] condition, double[] then, double[] otherwise, double[] out, int count) {
        for (int i = 0; i < count; i++) {
            long size = Double.doubleToRawLongBits(condition[i]) & Long.MAX_VALUE;
            long ifTrue = -size >> 63;
            long chosen = (Double.doubleToRawLongBits(then[i]) & ifTrue)
                    | (Double.doubleToRawLongBits(otherwise[i]) & ~ifTrue);
            out[i] = Double.longBitsToDouble(chosen | (NAN_BITS & onesIfMissing(condition[i])));
        }
    }

    private static long onesIfMissing(double value) {
        return (INFINITY_BITS - (Double.doubleToRawLongBits(value) & Long.MAX_VALUE)) >> 63;
    }

    private static Runnable warmUp(LogicLoops loops) {
        double[] in = new double[256];
        double[] out = new double[in.length];
        return () -> {
            loops.missing(in, out, in.length);
            loops.and(in, in, out, in.length);
            loops.or(in, in, out, in.length);
            loops.choose(in, in, in, out, in.length);
        };
    }
}
