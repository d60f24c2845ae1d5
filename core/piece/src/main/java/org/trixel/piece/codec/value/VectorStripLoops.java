package org.trixel.piece.codec.value;

import static jdk.incubator.vector.VectorOperators.AND;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.MAX;
import static jdk.incubator.vector.VectorOperators.MIN;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.OR;
import static jdk.incubator.vector.VectorOperators.ROL;
import static jdk.incubator.vector.VectorOperators.XOR;
import static org.trixel.piece.codec.value.VectorLineLoops.ALL;
import static org.trixel.piece.codec.value.VectorLineLoops.INDEXES;
import static org.trixel.piece.codec.value.VectorLineLoops.PLACES;
import static org.trixel.piece.codec.value.VectorLineLoops.SIZE;
import static org.trixel.piece.rows.Sheet.LANES;
import static org.trixel.piece.simd.PreferredSpecies.BYTES;
import static org.trixel.piece.simd.PreferredSpecies.INTS;
import static org.trixel.piece.simd.PreferredSpecies.LONGS;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import org.trixel.piece.rows.Slots;

/** The SIMD version of {@link StripLoops}. A run is set up once, and then takes a few operations for each slot. */
final class VectorStripLoops extends StripLoops {
    /** A carry is stored with its whole vector, whose last lane it is. */
    private static final int CARRIES = LANES - SIZE;

    /** For each width: the vectors of {@link VectorLineLoops#PLACES}, its mask, and half its range. */
    private static final int[] RUNS = IntStream.range(0, 64 * 4 * SIZE)
            .map(i -> {
                int width = Math.min(Integer.SIZE, i / (4 * SIZE));
                return switch (i / SIZE % 4) {
                    case 2 -> (int) ((1L << width) - 1);
                    case 3 -> (int) (1L << width >> 1);
                    default -> PLACES[width * Byte.SIZE * 2 * SIZE + i % (2 * SIZE)];
                };
            })
            .toArray();

    /** Below this, three pairs may share a byte. */
    private static final int MIN_PACKED_WIDTH = 4;

    /** By a width's lowest two bits, the bit of a byte at which each pair starts. */
    private static final long[] PAIR_STARTS = LongStream.range(0, 2L * SIZE)
            .map(i -> i / (SIZE / 2) * 2 * (i % (SIZE / 2)) & 7)
            .toArray();

    private static final byte[] SCATTERS = new byte[(Integer.SIZE + 1) * 2 * BYTES.length()];

    static {
        for (int i = 0; i < SCATTERS.length; i++) {
            SCATTERS[i] = (byte) sourceOf(i / BYTES.length() / 2, i / BYTES.length() % 2, i % BYTES.length());
        }
    }

