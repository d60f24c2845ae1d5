package org.trixel.piece.codec.value;

import static jdk.incubator.vector.VectorOperators.F2D;
import static jdk.incubator.vector.VectorOperators.LT;
import static jdk.incubator.vector.VectorOperators.NE;
import static org.trixel.piece.simd.PreferredSpecies.BYTES;
import static org.trixel.piece.simd.PreferredSpecies.DOUBLES;
import static org.trixel.piece.simd.PreferredSpecies.FLOATS;
import static org.trixel.piece.simd.PreferredSpecies.LONGS;

import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorShuffle;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;
import org.trixel.piece.codec.bitmap.BitStreams;
import org.trixel.piece.codec.bitmap.BitmapLoops;
import org.trixel.piece.codec.bitmap.CellMask;

/**
 * The SIMD version of {@link ValueLoops}. It unpacks all of a frame's floats, which on vectors costs less than finding
 * a few. It then lists the <i>octets</i>, the bytes of the bitmap, that have wanted cells, and handles the eight cells
 * of each at once.
 */
public final class VectorValueLoops extends ValueLoops {
    private static final VectorSpecies<Float> EIGHT_FLOATS = FloatVector.SPECIES_256;
    private static final VectorSpecies<Integer> EIGHT_INTS = IntVector.SPECIES_256;
    /** Otherwise an octet takes two vectors of doubles, and no instruction compresses bytes. */
    private static final boolean IS_WIDE = DOUBLES.length() == Byte.SIZE;

    private static final int OCTETS = CellMask.MAX_CELLS / Byte.SIZE;

    /** Unpacking this many values costs as much as decoding an octet's on their own. */
    private static final int VALUES_AN_OCTET_PAYS_FOR = 128;

    private static final VectorShuffle<Float> UPPER_HALF = VectorShuffle.iota(EIGHT_FLOATS, 4, 1, true);
    private static final int[] PLACES = IntStream.range(0, CellMask.MAX_CELLS).toArray();
    private static final byte[] OCTET_NUMBERS = new byte[OCTETS];
    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

    static {
        IntStream.range(0, OCTETS).forEach(octet -> OCTET_NUMBERS[octet] = (byte) octet);
    }

    private static final class Scratch {
        final byte[] octets = new byte[OCTETS];
        final float[] floats = new float[CellMask.MAX_CELLS + Long.SIZE];
        final int[] firstRanks = new int[BitStreams.WORDS];
        final long[] stream = new long[BitStreams.WORDS + 1];
        /** Whose floats these are. A frame has new codes each time that it is moved to. */
        @Nullable
        PackedCodes unpacked;

        /** Returns false if so few octets are not worth it. */
        @SuppressWarnings("ReferenceEquality") // Equal codes may be of another frame, in a buffer that was reused.
        boolean unpack(FrameReader frame, int octetCount) {
            if (unpacked == frame.codes()) {
                return true;
            }
            if (octetCount * VALUES_AN_OCTET_PAYS_FOR < frame.nonZeroCount() || !frame.givesFloats()) {
                return false;
            }
            frame.floats(floats, 0);
            long[] nonZero = frame.nonZero();
            for (int word = 0, rank = 0; word < BitStreams.WORDS; rank += Long.bitCount(nonZero[word++])) {
                firstRanks[word] = rank;
            }
            unpacked = frame.codes();
            return true;
        }
    }

    @Override
    public int pick(FrameReader frame, long[] chosen, int[] places, double[] numbers, int at) {
        Scratch scratch = SCRATCH.get();
        int count = listOctets(chosen, chosen, scratch.octets);
        int reach = at + Math.min(Byte.SIZE * count, BitmapLoops.KERNELS.best().count(chosen) + Byte.SIZE);
        return reach <= Math.min(places.length, numbers.length) && scratch.unpack(frame, count)
                ? pick(scratch, count, frame.nonZero(), chosen, places, numbers, at)
                : super.pick(frame, chosen, places, numbers, at);
    }

