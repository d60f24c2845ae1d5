package org.trixel.piece.codec.value;

import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.BIT_COUNT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static org.trixel.piece.simd.PreferredSpecies.BYTES;
import static org.trixel.piece.simd.PreferredSpecies.INTS;

import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import org.trixel.piece.codec.bitmap.BitStreams;

/**
 * The SIMD version of {@link DifferenceLoops}. A vector's errors are unpacked by one shuffle and two shifts, and summed
 * from the left in a few steps.
 */
final class VectorDifferenceLoops extends DifferenceLoops {
    private static final int LANES = INTS.length();
    private static final int GROUP_BITS = Integer.numberOfTrailingZeros(Differences.GROUP);
    private static final int ALL_LANES = (1 << LANES) - 1;
    private static final boolean IS_IN_REGISTERS = 4 * LANES == Long.SIZE;

    /** By width: the four bytes that each error lies in, and the factor that moves it to their top. */
    private static final byte[] SOURCES = new byte[(Integer.SIZE + 1) * BYTES.length()];

    private static final int[] FACTORS = new int[(Integer.SIZE + 1) * LANES];

    /** By size less one: picks so many low bytes of each int. */
    private static final byte[] LOW_BYTES = new byte[Integer.BYTES * BYTES.length()];

    static {
        for (int at = 0; at < FACTORS.length; at++) {
            int width = at / LANES;
            int bit = at % LANES * width;
            FACTORS[at] = width == 0 ? 0 : 1 << Integer.SIZE - width - bit % Byte.SIZE;
            for (int part = 0; part < Integer.BYTES; part++) {
                SOURCES[at * Integer.BYTES + part] = (byte) ((bit / Byte.SIZE + part) % BYTES.length());
            }
        }
        for (int at = 0; at < LOW_BYTES.length; at++) {
            int size = at / BYTES.length() + 1;
            int place = at % BYTES.length();
            LOW_BYTES[at] = (byte) ((place / size * Integer.BYTES + place % size) % BYTES.length());
        }
    }

    @Override
    int sum(Differences frame) {
        byte[] bytes = frame.bytes;
        int errorsEnd = frame.errorsEnd;
        int[] sums = frame.sums;
        VectorMask<Integer> from1 = VectorMask.fromLong(INTS, -1L << 1);
        VectorMask<Integer> from2 = VectorMask.fromLong(INTS, -1L << 2);
        VectorMask<Integer> from4 = VectorMask.fromLong(INTS, -1L << 4);
        VectorMask<Integer> from8 = VectorMask.fromLong(INTS, -1L << 8);
        // Constants in fields would be loaded again after every store, which doubles the time.
        IntVector lanes = IntVector.zero(INTS).addIndex(1);
        IntVector back1 = lanes.sub(1);
        IntVector back2 = lanes.sub(2);
        IntVector back4 = lanes.sub(4);
        IntVector back8 = lanes.sub(8);
        IntVector last = IntVector.broadcast(INTS, LANES - 1);
        IntVector before = IntVector.zero(INTS);
        int in = frame.errorsStart;
        for (int rank = 0, end = frame.groups * Differences.GROUP; rank < end; rank += LANES) {
            int width = frame.width(rank >>> GROUP_BITS);
            IntVector some = ByteVector.fromArray(BYTES, SOURCES, width * BYTES.length())
                    .selectFrom(ByteVector.fromArray(BYTES, bytes, Math.min(in, errorsEnd)))
                    .reinterpretAsInts()
                    .mul(IntVector.fromArray(INTS, FACTORS, width * LANES))
                    .lanewise(ASHR, -width);
            some = some.add(back1.selectFrom(some), from1);
            some = some.add(back2.selectFrom(some), from2);
            some = some.add(back4.selectFrom(some), from4);
            if (LANES > 8) {
                some = some.add(back8.selectFrom(some), from8);
            }
            some.add(before).intoArray(sums, rank);
            before = before.add(last.selectFrom(some));
            in += width * (LANES / Byte.SIZE);
        }
        return in;
    }

    /** If a row is four vectors, they go round in registers, since a load would wait long for the row above's store. */
    @Override
    void addRows(Differences frame, long[] cells, int shift, int size, byte[] out, int at) {
        int[] above = frame.above;
        int[] sums = frame.sums;
        IntVector keepsAbove = IntVector.broadcast(INTS, frame.usesRowAbove ? -1 : 0);
        IntVector shifts = IntVector.broadcast(INTS, shift);
        ByteVector lowBytes = ByteVector.fromArray(BYTES, LOW_BYTES, (size - 1) * BYTES.length());
        IntVector upToLane = IntVector.broadcast(INTS, 2)
                .lanewise(LSHL, IntVector.zero(INTS).addIndex(1))
                .sub(1);
        IntVector next = IntVector.zero(INTS);
        IntVector second = next;
        IntVector third = next;
        IntVector fourth = next;
        Arrays.fill(above, 0);
        for (int index = 0, rank = 0; index < BitStreams.WORDS; index++) {
            long row = cells[index];
            if (row == 0) {
                continue;
            }
            IntVector constant = IntVector.broadcast(INTS, frame.rowConstants[index]);
            for (int column = 0; column < Long.SIZE; column += LANES) {
                IntVector numbers = (IS_IN_REGISTERS ? next : IntVector.fromArray(INTS, above, column))
                        .and(keepsAbove)
                        .add(constant);
                int present = (int) (row >>> column) & ALL_LANES;
                if (present == ALL_LANES) {
                    numbers = numbers.add(IntVector.fromArray(INTS, sums, rank));
                    lowBytes.selectFrom(numbers.lanewise(LSHL, shifts).reinterpretAsBytes())
                            .intoArray(out, at + rank * size);
                    rank += LANES;
                } else {
                    // Leading lanes without a cell follow the last one to their west, if there is one.
                    int back = (row & (1L << column) - 1) == 0 ? 0 : ~present & 1;
                    IntVector followed = upToLane.and(present)
                            .lanewise(BIT_COUNT)
                            .add(back - 1)
                            .max(0);
                    numbers = numbers.add(followed.selectFrom(IntVector.fromArray(INTS, sums, rank - back)));
                    lowBytes.selectFrom(numbers.lanewise(LSHL, shifts)
                                    .compress(VectorMask.fromLong(INTS, present))
                                    .reinterpretAsBytes())
                            .intoArray(out, at + rank * size);
                    rank += Integer.bitCount(present);
                }
                if (IS_IN_REGISTERS) {
                    next = second;
                    second = third;
                    third = fourth;
                    fourth = numbers;
                } else {
                    numbers.intoArray(above, column);
                }
            }
        }
    }
}