    @Override
    void predict(StripCursor cursor, int at, int column, int starts, int[] sheet, int to) {
        // For the prefix sum: the second half of each group of lanes adds the last lane of the first half.
        IntVector lanes = IntVector.fromArray(INTS, INDEXES, 0);
        IntVector beforeTwo = lanes.and(~3).or(1);
        IntVector beforeFour = lanes.and(~7).or(3);
        IntVector beforeEight = IntVector.broadcast(INTS, 7);
        VectorMask<Integer> inSecondTwo = lanes.compare(GT, beforeTwo);
        VectorMask<Integer> inSecondFour = lanes.compare(GT, beforeFour);
        VectorMask<Integer> inSecondEight = lanes.compare(GT, beforeEight);
        for (int first = 0, end; first < cursor.count; first = end) {
            end = cursor.runEnd(starts, first);
            int cells = (char) (cursor.rows[at + first] >>> column);
            int slots = cursor.wantedBetween(first, end);
            if (cells == 0) {
                cursor.passOn(slots, sheet, to);
                continue;
            }
            int width = cursor.takeWidth();
            int length = Integer.bitCount(cells) * width + 7 >> 3;
            int start = cursor.takeErrors((end - first) * length);
            for (int lane = 0; lane < LANES && slots != 0; lane += SIZE) {
                int bit = SIZE == LANES ? 0 : Integer.bitCount(cells & (1 << lane) - 1) * width;
                int in = start - first * length + (bit >> 3);
                int places = (width * Byte.SIZE + (bit & 7)) * 2 * SIZE;
                IntVector sources = IntVector.fromArray(INTS, PLACES, places);
                IntVector downs = IntVector.fromArray(INTS, PLACES, places + SIZE);
                IntVector mask = IntVector.broadcast(INTS, (int) ((1L << width) - 1) << cursor.shift);
                IntVector half = IntVector.broadcast(INTS, (int) (1L << width >> 1) << cursor.shift);
                if ((cells >>> lane & ALL) != ALL) {
                    VectorMask<Integer> has = VectorMask.fromLong(INTS, cells >>> lane);
                    sources = sources.expand(has);
                    downs = downs.expand(has);
                    mask = mask.expand(has);
                    half = half.expand(has);
                }
                ByteVector bytes = sources.reinterpretAsBytes();
                IntVector shift = IntVector.broadcast(INTS, cursor.shift);
                for (int left = slots; left != 0; left &= left - 1) {
                    int slot = Integer.numberOfTrailingZeros(left);
                    IntVector bits = bytes.selectFrom(ByteVector.fromArray(BYTES, cursor.bytes, in + slot * length))
                            .reinterpretAsInts();
                    IntVector rise = (SIZE == LANES
                                    ? bits.lanewise(ROL, shift.sub(downs))
                                    : bits.lanewise(LSHR, downs).lanewise(LSHL, shift))
                            .and(mask)
                            .sub(half);
                    if (cursor.usesLeft) {
                        rise = rise.add(rise.reinterpretAsLongs()
                                .lanewise(LSHL, Integer.SIZE)
                                .reinterpretAsInts());
                        rise = rise.add(beforeTwo.selectFrom(rise), inSecondTwo);
                        rise = rise.add(beforeFour.selectFrom(rise), inSecondFour);
                        if (SIZE == LANES) {
                            rise = rise.add(beforeEight.selectFrom(rise), inSecondEight);
                        }
                        rise = rise.add(cursor.carries[slot * LANES + CARRY]);
                        rise.intoArray(cursor.carries, slot * LANES + CARRIES);
                    }
                    IntVector.fromArray(INTS, sheet, to + lane + cursor.above(slot) * LANES)
                            .add(rise)
                            .intoArray(sheet, to + lane + slot * LANES);
                }
            }
        }
    }

