package org.trixel.formats.write;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.trixel.model.result.ResultDimension;

/**
 * Buffers a row-major stream of values into <i>slabs</i>: n-dimensional boxes of one shape, which are the units in
 * which the NetCDF and Zarr libraries write. The last slab along a dimension may be short.
 */
final class HyperslabWriter {
    private static final int VALUES_IN_MEMORY = 1 << 22;

    /** A Zarr chunk of 1 MiB. A larger one would span several of a job's chunks, and wait in memory for the last. */
    private static final int MAX_SLAB = 1 << 17;

    private final int[] shape;
    private final int[] slabShape;
    private final int[] origin;
    private final double[][] buffers;
    private final Target target;
    private int filled;

    interface Target {
        /** {@code values[entry]} has the length of a whole slab. A short slab fills only its start. */
        void write(int[] origin, int[] extent, double[][] values) throws IOException;
    }

    HyperslabWriter(int[] shape, int entries, Target target) {
        this.shape = shape;
        this.slabShape = slabShape(shape, entries);
        this.origin = new int[shape.length];
        this.buffers = new double[entries][size(slabShape)];
        this.target = target;
    }

    static int[] slabShape(int[] shape, int entries) {
        int[] slab = new int[shape.length];
        int room = Math.min(MAX_SLAB, VALUES_IN_MEMORY / entries);
        for (int dimension = shape.length - 1; dimension >= 0; dimension--) {
            int length = Math.max(1, shape[dimension]);
            slab[dimension] = Math.clamp(room, 1, length);
            room /= length;
        }
        return slab;
    }

    static int size(int[] shape) {
        return Arrays.stream(shape).reduce(1, Math::multiplyExact);
    }

    /** Gives the coordinate values of a dimension to a target, in slabs. */
    static void writeCoordinate(ResultDimension dimension, Target target) throws IOException {
        writeArray(new int[] {dimension.length()}, dimension.values(), target);
    }

    /** Likewise for its bounds, which it must have. */
    static void writeBounds(ResultDimension dimension, Target target) throws IOException {
        writeArray(new int[] {dimension.length(), 2}, dimension.bounds().orElseThrow()::at, target);
    }

    /** Likewise for any array, whose values are numbered in row-major order. */
    static void writeArray(int[] shape, IntToDoubleFunction values, Target target) throws IOException {
        HyperslabWriter slabs = new HyperslabWriter(shape, 1, target);
        for (long first = 0; first < size(shape); first += MAX_SLAB) {
            int end = (int) Math.min(first + MAX_SLAB, size(shape));
            double[] slab =
                    IntStream.range((int) first, end).mapToDouble(values).toArray();
            slabs.append(new double[][] {slab}, 0);
        }
    }

    void append(double[][] values, int from) throws IOException {
        for (int next = from; next < values[0].length; ) {
            int[] extent = new int[shape.length];
            Arrays.setAll(extent, d -> Math.min(slabShape[d], shape[d] - origin[d]));
            int count = Math.min(size(extent) - filled, values[0].length - next);
            for (int entry = 0; entry < buffers.length; entry++) {
                System.arraycopy(values[entry], next, buffers[entry], filled, count);
            }
            next += count;
            filled += count;
            if (filled == size(extent)) {
                target.write(origin.clone(), extent, buffers);
                advance(extent);
            }
        }
    }

    private void advance(int[] extent) {
        filled = 0;
        for (int dimension = shape.length - 1; dimension >= 0; dimension--) {
            origin[dimension] = (origin[dimension] + extent[dimension]) % shape[dimension];
            if (origin[dimension] != 0) {
                return;
            }
        }
    }
}
