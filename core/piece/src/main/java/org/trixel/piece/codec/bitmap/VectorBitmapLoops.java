package org.trixel.piece.codec.bitmap;

import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.BIT_COUNT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.OR;
import static jdk.incubator.vector.VectorOperators.XOR;
import static org.trixel.piece.simd.LaneMasks.LONG_MASKS;
import static org.trixel.piece.simd.PreferredSpecies.BYTES;
import static org.trixel.piece.simd.PreferredSpecies.LONGS;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import org.trixel.piece.codec.LittleEndian;

/**
 * The SIMD version of {@link BitmapLoops}. It takes four or eight words at a time, with no branch that depends on the
 * data.
 */
public final class VectorBitmapLoops extends BitmapLoops {
    private static final int LANES = LONGS.length();

    /** Narrower processors have no instruction for it. */
    private static final boolean EXPANDS_BYTES = LANES == Byte.SIZE;

    /** A byte and eight of edges for each word. */
    private static final int MAX_BYTES_READ = 9 * BitStreams.WORDS;

    @Override
    public int decodeEdges(byte[] bytes, int start, int full, int mixed, long[] cells, long[] bitmap) {
        if (EXPANDS_BYTES && start + MAX_BYTES_READ <= bytes.length) {
            return decode(bytes, start, full, mixed, cells, bitmap);
        }
        for (int word = 0; word < BitStreams.WORDS; word += LANES) {
            LongVector.fromArray(LONGS, LONG_MASKS, (full >>> word & (1 << LANES) - 1) * LANES)
                    .and(LongVector.fromArray(LONGS, cells, word))
                    .intoArray(bitmap, word);
        }
        return decodeMixed(bytes, start, mixed, cells, bitmap);
    }

    private static int decode(byte[] bytes, int start, int full, int mixed, long[] cells, long[] bitmap) {
        int first = start + Integer.bitCount(mixed);
        int at = first;
        for (int word = 0, next = start; word < BitStreams.WORDS; word += LANES) {
            int mixedHere = mixed >>> word & 0xFF;
            long present = Long.expand(LittleEndian.longAt(bytes, next), EdgeCodedBitmap.BYTE_MASKS[mixedHere]);
            LongVector bits = ByteVector.fromArray(BYTES, bytes, at)
                    .expand(VectorMask.fromLong(BYTES, present))
                    .reinterpretAsLongs()
                    .lanewise(OR, 1L, VectorMask.fromLong(LONGS, full >>> word));
            next += Integer.bitCount(mixedHere);
            at += Long.bitCount(present);
            // A cell is set if there is an odd number of edges up to it.
            bits = bits.lanewise(XOR, bits.lanewise(LSHL, 1));
            bits = bits.lanewise(XOR, bits.lanewise(LSHL, 2));
            bits = bits.lanewise(XOR, bits.lanewise(LSHL, 4));
            bits = bits.lanewise(XOR, bits.lanewise(LSHL, 8));
            bits = bits.lanewise(XOR, bits.lanewise(LSHL, 16));
            bits = bits.lanewise(XOR, bits.lanewise(LSHL, 32));
            bits.and(LongVector.fromArray(LONGS, cells, word)).intoArray(bitmap, word);
        }
        return at - first;
    }

    @Override
    public void test(
            long[][] planes,
            int count,
            int codes,
            long[] missing,
            long whenMissing,
            long[] cells,
            long[] passing,
            int at) {
        if (count > 2) {
            super.test(planes, count, codes, missing, whenMissing, cells, passing, at);
        } else {
            test(planes[0], planes[1], codes, missing, whenMissing, cells, passing, at);
        }
    }

    private static void test(
            long[] lows,
            long[] highs,
            int codes,
            long[] missing,
            long whenMissing,
            long[] cells,
            long[] passing,
            int at) {
        for (int word = 0; word < BitStreams.WORDS; word += LANES) {
            LongVector low = LongVector.fromArray(LONGS, lows, word);
            LongVector ifLow = LongVector.broadcast(LONGS, bit(codes, 0)).bitwiseBlend(bit(codes, 1), low);
            LongVector ifHigh = LongVector.broadcast(LONGS, bit(codes, 2)).bitwiseBlend(bit(codes, 3), low);
            LongVector passed = ifLow.bitwiseBlend(ifHigh, LongVector.fromArray(LONGS, highs, word))
                    .bitwiseBlend(whenMissing, LongVector.fromArray(LONGS, missing, word));
            LongVector.fromArray(LONGS, passing, at + word)
                    .bitwiseBlend(passed, LongVector.fromArray(LONGS, cells, word))
                    .intoArray(passing, at + word);
        }
    }

    @Override
    public int count(long[] bitmap) {
        LongVector counts = LongVector.zero(LONGS);
        for (int word = 0; word < BitStreams.WORDS; word += LANES) {
            counts = counts.add(LongVector.fromArray(LONGS, bitmap, word).lanewise(BIT_COUNT));
        }
        return (int) counts.reduceLanes(ADD);
    }
}
