package org.trixel.piece.codec.value;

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
 * The SIMD version of {@link LineLoops}. An offset is taken from the two ints that it lies in, since AVX2 permutes ints in
 * one step, and bytes in five. No method passes a vector to another: it would be allocated if the call were not inlined.
 */
final class VectorLineLoops extends LineLoops {
    private static final int SIZE = INTS.length();
    private static final int ALL = (1 << SIZE) - 1;

    /** For each width, the bit at which each lane's offset starts. */
    private static final int[] STARTS =
            IntStream.range(0, 64 * SIZE).map(i -> i / SIZE * (i % SIZE)).toArray();

    /** For each set of eight lanes, how many of them come before each lane. */
    private static final int[] RANKS = IntStream.range(0, 256 * Byte.SIZE)
            .map(i -> Integer.bitCount(i >> 3 & (1 << (i & 7)) - 1))
            .toArray();

    // For each size of square that a transposition swaps within a vector, by its logarithm, and for each row: the bits
    // that stay, and the rotation that brings the other row's bits to the rest.
    private static final int[] LOW_BITS = {0x55555555, 0x33333333, 0x0F0F0F0F, 0x00FF00FF};
    private static final int[] STAYING = IntStream.range(0, LOW_BITS.length * SIZE)
            .map(i -> LOW_BITS[i / SIZE] ^ -(i % SIZE >> i / SIZE & 1))
            .toArray();
    private static final int[] ROTATIONS = IntStream.range(0, LOW_BITS.length * SIZE)
            .map(i -> (i % SIZE >> i / SIZE & 1) == 0 ? 1 << i / SIZE : Integer.SIZE - (1 << i / SIZE))
            .toArray();

