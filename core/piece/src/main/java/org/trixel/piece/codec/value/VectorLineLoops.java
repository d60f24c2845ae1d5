package org.trixel.piece.codec.value;

import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.ROL;
import static jdk.incubator.vector.VectorOperators.XOR;
import static org.trixel.piece.rows.Sheet.LANES;
import static org.trixel.piece.rows.Sheet.STRIP;
import static org.trixel.piece.simd.PreferredSpecies.BYTES;
import static org.trixel.piece.simd.PreferredSpecies.INTS;
import static org.trixel.piece.simd.PreferredSpecies.LONGS;

import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import org.trixel.piece.rows.Slots;
import org.trixel.piece.simd.LaneMasks;

/**
 * The SIMD version of {@link LineLoops}. No method passes a vector to another, since it would be allocated wherever the
 * call was not inlined.
 */
final class VectorLineLoops extends LineLoops {
    static final int SIZE = INTS.length();
    static final int ALL = (1 << SIZE) - 1;
    static final int[] INDEXES = IntStream.range(0, SIZE).toArray();

    /**
     * For each width and each bit of a byte at which the first offset may start: a vector of the four bytes that
     * hold each offset, and one of the bit at which it starts in those.
     */
    static final int[] PLACES = IntStream.range(0, 33 * Byte.SIZE * 2 * SIZE)
            .map(i -> {
                int bit = i / (2 * SIZE) / Byte.SIZE * (i % SIZE) + i / (2 * SIZE) % Byte.SIZE;
                return i / SIZE % 2 == 0 ? (bit >> 3) * 0x01010101 + 0x03020100 : bit & 7;
            })
            .toArray();

    /** For each set of eight lanes, how many of them come before each lane. */
    private static final int[] RANKS = IntStream.range(0, 256 * Byte.SIZE)
            .map(i -> Integer.bitCount(i >> 3 & (1 << (i & 7)) - 1))
            .toArray();

    // For squares of 1, 2 and 4 bits, and for each row: the bits that stay as a transposition swaps those, and the
    // rotation that brings the other row's bits to the rest.
    private static final int[] LOW_BITS = {0x55555555, 0x33333333, 0x0F0F0F0F};
    private static final int[] STAYING = IntStream.range(0, LOW_BITS.length * SIZE)
            .map(i -> LOW_BITS[i / SIZE] ^ -(i % SIZE >> i / SIZE & 1))
            .toArray();
    private static final int[] ROTATIONS = IntStream.range(0, LOW_BITS.length * SIZE)
            .map(i -> (i % SIZE >> i / SIZE & 1) == 0 ? 1 << i / SIZE : Integer.SIZE - (1 << i / SIZE))
            .toArray();

    @Override
    void spread(long[] rows, int first, int count, int steps, int wanted, int[] words, int at) {
        IntVector bits = IntVector.broadcast(INTS, 1).lanewise(LSHL, IntVector.fromArray(INTS, INDEXES, 0));
        for (int column = 0; column < Long.SIZE; column += SIZE) {
            IntVector found = IntVector.zero(INTS);
            for (int row = 0; row < count; row++) {
                VectorMask<Integer> has =
                        bits.and((int) (rows[first + row] >>> column)).compare(NE, 0);
                found = found.blend(found.or(-1 >>> -steps << row * steps), has);
            }
            found.and(wanted).intoArray(words, at + column);
        }
    }

    @Override
    void remove(int[] unwanted, int slots, int[] words, int at) {
        for (int column = 0; column < Long.SIZE; column += SIZE) {
            IntVector.fromArray(INTS, words, at + column)
                    .and(IntVector.fromArray(INTS, unwanted, column).and(slots).not())
                    .intoArray(words, at + column);
        }
    }

    @Override
    boolean hasAny(long[] rows, int at) {
        LongVector any = LongVector.zero(LONGS);
        for (int slot = 0; slot < Slots.MAX; slot += SIZE / 2) {
            any = any.or(LongVector.fromArray(LONGS, rows, at + slot));
        }
        return any.compare(NE, 0).anyTrue();
    }