    @Override
    public void retain(FrameReader frame, double limit, boolean keepsBelow, long[] cells) {
        Scratch scratch = SCRATCH.get();
        long[] nonZero = frame.nonZero();
        int count = listOctets(cells, nonZero, scratch.octets);
        if (count > 0 && scratch.unpack(frame, count)) {
            float leastNotBelow = (float) limit < limit ? Math.nextUp((float) limit) : (float) limit;
            long[] failed = scratch.stream;
            findBelow(scratch.floats, frame.nonZeroCount(), leastNotBelow, keepsBelow ? -1 : 0, failed);
            for (int word = 0; word < BitStreams.WORDS; word++) {
                int rank = scratch.firstRanks[word];
                long bits =
                        failed[rank >> 6] >>> rank | failed[Math.min(BitStreams.WORDS, (rank >> 6) + 1)] << 1 << ~rank;
                cells[word] &= ~Long.expand(bits, nonZero[word]);
            }
        } else if (count > 0) {
            super.retain(frame, limit, keepsBelow, cells);
        }
    }

    /** Lists the octets in which two bitmaps share cells, and returns their number. */
    private static int listOctets(long[] first, long[] second, byte[] octets) {
        int count = 0;
        for (int word = 0; word < BitStreams.WORDS; word += LONGS.length()) {
            VectorMask<Byte> wanted = LongVector.fromArray(LONGS, first, word)
                    .and(LongVector.fromArray(LONGS, second, word))
                    .reinterpretAsBytes()
                    .compare(NE, (byte) 0);
            if (IS_WIDE) {
                ByteVector.fromArray(BYTES, OCTET_NUMBERS, word * Long.BYTES)
                        .compress(wanted)
                        .intoArray(octets, count);
                count += wanted.trueCount();
            } else {
                count = listWords(wanted.toLong(), word, octets, count);
            }
        }
        return count;
    }

    /** Takes a byte of marks for each of four words. */
    private static int listWords(long marks, int firstWord, byte[] octets, int count) {
        for (int word = firstWord; word < firstWord + 4; word++, marks >>>= Byte.SIZE) {
            count = OctetLoops.list((int) marks & 0xFF, word, octets, count);
        }
        return count;
    }

    private static int pick(
            Scratch scratch, int count, long[] nonZero, long[] chosen, int[] places, double[] numbers, int at) {
        byte[] octets = scratch.octets;
        int[] firstRanks = scratch.firstRanks;
        float[] floats = scratch.floats;
        for (int i = 0; i < count; i++) {
            int place = (octets[i] & 0xFF) * Byte.SIZE;
            long coded = nonZero[place >> 6];
            long wanted = chosen[place >> 6] >>> place & 0xFF;
            int rank = firstRanks[place >> 6] + Long.bitCount(coded & (1L << place) - 1);
            FloatVector picked = FloatVector.fromArray(EIGHT_FLOATS, floats, rank)
                    .compress(VectorMask.fromLong(EIGHT_FLOATS, Long.compress(wanted, coded >>> place)));
            ((DoubleVector) picked.convertShape(F2D, DOUBLES, 0)).intoArray(numbers, at);
            if (!IS_WIDE) {
                ((DoubleVector) picked.rearrange(UPPER_HALF).convertShape(F2D, DOUBLES, 0)).intoArray(numbers, at + 4);
            }
            IntVector.fromArray(EIGHT_INTS, PLACES, place)
                    .compress(VectorMask.fromLong(EIGHT_INTS, wanted))
                    .intoArray(places, at);
            at += Long.bitCount(wanted);
        }
        return at;
    }

    /** Writes a stream of {@link BitStreams}, each turned over if {@code flip} is all ones. */
    private static void findBelow(float[] floats, int count, float limit, long flip, long[] stream) {
        for (int i = 0; i < count; i += Long.SIZE) {
            long below = 0;
            for (int lane = 0; lane < Long.SIZE; lane += FLOATS.length()) {
                below |= FloatVector.fromArray(FLOATS, floats, i + lane)
                                .compare(LT, limit)
                                .toLong()
                        << lane;
            }
            stream[i >> 6] = below ^ flip;
        }
    }
}