    @Override
    void spread(long[] rows, int first, int count, int steps, int wanted, int[] words, int at) {
        IntVector bits = IntVector.broadcast(INTS, 1).lanewise(LSHL, IntVector.fromArray(INTS, STARTS, SIZE));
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
    void remove(int[] unwanted, int[] words, int at) {
        for (int column = 0; column < Long.SIZE; column += SIZE) {
            IntVector.fromArray(INTS, words, at + column)
                    .and(IntVector.fromArray(INTS, unwanted, column).not())
                    .intoArray(words, at + column);
        }
    }

    @Override
    void transpose(int[] rows, int from, int[] columns, int to) {
        swapAcross(rows, from, 16, 0x0000FFFF, columns, to);
        if (SIZE == Byte.SIZE) {
            swapAcross(columns, to, 8, 0x00FF00FF, columns, to);
        }
        for (int log = 0; 1 << log < SIZE; log++) {
            IntVector others = IntVector.fromArray(INTS, STARTS, SIZE).lanewise(XOR, 1 << log);
            IntVector staying = IntVector.fromArray(INTS, STAYING, log * SIZE);
            IntVector rotations = IntVector.fromArray(INTS, ROTATIONS, log * SIZE);
            for (int row = 0; row < Long.SIZE; row += SIZE) {
                IntVector own = IntVector.fromArray(INTS, columns, to + row);
                others.selectFrom(own)
                        .lanewise(ROL, rotations)
                        .bitwiseBlend(own, staying)
                        .intoArray(columns, to + row);
            }
        }
    }

    private static void swapAcross(int[] rows, int from, int size, int low, int[] columns, int to) {
        for (int row = 0; row < Long.SIZE; row = row + size + SIZE & ~size) {
            IntVector upper = IntVector.fromArray(INTS, rows, from + row);
            IntVector lower = IntVector.fromArray(INTS, rows, from + row + size);
            IntVector swapped = upper.lanewise(LSHR, size).lanewise(XOR, lower).and(low);
            upper.lanewise(XOR, swapped.lanewise(LSHL, size)).intoArray(columns, to + row);
            lower.lanewise(XOR, swapped).intoArray(columns, to + row + size);
        }
    }

    @Override
    void select(int[] planes, int count, int grayCodes, int[] words, int at) {
        for (int column = 0; column < Long.SIZE; column += SIZE) {
            IntVector found = IntVector.zero(INTS);
            for (int left = grayCodes; left != 0; left &= left - 1) {
                int code = Integer.numberOfTrailingZeros(left);
                IntVector same = IntVector.broadcast(INTS, -1);
                for (int bit = 0; bit < count; bit++) {
                    same = same.and(IntVector.fromArray(INTS, planes, bit * Long.SIZE + column)
                            .lanewise(XOR, (code >> bit & 1) - 1));
                }
                found = found.or(same);
            }
            found.intoArray(words, at + column);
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
    int narrow(long[] rows, int at, int[] live, int first) {
        int full = 0;
        int some0 = 0;
        int some1 = 0;
        int some2 = 0;
        int some3 = 0;
        for (int slot = 0; slot < Slots.MAX; slot += SIZE / 2) {
            LongVector cells = LongVector.fromArray(LONGS, rows, at + slot);
            full |= (int) cells.eq(-1).toLong() << slot;
            some0 |= (int) cells.and(0xFFFFL).compare(NE, 0).toLong() << slot;
            some1 |= (int) cells.and(0xFFFFL << 16).compare(NE, 0).toLong() << slot;
            some2 |= (int) cells.and(0xFFFFL << 32).compare(NE, 0).toLong() << slot;
            some3 |= (int) cells.and(0xFFFFL << 48).compare(NE, 0).toLong() << slot;
        }
        live[first] &= some0;
        live[first + 1] &= some1;
        live[first + 2] &= some2;
        live[first + 3] &= some3;
        return full;
    }

    @Override
    void unpackRows(SlotCodes codes, int at, int slots, int[] sheet, int to) {
        for (; slots != 0; slots &= slots - 1) {
            int slot = Integer.numberOfTrailingZeros(slots);
            int width = codes.widths[slot];
            int bit = codes.starts[slot] + codes.ranks[at + slot] * width;
            IntVector starts =
                    IntVector.fromArray(INTS, STARTS, (width & 63) * SIZE).add(bit & 7);
            IntVector lows = starts.lanewise(LSHR, 5);
            IntVector highs = starts.add(31).lanewise(LSHR, 5);
            IntVector ups = starts.neg();
            IntVector mask = IntVector.broadcast(INTS, (int) ((1L << width) - 1));
            IntVector shift = IntVector.broadcast(INTS, codes.shifts[slot]);
            IntVector base = IntVector.broadcast(INTS, codes.bases[slot]);
            byte[] bytes = codes.bytes[slot];
            for (int column = 0, in = bit >>> 3; column < Long.SIZE; column += SIZE, in += width * SIZE >> 3) {
                IntVector words = ByteVector.fromArray(BYTES, bytes, in).reinterpretAsInts();
                lows.selectFrom(words)
                        .lanewise(LSHR, starts)
                        .or(highs.selectFrom(words).lanewise(LSHL, ups))
                        .and(mask)
                        .lanewise(LSHL, shift)
                        .add(base)
                        .intoArray(sheet, to + slot * LANES + (column & -LANES) * Slots.MAX + (column & LANES - 1));
            }
        }
    }

    @Override
    void unpackStrip(SlotCodes codes, int at, int slots, int column, int[] sheet, int to) {
        for (; slots != 0; slots &= slots - 1) {
            int slot = Integer.numberOfTrailingZeros(slots);
            long row = codes.cells[at + slot];
            int width = codes.widths[slot];
            int bit = codes.starts[slot] + (codes.ranks[at + slot] + Long.bitCount(row & (1L << column) - 1)) * width;
            for (int lane = 0; lane < LANES; lane += SIZE) {
                int cells = (int) (row >>> column + lane) & ALL;
                VectorMask<Integer> has = SIZE == LANES
                        ? VectorMask.fromLong(INTS, cells)
                        : IntVector.fromArray(INTS, LaneMasks.INT_MASKS, cells * SIZE)
                                .lt(0);
                IntVector starts = (SIZE == LANES
                                ? IntVector.fromArray(INTS, STARTS, (width & 63) * SIZE)
                                        .expand(has)
                                : IntVector.fromArray(INTS, RANKS, cells * SIZE).mul(width))
                        .add(bit & 7);
                IntVector words = ByteVector.fromArray(BYTES, codes.bytes[slot], bit >>> 3)
                        .reinterpretAsInts();
                IntVector found = starts.lanewise(LSHR, 5)
                        .selectFrom(words)
                        .lanewise(LSHR, starts)
                        .or(starts.add(31).lanewise(LSHR, 5).selectFrom(words).lanewise(LSHL, starts.neg()))
                        .and((int) ((1L << width) - 1))
                        .lanewise(LSHL, codes.shifts[slot])
                        .add(codes.bases[slot]);
                IntVector.broadcast(INTS, codes.zeros[slot])
                        .blend(found, has)
                        .intoArray(sheet, to + slot * LANES + lane);
                bit += Integer.bitCount(cells) * width;
            }
        }
    }

    @Override
    void unzigzag(int slots, int[] live, int first, int[] sheet) {
        for (int strip = first; strip < first + STRIPS; strip++) {
            for (int left = live[strip] & slots; left != 0; left &= left - 1) {
                int from = strip * STRIP + Integer.numberOfTrailingZeros(left) * LANES;
                for (int lane = 0; lane < LANES; lane += SIZE) {
                    IntVector code = IntVector.fromArray(INTS, sheet, from + lane);
                    code.lanewise(LSHR, 1).lanewise(XOR, code.and(1).neg()).intoArray(sheet, from + lane);
                }
            }
        }
    }
}