    @Override
    void transpose(long[] rows, int from, long[] scratch, int[] words, int to) {
        swapLargeSquares(rows, from, scratch);
        IntVector lanes = IntVector.fromArray(INTS, INDEXES, 0);
        VectorMask<Integer> isLater = lanes.compare(GE, SIZE / 2);
        for (int column = 0; column < Long.SIZE; column += SIZE) {
            IntVector halves = lanes.add(lanes).add(column / Integer.SIZE);
            int row = column % Integer.SIZE;
            IntVector own = halves.selectFrom(
                            LongVector.fromArray(LONGS, scratch, row).reinterpretAsInts())
                    .blend(
                            halves.selectFrom(LongVector.fromArray(LONGS, scratch, row + SIZE / 2)
                                    .reinterpretAsInts()),
                            isLater);
            for (int log = 0; log < 3; log++) {
                own = lanes.lanewise(XOR, 1 << log)
                        .selectFrom(own)
                        .lanewise(ROL, IntVector.fromArray(INTS, ROTATIONS, log * SIZE))
                        .bitwiseBlend(own, IntVector.fromArray(INTS, STAYING, log * SIZE));
            }
            own.intoArray(words, to + column);
        }
    }

    /** Those of 16 bits, and those of 8. */
    private static void swapLargeSquares(long[] rows, int from, long[] out) {
        LongVector shorts = LongVector.broadcast(LONGS, 0x0000FFFF0000FFFFL);
        LongVector bytes = LongVector.broadcast(LONGS, 0x00FF00FF00FF00FFL);
        for (int row = 0; row < 8; row += SIZE / 2) {
            LongVector a = LongVector.fromArray(LONGS, rows, from + row);
            LongVector b = LongVector.fromArray(LONGS, rows, from + row + 8);
            LongVector c = LongVector.fromArray(LONGS, rows, from + row + 16);
            LongVector d = LongVector.fromArray(LONGS, rows, from + row + 24);
            LongVector first = c.lanewise(LSHL, 16).bitwiseBlend(a, shorts);
            LongVector second = d.lanewise(LSHL, 16).bitwiseBlend(b, shorts);
            LongVector third = c.bitwiseBlend(a.lanewise(LSHR, 16), shorts);
            LongVector fourth = d.bitwiseBlend(b.lanewise(LSHR, 16), shorts);
            second.lanewise(LSHL, 8).bitwiseBlend(first, bytes).intoArray(out, row);
            second.bitwiseBlend(first.lanewise(LSHR, 8), bytes).intoArray(out, row + 8);
            fourth.lanewise(LSHL, 8).bitwiseBlend(third, bytes).intoArray(out, row + 16);
            fourth.bitwiseBlend(third.lanewise(LSHR, 8), bytes).intoArray(out, row + 24);
        }
    }

    @Override
    void joinPlanes(int[] planes, int column, int slots, int[] sheet, int to) {
        for (int lane = 0; lane < LANES; lane += SIZE) {
            IntVector ones = IntVector.fromArray(INTS, planes, column + lane);
            IntVector twos = IntVector.fromArray(INTS, planes, Long.SIZE + column + lane);
            IntVector fours = IntVector.fromArray(INTS, planes, 2 * Long.SIZE + column + lane);
            IntVector eights = IntVector.fromArray(INTS, planes, 3 * Long.SIZE + column + lane);
            for (int left = slots; left != 0; left &= left - 1) {
                int slot = Integer.numberOfTrailingZeros(left);
                ones.lanewise(LSHR, slot)
                        .and(1)
                        .or(twos.lanewise(LSHR, slot).and(1).lanewise(LSHL, 1))
                        .or(fours.lanewise(LSHR, slot).and(1).lanewise(LSHL, 2))
                        .or(eights.lanewise(LSHR, slot).and(1).lanewise(LSHL, 3))
                        .intoArray(sheet, to + slot * LANES + lane);
            }
        }
    }

    @Override
    void narrow(long[] rows, int at, int spared, int[] live, int first) {
        int some0 = spared;
        int some1 = spared;
        int some2 = spared;
        int some3 = spared;
        for (int slot = 0; slot < Slots.MAX; slot += SIZE / 2) {
            LongVector cells = LongVector.fromArray(LONGS, rows, at + slot);
            some0 |= (int) cells.and(0xFFFFL).compare(NE, 0).toLong() << slot;
            some1 |= (int) cells.and(0xFFFFL << 16).compare(NE, 0).toLong() << slot;
            some2 |= (int) cells.and(0xFFFFL << 32).compare(NE, 0).toLong() << slot;
            some3 |= (int) cells.and(0xFFFFL << 48).compare(NE, 0).toLong() << slot;
        }
        live[first] &= some0;
        live[first + 1] &= some1;
        live[first + 2] &= some2;
        live[first + 3] &= some3;
    }

