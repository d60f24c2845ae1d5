package org.trixel.formats.read.array;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * An n-dimensional view of numbers in a byte array, given by an offset and a stride for each dimension, as in numpy.
 * Copying from one view to another can slice, transpose, flip (a negative stride) and broadcast (a stride of 0).
 *
 * @param strides in bytes, as is {@code offset}
 */
public record StridedView(byte[] bytes, int offset, int[] strides) {
    private static final VarHandle SHORTS = view(short[].class);
    private static final VarHandle INTS = view(int[].class);
    private static final VarHandle LONGS = view(long[].class);

    public static StridedView rowMajor(byte[] bytes, int[] shape, int numberBytes) {
        int[] strides = new int[shape.length];
        int stride = numberBytes;
        for (int axis = shape.length - 1; axis >= 0; axis--) {
            strides[axis] = stride;
            stride *= shape[axis];
        }
        return new StridedView(bytes, 0, strides);
    }

    public static int count(int[] shape) {
        int count = 1;
        for (int length : shape) {
            count = Math.multiplyExact(count, length);
        }
        return count;
    }

    /** The same layout, starting at another number. */
    public StridedView from(int[] index) {
        int moved = offset;
        for (int axis = 0; axis < index.length; axis++) {
            moved += index[axis] * strides[axis];
        }
        return new StridedView(bytes, moved, strides);
    }

    public void copyTo(StridedView target, int[] shape, int numberBytes) {
        int last = shape.length - 1;
        while (last >= 0 && shape[last] == 1) {
            last--;
        }
        if (last < 0) {
            System.arraycopy(bytes, offset, target.bytes, target.offset, numberBytes);
        } else {
            copy(offset, target, target.offset, shape, 0, last, numberBytes);
        }
    }

    private void copy(int from, StridedView target, int to, int[] shape, int axis, int last, int numberBytes) {
        int fromStride = strides[axis];
        int toStride = target.strides[axis];
        if (axis < last) {
            for (int i = 0; i < shape[axis]; i++) {
                copy(from + i * fromStride, target, to + i * toStride, shape, axis + 1, last, numberBytes);
            }
        } else if (fromStride == numberBytes && toStride == numberBytes) {
            System.arraycopy(bytes, from, target.bytes, to, shape[axis] * numberBytes);
        } else {
            for (int i = 0; i < shape[axis]; i++) {
                copyOne(from + i * fromStride, target.bytes, to + i * toStride, numberBytes);
            }
        }
    }

    private void copyOne(int from, byte[] target, int to, int numberBytes) {
        switch (numberBytes) {
            case 1 -> target[to] = bytes[from];
            case 2 -> SHORTS.set(target, to, (short) SHORTS.get(bytes, from));
            case 4 -> INTS.set(target, to, (int) INTS.get(bytes, from));
            default -> LONGS.set(target, to, (long) LONGS.get(bytes, from));
        }
    }

    private static VarHandle view(Class<?> type) {
        return MethodHandles.byteArrayViewVarHandle(type, ByteOrder.nativeOrder());
    }
}
