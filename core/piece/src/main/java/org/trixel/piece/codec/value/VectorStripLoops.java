package org.trixel.piece.codec.value;

import static jdk.incubator.vector.VectorOperators.AND;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.GE;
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

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import org.trixel.piece.rows.Slots;

/** The SIMD version of {@link StripLoops}. A run is set up once, and then takes a few operations for each slot. */
final class VectorStripLoops extends StripLoops {
    /** A carry is stored with its whole vector, whose last lane it is. */
    private static final int CARRIES = LANES - SIZE;

    @Override
    void predict(StripCursor cursor, int at, int column, int starts, int[] sheet, int to) {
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
            for (int lane = 0; lane < LANES && start >= 0 && slots != 0; lane += SIZE) {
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
                        IntVector lanes = IntVector.fromArray(INTS, INDEXES, 0);
                        for (int reach = 1; reach < SIZE; reach *= 2) {
                            rise = rise.add(lanes.sub(reach).selectFrom(rise), lanes.compare(GE, reach));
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

    /** Strips with gaps lie only at edges and coasts, and are left to the scalar loop. */
    @Override
    void findErrors(StripCursor cursor, int at, int column, int[] codes, int from, int[] sheet, int[] errors, byte[] widths) {
        for (int left = cursor.wanted; left != 0; left &= left - 1) {
            int slot = Integer.numberOfTrailingZeros(left);
            if ((char) (cursor.rows[at + slot] >>> column) != Character.MAX_VALUE) {
                findErrorsOf(cursor, slot, at, column, codes, from, sheet, errors, widths);
                continue;
            }
            int needed = 0;
            for (int lane = 0; lane < LANES; lane += SIZE) {
                IntVector code = IntVector.fromArray(INTS, codes, from + slot * LANES + lane);
                IntVector error = code.sub(IntVector.fromArray(INTS, sheet, column * Slots.MAX + cursor.above(slot) * LANES + lane));
                code.intoArray(sheet, column * Slots.MAX + slot * LANES + lane);
                if (cursor.usesLeft) {
                    IntVector lanes = IntVector.fromArray(INTS, INDEXES, 0);
                    IntVector western = lanes.sub(1).selectFrom(error).blend(cursor.carries[slot * LANES + CARRY], lanes.eq(0));
                    error.intoArray(cursor.carries, slot * LANES + CARRIES);
                    error = error.sub(western);
                }
                error = error.lanewise(ASHR, cursor.shift);
                error.intoArray(errors, from + slot * LANES + lane);
                needed |= error.add(error).lanewise(XOR, error.lanewise(ASHR, 31)).reduceLanes(OR);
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
                IntVector code = IntVector.broadcast(INTS, filler).blend(
                        IntVector.fromArray(INTS, sheet, from + (column & -LANES) * Slots.MAX + slot * LANES + column % LANES),
                        VectorMask.fromLong(INTS, cells >>> column));
                VectorMask<Integer> counts = code.lanewise(XOR, zero).or(unknown).compare(NE, 0);
                least = least.blend(least.min(code), counts);
                greatest = greatest.blend(greatest.max(code), counts);
                neverZero = IntVector.zero(INTS).blend(neverZero, counts);
                belowGap = belowGap.min(code.lanewise(XOR, code.lanewise(ASHR, 31)).sub(1).and(Integer.MAX_VALUE));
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
