package org.trixel.piece.codec.position;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.trixel.piece.codec.LittleEndian;
import org.trixel.piece.codec.value.PackedCodes;
import org.trixel.piece.simd.VectorKernels;

/**
 * The hot loops of {@link CurveReader}: bit unpacking, and the prefix sums that undo the differences, which wrap round
 * at 32 bits. This class is the scalar fallback, and {@link VectorCurveLoops} overrides it with SIMD code. Either may
 * overwrite {@link #MAX_LANES} numbers after the last.
 */
class CurveLoops {
    static final int MAX_LANES = 16;

    @SuppressWarnings("ClassInitializationDeadlock") // The lambda runs only after this class is initialised.
    static final VectorKernels<CurveLoops> KERNELS =
            new VectorKernels<>(new CurveLoops(), () -> new VectorCurveLoops(), CurveLoops::warmUpTask);

    /**
     * Numbers {@code base + (offset << shift)}, whose offsets are {@code width} bits from {@code first} of each
     * {@code stride}.
     */
    record Field(byte[] bytes, int start, int stride, int first, int width, int shift, int base) {
        static Field of(PackedCodes codes) {
            int kept = Math.clamp(Integer.SIZE - codes.shift(), 0, codes.width());
            return new Field(codes.bytes(), codes.start(), codes.width(), 0, kept, codes.shift(), (int) codes.base());
        }

        int mask() {
            return (int) ((1L << width) - 1);
        }
    }

    void unpack(Field field, int count, int[] numbers) {
        if (field.width == 0) {
            Arrays.fill(numbers, 0, count, field.base);
        } else {
            unpackEach(field, 0, count, numbers);
        }
    }

    /** Takes all that it can from each word, since loading one is slow until the JIT has optimised this. */
    static void unpackEach(Field field, int from, int to, int[] numbers) {
        int stride = field.stride;
        int mask = field.mask();
        int perWord = 1 + (Long.SIZE - 7 - field.width) / Math.max(1, stride);
        for (int i = from; i < to; ) {
            int bit = i * stride + field.first;
            long word = LittleEndian.longAt(field.bytes, field.start + (bit >>> 3)) >>> (bit & 7);
            for (int end = Math.min(to, i + perWord); i < end; i++, word >>>= stride) {
                numbers[i] = field.base + (((int) word & mask) << field.shift);
            }
        }
    }

    /**
     * Turns third differences into numbers plus an origin. Returns whether all the numbers lay from 0 to the greatest.
     */
    boolean integrate(int[] column, int count, int origin, int greatest) {
        int signs = 0;
        for (int i = 0, number = 0, stride = 0, bend = 0; i < count; i++) {
            bend += column[i];
            stride += bend;
            number += stride;
            signs |= number | greatest - number;
            column[i] = number + origin;
        }
        return signs >= 0;
    }

    private Runnable warmUpTask() {
        int[] numbers = new int[CurveReader.roomFor(300)];
        Field[] fields = IntStream.of(0, 3, 7, 20, 32, 40)
                .mapToObj(stride -> new Field(new byte[40 * stride + 8], 0, stride, 0, stride / 2, 0, stride & 1))
                .toArray(Field[]::new);
        return () -> {
            for (int run = 0; run < fields.length + 1; run++) {
                int count = 300 - 37 * (run % 7);
                unpack(fields[run % fields.length], count, numbers);
                integrate(numbers, count, 0, 1);
            }
        };
    }
}