    /** Takes each offset from the two ints that it lies in, so it may have any width. */
    @Override
    void unpack(byte[] bytes, int[] layouts, int step, int signLast, int count, int[] codes, int to) {
        int width = layouts[step * LAYOUT + WIDTH];
        IntVector starts = IntVector.fromArray(INTS, INDEXES, 0).mul(width);
        IntVector lows = starts.lanewise(LSHR, 5);
        IntVector highs = starts.add(31).lanewise(LSHR, 5);
        IntVector ups = starts.neg();
        IntVector mask = IntVector.broadcast(INTS, (int) ((1L << width) - 1));
        IntVector shift = IntVector.broadcast(INTS, layouts[step * LAYOUT + SHIFT]);
        IntVector base = IntVector.broadcast(INTS, layouts[step * LAYOUT + BASE]);
        int end = to + count;
        for (int in = layouts[step * LAYOUT + START]; to < end; to += SIZE, in += width * SIZE >> 3) {
            IntVector words = ByteVector.fromArray(BYTES, bytes, in).reinterpretAsInts();
            IntVector code = lows.selectFrom(words)
                    .lanewise(LSHR, starts)
                    .or(highs.selectFrom(words).lanewise(LSHL, ups))
                    .and(mask)
                    .lanewise(LSHL, shift)
                    .add(base);
            code.lanewise(LSHR, signLast)
                    .lanewise(XOR, code.and(signLast).neg())
                    .intoArray(codes, to);
        }
    }

    @Override
    void unpackRun(byte[] bytes, int[] layouts, int steps, long cells, int origin, int[] sheet, int to) {
        for (; steps != 0; steps &= steps - 1) {
            int step = Integer.numberOfTrailingZeros(steps);
            int base = layouts[step * LAYOUT + BASE];
            int shift = layouts[step * LAYOUT + SHIFT];
            int width = layouts[step * LAYOUT + WIDTH];
            int in = layouts[step * LAYOUT + START] + (origin * width >> 3);
            int places = (width * Byte.SIZE + (origin * width & 7) & 255) * 2 * SIZE;
            ByteVector sources = IntVector.fromArray(INTS, PLACES, places).reinterpretAsBytes();
            IntVector downs = IntVector.fromArray(INTS, PLACES, places + SIZE);
            IntVector moves = IntVector.broadcast(INTS, shift).sub(downs);
            IntVector mask = IntVector.broadcast(INTS, (1 << width) - 1 << shift);
            for (int column = 0; column < Long.SIZE; column += SIZE) {
                if ((cells >>> column & ALL) != 0) {
                    IntVector bits = sources.selectFrom(ByteVector.fromArray(BYTES, bytes, in + width * (column >> 3)))
                            .reinterpretAsInts();
                    (SIZE == LANES
                                    ? bits.lanewise(ROL, moves)
                                    : bits.lanewise(LSHR, downs).lanewise(LSHL, shift))
                            .and(mask)
                            .add(base)
                            .intoArray(sheet, to + step * LANES + (column & -LANES) * Slots.MAX + column % LANES);
                }
            }
        }
    }

    /** Two strips share a loop, since the end of each is mispredicted. */
    @Override
    void place(CodeStream stream, int[] codes, int at, int slots, int zero, int[] live, int first, int[] sheet) {
        long[] rows = stream.cells.rows();
        int[] starts = stream.starts;
        IntVector zeros = IntVector.broadcast(INTS, zero);
        for (int strip = 0; strip < STRIPS; strip += 2) {
            long left = Integer.toUnsignedLong(live[first + strip] & slots)
                    | (long) (live[first + strip + 1] & slots) << Integer.SIZE;
            for (int to = (first + strip) * STRIP; left != 0; left &= left - 1) {
                int index = Long.numberOfTrailingZeros(left);
                int column = (strip + (index >> 5)) * LANES;
                long row = rows[at + (index & 31)];
                int next = starts[at + (index & 31)] + Long.bitCount(row & (1L << column) - 1);
                if (SIZE == LANES) {
                    VectorMask<Integer> has = VectorMask.fromLong(INTS, row >>> column);
                    zeros.blend(IntVector.fromArray(INTS, codes, next).expand(has), has)
                            .intoArray(sheet, to + index * LANES);
                    continue;
                }
                for (int lane = 0; lane < LANES; lane += SIZE) {
                    int cells = (int) (row >>> column + lane) & ALL;
                    IntVector found = IntVector.fromArray(INTS, RANKS, cells * SIZE)
                            .selectFrom(IntVector.fromArray(INTS, codes, next));
                    zeros.bitwiseBlend(found, IntVector.fromArray(INTS, LaneMasks.INT_MASKS, cells * SIZE))
                            .intoArray(sheet, to + index * LANES + lane);
                    next += Integer.bitCount(cells);
                }
            }
        }
    }
}