    @Override
    void predictFull(StripCursor cursor, int at, int column, int starts, int[] sheet, int to) {
        // For the prefix sum: the second half of each group of lanes adds the last lane of the first half.
        IntVector lanes = IntVector.fromArray(INTS, INDEXES, 0);
        IntVector beforeTwo = lanes.and(~3).or(1);
        IntVector beforeFour = lanes.and(~7).or(3);
        IntVector beforeEight = IntVector.broadcast(INTS, 7);
        VectorMask<Integer> inSecondTwo = lanes.compare(GT, beforeTwo);
        VectorMask<Integer> inSecondFour = lanes.compare(GT, beforeFour);
        VectorMask<Integer> inSecondEight = lanes.compare(GT, beforeEight);
        byte[] bytes = cursor.bytes;
        int[] carries = cursor.carries;
        boolean usesLeft = cursor.usesLeft;
        IntVector shift = IntVector.broadcast(INTS, cursor.shift);
        int in = cursor.nextErrors;
        int toAbove = cursor.above(0) * LANES;
        long ends = Integer.toUnsignedLong(starts) - 1 | 1L << cursor.count;
        for (int next = to; ends != 0; ends &= ends - 1) {
            int width = cursor.takeWidth() & 63;
            ByteVector sources =
                    IntVector.fromArray(INTS, RUNS, width * 4 * SIZE).reinterpretAsBytes();
            IntVector downs = IntVector.fromArray(INTS, RUNS, (width * 4 + 1) * SIZE);
            IntVector mask =
                    IntVector.fromArray(INTS, RUNS, (width * 4 + 2) * SIZE).lanewise(LSHL, shift);
            IntVector half =
                    IntVector.fromArray(INTS, RUNS, (width * 4 + 3) * SIZE).lanewise(LSHL, shift);
            toAbove = next == to + cursor.steps * LANES ? -cursor.steps * LANES : toAbove;
            int end = to + Long.numberOfTrailingZeros(ends) * LANES;
            do {
                IntVector bits = sources.selectFrom(ByteVector.fromArray(BYTES, bytes, in))
                        .reinterpretAsInts();
                IntVector rise = (SIZE == LANES
                                ? bits.lanewise(ROL, shift.sub(downs))
                                : bits.lanewise(LSHR, downs).lanewise(LSHL, shift))
                        .and(mask)
                        .sub(half);
                if (usesLeft) {
                    rise = rise.add(rise.reinterpretAsLongs()
                            .lanewise(LSHL, Integer.SIZE)
                            .reinterpretAsInts());
                    rise = rise.add(beforeTwo.selectFrom(rise), inSecondTwo);
                    rise = rise.add(beforeFour.selectFrom(rise), inSecondFour);
                    if (SIZE == LANES) {
                        rise = rise.add(beforeEight.selectFrom(rise), inSecondEight);
                    }
                    rise = rise.add(carries[next - to | CARRY]);
                    rise.intoArray(carries, next - to | CARRIES);
                }
                IntVector.fromArray(INTS, sheet, next + toAbove).add(rise).intoArray(sheet, next);
                in += width * (SIZE / Byte.SIZE);
                next += SIZE;
            } while (next != end);
        }
        cursor.nextErrors = in;
    }

    /** Joins pairs of errors in longs, and moves those to their bytes: the even ones, and the odd. */
    @Override
    void pack(int[] errors, int from, int slots, int width, int length, byte[] bytes, int to) {
        if (width < MIN_PACKED_WIDTH) {
            super.pack(errors, from, slots, width, length, bytes, to);
            return;
        }
        int size = BYTES.length();
        ByteVector even = ByteVector.fromArray(BYTES, SCATTERS, width * 2 * size);
        ByteVector odd = ByteVector.fromArray(BYTES, SCATTERS, (width * 2 + 1) * size);
        VectorMask<Byte> noEven = even.lt((byte) 0);
        VectorMask<Byte> noOdd = odd.lt((byte) 0);
        LongVector ups = LongVector.fromArray(LONGS, PAIR_STARTS, (width & 3) * SIZE / 2);
        long mask = (1L << width) - 1;
        for (int slot = 0; slot < slots; slot++, to += length) {
            for (int lane = 0; lane < LANES; lane += SIZE, from += SIZE) {
                LongVector pairs = IntVector.fromArray(INTS, errors, from)
                        .add(1 << width - 1)
                        .reinterpretAsLongs();
                ByteVector joined = pairs.and(mask)
                        .or(pairs.lanewise(LSHR, Integer.SIZE - width).and(mask << width))
                        .lanewise(LSHL, ups)
                        .reinterpretAsBytes();
                even.selectFrom(joined)
                        .blend((byte) 0, noEven)
                        .or(odd.selectFrom(joined).blend((byte) 0, noOdd))
                        .intoArray(bytes, to + lane / Byte.SIZE * width);
            }
        }
    }

    /** Which byte of the pairs with a parity a packed byte takes, or -1. */
    private static int sourceOf(int width, int parity, int packed) {
        for (int pair = parity; pair < SIZE / 2; pair += 2) {
            int first = 2 * width * pair >> 3;
            if (packed >= first && packed <= 2 * width * (pair + 1) - 1 >> 3) {
                return pair * Long.BYTES + packed - first;
            }
        }
        return -1;
    }

