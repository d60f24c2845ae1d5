package org.trixel.piece.codec.value;

import java.util.Arrays;
import java.util.Random;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.LittleEndian;
import org.trixel.piece.codec.bitmap.BitStreams;
import org.trixel.piece.simd.VectorKernels;

/**
 * The hot loops that turn {@link Differences} back into offsets of whole bytes. This class is the scalar fallback, and
 * {@link VectorDifferenceLoops} overrides it with SIMD code. Both may overwrite 64 bytes beyond what they write.
 */
class DifferenceLoops {
    @SuppressWarnings("ClassInitializationDeadlock") // The lambda runs only after this class is initialised.
    static final VectorKernels<DifferenceLoops> KERNELS =
            new VectorKernels<>(new DifferenceLoops(), () -> new VectorDifferenceLoops(), DifferenceLoops::warmUpTask);

    /** Unpacks the errors into their running {@link Differences#sums}. Those beyond the last cell are undefined. Returns where the errors would end if their last group were whole. */
    int sum(Differences frame) {
        byte[] bytes = frame.bytes;
        int[] sums = frame.sums;
        int sum = 0;
        int in = frame.errorsStart;
        for (int group = 0; group < frame.groups; group++) {
            int width = frame.width(group);
            int start = Math.min(in, frame.errorsEnd);
            int isAny = -width >> 31;
            for (int place = 0, bit = 0; place < Differences.GROUP; place++, bit += width) {
                sum += (int) (LittleEndian.longAt(bytes, start + (bit >> 3)) << -(bit & 7) - width >> -width) & isAny;
                sums[group * Differences.GROUP + place] = sum;
            }
            in += width * Differences.GROUP / Byte.SIZE;
        }
        return in;
    }

    /** From those sums, writes the number of each cell, shifted left, in {@code size} bytes. */
    void addRows(Differences frame, long[] cells, int shift, int size, byte[] out, int at) {
        int[] above = frame.above;
        int[] sums = frame.sums;
        int keepsAbove = frame.usesRowAbove ? -1 : 0;
        Arrays.fill(above, 0);
        for (int index = 0, rank = 0; index < BitStreams.WORDS; index++) {
            long row = cells[index];
            int constant = frame.rowConstants[index];
            int rise = sums[rank] + constant;
            for (int column = 0; row != 0 && column < Long.SIZE; column++) {
                int number = above[column] & keepsAbove;
                if ((row >>> column & 1) != 0) {
                    rise = sums[rank] + constant;
                    LittleEndian.putInt(out, at + size * rank++, number + rise << shift);
                }
                above[column] = number + rise;
            }
        }
    }

    /**
     * Replaces ints, which are multiples of a step, by the offsets of their floats' codes, in {@code size} bytes each. It
     * has no SIMD version: one on half vectors kept the JIT from optimising other loops (journal/decisions/differences.md).
     */
    final void toOffsets(Quantiser quantiser, int count, int base, int shift, int size, byte[] bytes, int at) {
        for (int i = 0; i < count; i++) {
            float number = quantiser.numberOf(LittleEndian.intAt(bytes, at + i * Integer.BYTES));
            int code = Integer.rotateLeft(Float.floatToRawIntBits(number), 1);
            LittleEndian.putInt(bytes, at + i * size, code - base >>> shift);
        }
    }

    private static Runnable warmUpTask(DifferenceLoops loops) {
        long[] full = Arrays.copyOf(new long[] {-1, 0, -1, -1}, BitStreams.WORDS);
        long[] ragged = Arrays.copyOf(new long[] {-1L << 20, 0, -1, 0x7FF0F0F5L << 9, -1L >>> 30, 2}, BitStreams.WORDS);
        long[][] cells = {full, ragged, ragged};
        Differences[] frames = {sample(full, true), sample(ragged, true), sample(ragged, false)};
        byte[] out = new byte[1 << 12];
        return () -> {
            for (int kind = 0; kind < frames.length; kind++) {
                loops.sum(frames[kind]);
                loops.addRows(frames[kind], cells[kind], 0, kind + 1, out, 0);
            }
        };
    }

    private static Differences sample(long[] cells, boolean usesRowAbove) {
        int count = BitStreams.count(cells);
        ByteWriter stored = new ByteWriter(1 << 12);
        new DifferenceWriter().write(new Random(0).ints(count, 0, 500).toArray(), cells, usesRowAbove, null, stored);
        Differences frame = new Differences(new int[Differences.scratchFor(count)]);
        frame.read(new ByteReader(stored.array(), 0, stored.size()), count);
        return frame;
    }
}