    /** Strips with gaps lie only at edges and coasts, and are left to the scalar loop. */
    @Override
    void findErrors(
            StripCursor cursor, int at, int column, int[] codes, int from, int[] sheet, int[] errors, byte[] widths) {
        for (int left = cursor.wanted; left != 0; left &= left - 1) {
            int slot = Integer.numberOfTrailingZeros(left);
            if ((char) (cursor.rows[at + slot] >>> column) != Character.MAX_VALUE) {
                findErrorsOf(cursor, slot, at, column, codes, from, sheet, errors, widths);
                continue;
            }
            int needed = 0;
            for (int lane = 0; lane < LANES; lane += SIZE) {
                IntVector code = IntVector.fromArray(INTS, codes, from + slot * LANES + lane);
                IntVector error = code.sub(
                        IntVector.fromArray(INTS, sheet, column * Slots.MAX + cursor.above(slot) * LANES + lane));
                code.intoArray(sheet, column * Slots.MAX + slot * LANES + lane);
                if (cursor.usesLeft) {
                    IntVector lanes = IntVector.fromArray(INTS, INDEXES, 0);
                    IntVector western =
                            lanes.sub(1).selectFrom(error).blend(cursor.carries[slot * LANES + CARRY], lanes.eq(0));
                    error.intoArray(cursor.carries, slot * LANES + CARRIES);
                    error = error.sub(western);
                }
                error = error.lanewise(ASHR, cursor.shift);
                error.intoArray(errors, from + slot * LANES + lane);
                needed |=
                        error.add(error).lanewise(XOR, error.lanewise(ASHR, 31)).reduceLanes(OR);
            }
            widths[from / LANES + slot] = (byte) (Integer.SIZE - Integer.numberOfLeadingZeros(needed));
        }
    }

    @Override
    void include(CodeRange range, long[] rows, int at, int[] sheet, int from) {
        IntVector least = IntVector.broadcast(INTS, range.least);
        IntVector greatest = IntVector.broadcast(INTS, range.greatest);
        IntVector belowGap = IntVector.broadcast(INTS, range.belowGap);
        IntVector any = IntVector.broadcast(INTS, range.any);
        IntVector all = IntVector.broadcast(INTS, range.all);
        IntVector neverZero = IntVector.broadcast(INTS, 1);
        int zero = range.coding.zero();
        int unknown = range.knowsZero ? 0 : 1;
        for (int left = range.coding.slots(); left != 0; left &= left - 1) {
            int slot = Integer.numberOfTrailingZeros(left);
            long cells = rows[at + slot];
            // Cells without a code repeat the row's first.
            int some = Long.numberOfTrailingZeros(cells) & Long.SIZE - 1;
            int filler = sheet[from + (some & -LANES) * Slots.MAX + slot * LANES + some % LANES];
            for (int column = 0; column < Long.SIZE && cells != 0; column += SIZE) {
                IntVector code = IntVector.broadcast(INTS, filler)
                        .blend(
                                IntVector.fromArray(
                                        INTS,
                                        sheet,
                                        from + (column & -LANES) * Slots.MAX + slot * LANES + column % LANES),
                                VectorMask.fromLong(INTS, cells >>> column));
                VectorMask<Integer> counts =
                        code.lanewise(XOR, zero).or(unknown).compare(NE, 0);
                least = least.blend(least.min(code), counts);
                greatest = greatest.blend(greatest.max(code), counts);
                neverZero = IntVector.zero(INTS).blend(neverZero, counts);
                belowGap = belowGap.min(
                        code.lanewise(XOR, code.lanewise(ASHR, 31)).sub(1).and(Integer.MAX_VALUE));
                any = any.or(code);
                all = all.and(code);
            }
        }
        range.least = least.reduceLanes(MIN);
        range.greatest = greatest.reduceLanes(MAX);
        range.belowGap = belowGap.reduceLanes(MIN);
        range.any = any.reduceLanes(OR);
        range.all = all.reduceLanes(AND);
        range.hasZeros |= neverZero.reduceLanes(AND) == 0;
    }
}
