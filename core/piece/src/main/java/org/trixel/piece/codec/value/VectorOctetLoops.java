package org.trixel.piece.codec.value;

import static jdk.incubator.vector.VectorOperators.AND_NOT;
import static jdk.incubator.vector.VectorOperators.D2F;
import static jdk.incubator.vector.VectorOperators.F2D;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.LT;
import static jdk.incubator.vector.VectorOperators.NE;
import static org.trixel.piece.simd.LaneMasks.INT_MASKS;
import static org.trixel.piece.simd.LaneMasks.LONG_MASKS;
import static org.trixel.piece.simd.PreferredSpecies.BYTES;
import static org.trixel.piece.simd.PreferredSpecies.DOUBLES;
import static org.trixel.piece.simd.PreferredSpecies.HALF_FLOATS;
import static org.trixel.piece.simd.PreferredSpecies.INTS;
import static org.trixel.piece.simd.PreferredSpecies.LONGS;

import java.util.Arrays;
import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import org.trixel.model.cells.Packing;
import org.trixel.piece.codec.LittleEndian;
import org.trixel.piece.codec.bitmap.BitStreams;

/**
 * The SIMD version of {@link OctetLoops}. A lane is a column. One load holds all the codes of an octet, a permutation
 * gives each lane the two ints that its code lies in, and integer arithmetic makes a double of it. Tables stand in for
 * the masks and expansions that AVX2 lacks.
 */
final class VectorOctetLoops extends OctetLoops {
    private static final int LANES = LONGS.length();
    private static final boolean IS_WIDE = LANES == Byte.SIZE;
    private static final int ALL_LANES = (1 << LANES) - 1;

    // What a frame's values need, as bits of one number, which keeps registers free.
    private static final int FLOAT = 1;
    private static final int MULTIPLY = 2;
    private static final int UNPACK = 4;
    private static final int SPLIT = 8;
    private static final int TEST = 16;

    /** The bits of a whole number below this are those of its sum with this. */
    private static final double WHOLE = 0x1p52;
    /** Added to a code of {@link ValueCoding#FLOAT32}, this gives its exponent the bias of a double's. */
    private static final long REBIAS = (long) (Double.MAX_EXPONENT - Float.MAX_EXPONENT) << 24;

    private static final int MORE_DIGITS = Double.PRECISION - Float.PRECISION;
    private static final long LEAST_NORMAL_CODE = 1 << 24;

    /** For each byte of a bitmap and each of its bits, twice over, the number of bits that are set below it. */
    private static final int[] RANKS = IntStream.range(0, 256 * 2 * Byte.SIZE)
            .map(i -> Integer.bitCount(i >> 4 & (1 << (i >> 1 & 7)) - 1))
            .toArray();
    /** Tells the second int of each lane from the first. */
    private static final int[] SECONDS =
            IntStream.range(0, 2 * LANES).map(i -> i & 1).toArray();

    private static final byte[] OCTET_NUMBERS = new byte[OctetAdder.OCTETS];

    static {
        IntStream.range(0, OctetAdder.OCTETS).forEach(octet -> OCTET_NUMBERS[octet] = (byte) octet);
    }

    @Override
    boolean select(OctetAdder adder, long[] missing, long[] nonZero, long[] kept, int from) {
        LongVector keepsZeros = LongVector.broadcast(LONGS, adder.keepsZeros);
        LongVector any = LongVector.zero(LONGS);
        for (int word = 0; word < BitStreams.WORDS; word += LANES) {
            LongVector cells = LongVector.fromArray(LONGS, kept, from + word);
            cells.lanewise(AND_NOT, LongVector.fromArray(LONGS, missing, word))
                    .and(keepsZeros)
                    .intoArray(adder.counted, adder.countedAt + word);
            LongVector wanted = cells.and(LongVector.fromArray(LONGS, nonZero, word));
            wanted.intoArray(adder.wanted, word);
            any = any.or(wanted);
        }
        return any.compare(NE, 0).anyTrue();
    }

    @Override
    int list(long[] cells, byte[] lanes, byte[] octets, int width) {
        int count = 0;
        for (int word = 0; word < BitStreams.WORDS; word += LANES) {
            ByteVector bytes = LongVector.fromArray(LONGS, cells, word).reinterpretAsBytes();
            bytes.intoArray(lanes, word * Long.BYTES);
            long marks = firstsOf(bytes.compare(NE, (byte) 0).toLong(), width);
            if (IS_WIDE) {
                ByteVector.fromArray(BYTES, OCTET_NUMBERS, word * Long.BYTES)
                        .compress(VectorMask.fromLong(BYTES, marks))
                        .intoArray(octets, count);
                count += Long.bitCount(marks);
            } else {
                int bits = (int) marks;
                for (int next = 0; bits != 0 && next < LANES; next++) {
                    count = list(bits >>> next * Byte.SIZE & 0xFF, word + next, octets, count);
                }
            }
        }
        return count;
    }

    private static boolean suits(FrameReader frame) {
        PackedCodes codes = frame.codes();
        ValueCoding coding = frame.coding();
        return coding != ValueCoding.FLOAT64
                && fitVectors(codes, frame.nonZeroCount())
                && (coding == ValueCoding.FLOAT32
                        ? codes.base() >= LEAST_NORMAL_CODE
                        : codes.base() == (int) codes.base());
    }

    private static boolean fitVectors(PackedCodes codes, int count) {
        return codes.width() + codes.shift() <= Integer.SIZE
                && codes.start() + count * codes.width() / Byte.SIZE + BYTES.length() < codes.bytes().length;
    }

    @Override
    void add(OctetAdder adder, FrameReader frame, int[] starts, double splitter, boolean mustTest) {
        if (suits(frame)) {
            int work = workOf(frame, splitter) | (mustTest ? TEST : 0);
            addOctets(
                    adder,
                    frame.nonZero(),
                    frame.codes(),
                    frame.coding(),
                    frame.packingOrNone(),
                    starts,
                    splitter,
                    work);
        } else {
            super.add(adder, frame, starts, splitter, mustTest);
        }
    }

    @SuppressWarnings("ReferenceEquality") // A frame without packing gives Packing.NONE itself.
    private static int workOf(FrameReader frame, double splitter) {
        ValueCoding coding = frame.coding();
        return (coding == ValueCoding.FLOAT32 ? FLOAT : coding == ValueCoding.INTEGER ? 0 : MULTIPLY)
                | (frame.packingOrNone() == Packing.NONE ? 0 : UNPACK)
                | (splitter == 0 ? 0 : SPLIT);
    }

    @Override
    void addByRank(OctetAdder adder, FrameReader frame, double splitter) {
        if (!suits(frame)) {
            super.addByRank(adder, frame, splitter);
            return;
        }
        PackedCodes codes = frame.codes();
        boolean isFloat = frame.coding() == ValueCoding.FLOAT32;
        addRanks(
                adder,
                codes,
                isFloat ? codes.shift() - 1 + MORE_DIGITS : codes.shift(),
                bitsOf(isFloat ? ValueCoding.toFloat(codes.base()) : WHOLE),
                bitsOf(isFloat ? 0 : WHOLE - (int) codes.base()),
                frame.coding().unit(),
                frame.packingOrNone(),
                splitter,
                workOf(frame, splitter));
    }

    /** A number is the double with the bits {@code (offset << shift) + base}, less the origin. */
    private static void addRanks(
            OctetAdder adder,
            PackedCodes codes,
            long shift,
            long baseBits,
            long originBits,
            double multiplier,
            Packing packing,
            double splitter,
            int work) {
        int width = codes.width();
        IntVector firstBits = IntVector.fromArray(INTS, RANKS, 0xFF << 4).mul(width);
        IntVector laterBits = firstBits.add(LANES * width);
        IntVector seconds = IntVector.fromArray(INTS, SECONDS, 0);
        IntVector firstInts = firstBits.lanewise(LSHR, 5).add(seconds);
        IntVector laterInts = laterBits.lanewise(LSHR, 5).add(seconds);
        LongVector firstMoves = firstBits.reinterpretAsLongs().and(31);
        LongVector laterMoves = laterBits.reinterpretAsLongs().and(31);
        LongVector mask = LongVector.broadcast(LONGS, codes.mask());
        LongVector shifts = LongVector.broadcast(LONGS, shift);
        LongVector base = LongVector.broadcast(LONGS, baseBits);
        DoubleVector origin = LongVector.broadcast(LONGS, originBits).reinterpretAsDoubles();
        DoubleVector unit = LongVector.broadcast(LONGS, bitsOf(multiplier)).reinterpretAsDoubles();
        DoubleVector scale =
                LongVector.broadcast(LONGS, bitsOf(packing.scale())).reinterpretAsDoubles();
        DoubleVector offset =
                LongVector.broadcast(LONGS, bitsOf(packing.offset())).reinterpretAsDoubles();
        DoubleVector split = LongVector.broadcast(LONGS, bitsOf(splitter)).reinterpretAsDoubles();
        byte[] bytes = codes.bytes();
        byte[] octets = adder.octets;
        byte[] lanes = adder.lanes;
        double[] highs = adder.highsByRank;
        double[] lows = adder.lowsByRank;
        for (int i = 0, count = adder.count, start = codes.start(); i < count; i++) {
            int octet = octets[i] & 0xFF;
            IntVector ints =
                    ByteVector.fromArray(BYTES, bytes, start + octet * width).reinterpretAsInts();
            for (int lane = 0; lane < Byte.SIZE; lane += LANES) {
                DoubleVector value = (lane == 0 ? firstInts : laterInts)
                        .selectFrom(ints)
                        .reinterpretAsLongs()
                        .lanewise(LSHR, lane == 0 ? firstMoves : laterMoves)
                        .and(mask)
                        .lanewise(LSHL, shifts)
                        .add(base)
                        .reinterpretAsDoubles()
                        .sub(origin);
                if ((work & MULTIPLY) != 0) {
                    value = (DoubleVector)
                            value.mul(unit).convertShape(D2F, HALF_FLOATS, 0).convertShape(F2D, DOUBLES, 0);
                }
                if ((work & UNPACK) != 0) {
                    value = value.mul(scale).add(offset);
                }
                value = value.reinterpretAsLongs()
                        .and(LongVector.fromArray(LONGS, LONG_MASKS, (lanes[octet] >> lane & ALL_LANES) * LANES))
                        .reinterpretAsDoubles();
                int at = octet * Byte.SIZE + lane;
                if ((work & SPLIT) != 0) {
                    DoubleVector high = value.add(split).sub(split);
                    DoubleVector.fromArray(DOUBLES, lows, at)
                            .add(value.sub(high))
                            .intoArray(lows, at);
                    value = high;
                }
                DoubleVector.fromArray(DOUBLES, highs, at).add(value).intoArray(highs, at);
            }
        }
    }

    @Override
    int wholeLanes() {
        return INTS.length();
    }

    @Override
    void addWholes(OctetAdder adder, PackedCodes codes, int dropped, int first) {
        if (fitVectors(codes, adder.rankedCount)) {
            addInts(adder, codes, dropped, first);
        } else {
            super.addWholes(adder, codes, dropped, first);
        }
    }

    private static void addInts(OctetAdder adder, PackedCodes codes, int dropped, int first) {
        int width = codes.width();
        IntVector firstBits = IntVector.zero(INTS).addIndex(1).mul(width);
        IntVector lows = firstBits.lanewise(LSHR, 5);
        IntVector highs = firstBits.add(Integer.SIZE - 1).lanewise(LSHR, 5);
        IntVector downs = firstBits.and(31);
        IntVector ups = downs.neg().and(31);
        IntVector mask = IntVector.broadcast(INTS, (int) codes.mask());
        IntVector shifts = IntVector.broadcast(INTS, codes.shift() - dropped);
        IntVector base = IntVector.broadcast(INTS, first);
        byte[] bytes = codes.bytes();
        byte[] octets = adder.octets;
        byte[] lanes = adder.lanes;
        int[] totals = adder.wholesByRank;
        for (int i = 0, count = adder.count, start = codes.start(); i < count; i++) {
            int octet = octets[i] & 0xFF;
            IntVector ints =
                    ByteVector.fromArray(BYTES, bytes, start + octet * width).reinterpretAsInts();
            IntVector terms = lows.selectFrom(ints)
                    .lanewise(LSHR, downs)
                    .or(highs.selectFrom(ints).lanewise(LSHL, ups))
                    .and(mask)
                    .lanewise(LSHL, shifts)
                    .add(base);
            IntVector sums = IntVector.fromArray(INTS, totals, octet * Byte.SIZE);
            if (IS_WIDE) {
                sums = sums.add(terms, VectorMask.fromLong(INTS, LittleEndian.intAt(lanes, octet)));
            } else {
                sums = sums.add(terms.and(IntVector.fromArray(INTS, INT_MASKS, (lanes[octet] & 0xFF) * Byte.SIZE)));
            }
            sums.intoArray(totals, octet * Byte.SIZE);
        }
    }

    @Override
    void addMantissas(OctetAdder adder, PackedCodes codes, Packing packing, long bias) {
        if (Long.numberOfTrailingZeros(codes.base()) >= codes.shift()
                && codes.base() == (int) codes.base()
                && fitVectors(codes, adder.rankedCount)) {
            addLongs(
                    adder,
                    codes,
                    bitsOf(WHOLE * (1L << codes.shift()) - (int) codes.base()),
                    bitsOf(packing.scale()),
                    bitsOf(packing.offset()),
                    bias);
        } else {
            super.addMantissas(adder, codes, packing, bias);
        }
    }

    private static void addLongs(
            OctetAdder adder, PackedCodes codes, long originBits, long scaleBits, long offsetBits, long bias) {
        int width = codes.width();
        IntVector firstBits = IntVector.fromArray(INTS, RANKS, 0xFF << 4).mul(width);
        IntVector laterBits = firstBits.add(LANES * width);
        IntVector seconds = IntVector.fromArray(INTS, SECONDS, 0);
        IntVector firstInts = firstBits.lanewise(LSHR, 5).add(seconds);
        IntVector laterInts = laterBits.lanewise(LSHR, 5).add(seconds);
        LongVector firstMoves = firstBits.reinterpretAsLongs().and(31);
        LongVector laterMoves = laterBits.reinterpretAsLongs().and(31);
        LongVector mask = LongVector.broadcast(LONGS, codes.mask());
        // The last place of this number is what an offset counts in.
        LongVector whole = LongVector.broadcast(LONGS, bitsOf(WHOLE * (1L << codes.shift())));
        DoubleVector origin = LongVector.broadcast(LONGS, originBits).reinterpretAsDoubles();
        DoubleVector scale = LongVector.broadcast(LONGS, scaleBits).reinterpretAsDoubles();
        DoubleVector offset = LongVector.broadcast(LONGS, offsetBits).reinterpretAsDoubles();
        LongVector biases = LongVector.broadcast(LONGS, bias);
        byte[] bytes = codes.bytes();
        byte[] octets = adder.octets;
        byte[] lanes = adder.lanes;
        long[] totals = adder.mantissasByRank;
        for (int i = 0, count = adder.count, start = codes.start(); i < count; i++) {
            int octet = octets[i] & 0xFF;
            IntVector ints =
                    ByteVector.fromArray(BYTES, bytes, start + octet * width).reinterpretAsInts();
            for (int lane = 0; lane < Byte.SIZE; lane += LANES) {
                (lane == 0 ? firstInts : laterInts)
                        .selectFrom(ints)
                        .reinterpretAsLongs()
                        .lanewise(LSHR, lane == 0 ? firstMoves : laterMoves)
                        .and(mask)
                        .or(whole)
                        .reinterpretAsDoubles()
                        .sub(origin)
                        .mul(scale)
                        .add(offset)
                        .reinterpretAsLongs()
                        .add(biases)
                        .and(LongVector.fromArray(LONGS, LONG_MASKS, (lanes[octet] >> lane & ALL_LANES) * LANES))
                        .add(LongVector.fromArray(LONGS, totals, octet * Byte.SIZE + lane))
                        .intoArray(totals, octet * Byte.SIZE + lane);
            }
        }
    }

    @Override
    void split(OctetAdder adder, double unit, int lowDigits) {
        LongVector digits = LongVector.broadcast(LONGS, lowDigits);
        LongVector lowMask = LongVector.broadcast(LONGS, (1L << lowDigits) - 1);
        LongVector whole = LongVector.broadcast(LONGS, bitsOf(WHOLE));
        DoubleVector lowUnit = LongVector.broadcast(LONGS, bitsOf(unit)).reinterpretAsDoubles();
        DoubleVector highUnit =
                LongVector.broadcast(LONGS, bitsOf(unit * (1L << lowDigits))).reinterpretAsDoubles();
        for (int rank = 0, end = adder.rankedCount; rank < end; rank += LANES) {
            LongVector total = LongVector.fromArray(LONGS, adder.mantissasByRank, rank);
            total.lanewise(LSHR, digits)
                    .or(whole)
                    .reinterpretAsDoubles()
                    .sub(whole.reinterpretAsDoubles())
                    .mul(highUnit)
                    .add(DoubleVector.fromArray(DOUBLES, adder.highsByRank, rank))
                    .intoArray(adder.highsByRank, rank);
            total.and(lowMask)
                    .or(whole)
                    .reinterpretAsDoubles()
                    .sub(whole.reinterpretAsDoubles())
                    .mul(lowUnit)
                    .add(DoubleVector.fromArray(DOUBLES, adder.lowsByRank, rank))
                    .intoArray(adder.lowsByRank, rank);
            LongVector.zero(LONGS).intoArray(adder.mantissasByRank, rank);
        }
    }

    /** The sums need a vector's room after the last column. */
    @Override
    void fold(double[] byRank, long[] cells, int[] starts, double[] sums) {
        int rank = 0;
        for (int word = 0; word < BitStreams.WORDS; word++) {
            for (long left = cells[word]; left != 0; left &= left + Long.lowestOneBit(left)) {
                int column = Long.numberOfTrailingZeros(left);
                int length = Long.numberOfTrailingZeros(~(left >>> column));
                int at = starts[word] + column;
                for (int i = 0; i < length; i += LANES) {
                    DoubleVector.fromArray(DOUBLES, byRank, rank + i)
                            .reinterpretAsLongs()
                            .and(LongVector.fromArray(
                                    LONGS, LONG_MASKS, ((1 << Math.min(LANES, length - i)) - 1) * LANES))
                            .reinterpretAsDoubles()
                            .add(DoubleVector.fromArray(DOUBLES, sums, at + i))
                            .intoArray(sums, at + i);
                }
                rank += length;
            }
        }
        Arrays.fill(byRank, 0, rank, 0);
    }

    /** Its branches go the same way for a whole frame. Doubles are broadcast as bits, or the JIT would repeat that. */
    private static void addOctets(
            OctetAdder adder,
            long[] nonZero,
            PackedCodes codes,
            ValueCoding coding,
            Packing packing,
            int[] starts,
            double splitter,
            int work) {
        int width = codes.width();
        IntVector seconds = IntVector.fromArray(INTS, SECONDS, 0);
        IntVector widths = IntVector.broadcast(INTS, width);
        LongVector mask = LongVector.broadcast(LONGS, codes.mask());
        LongVector shifts = LongVector.broadcast(LONGS, codes.shift());
        LongVector base = LongVector.broadcast(LONGS, (work & FLOAT) != 0 ? codes.base() + REBIAS : bitsOf(WHOLE));
        DoubleVector origin =
                LongVector.broadcast(LONGS, bitsOf(WHOLE - (int) codes.base())).reinterpretAsDoubles();
        DoubleVector unit = LongVector.broadcast(LONGS, bitsOf(coding.unit())).reinterpretAsDoubles();
        DoubleVector scale =
                LongVector.broadcast(LONGS, bitsOf(packing.scale())).reinterpretAsDoubles();
        DoubleVector offset =
                LongVector.broadcast(LONGS, bitsOf(packing.offset())).reinterpretAsDoubles();
        DoubleVector split = LongVector.broadcast(LONGS, bitsOf(splitter)).reinterpretAsDoubles();
        DoubleVector least = LongVector.broadcast(LONGS, bitsOf(adder.least)).reinterpretAsDoubles();
        DoubleVector limit = LongVector.broadcast(LONGS, bitsOf(adder.limit)).reinterpretAsDoubles();
        byte[] bytes = codes.bytes();
        int firstBit = codes.start() * Byte.SIZE;
        for (int i = 0; i < adder.count; i++) {
            int octet = adder.octets[i] & 0xFF;
            int word = octet >> 3;
            int column = (octet & 7) << 3;
            long coded = nonZero[word];
            int bit = firstBit + width * (adder.firstRanks[word] + Long.bitCount(coded & (1L << column) - 1));
            IntVector ints = ByteVector.fromArray(BYTES, bytes, bit >> 3).reinterpretAsInts();
            IntVector phase = IntVector.broadcast(INTS, bit & 7);
            int ranks = ((int) (coded >>> column) & 0xFF) << 4;
            int at = starts[word] + column;
            for (int lane = 0; lane < Byte.SIZE; lane += LANES) {
                IntVector firstBits = IntVector.fromArray(INTS, RANKS, ranks + 2 * lane)
                        .mul(widths)
                        .add(phase);
                LongVector code = firstBits
                        .lanewise(LSHR, 5)
                        .add(seconds)
                        .selectFrom(ints)
                        .reinterpretAsLongs()
                        .lanewise(LSHR, firstBits.reinterpretAsLongs().and(31))
                        .and(mask)
                        .lanewise(LSHL, shifts)
                        .add(base);
                DoubleVector value;
                if ((work & FLOAT) != 0) {
                    value = code.lanewise(LSHR, 1)
                            .lanewise(LSHL, MORE_DIGITS)
                            .or(code.lanewise(LSHL, 63))
                            .reinterpretAsDoubles();
                } else {
                    value = code.reinterpretAsDoubles().sub(origin);
                    if ((work & MULTIPLY) != 0) {
                        value = (DoubleVector) value.mul(unit)
                                .convertShape(D2F, HALF_FLOATS, 0)
                                .convertShape(F2D, DOUBLES, 0);
                    }
                }
                if ((work & UNPACK) != 0) {
                    value = value.mul(scale).add(offset);
                }
                int taken = adder.lanes[octet] >> lane & ALL_LANES;
                if ((work & TEST) != 0) {
                    long passed = value.compare(GE, least)
                            .and(value.compare(LT, limit))
                            .toLong();
                    adder.counted[adder.countedAt + word] ^= (taken & (adder.keepsZeros ^ passed)) << column + lane;
                    taken &= (int) passed;
                }
                value = value.reinterpretAsLongs()
                        .and(LongVector.fromArray(LONGS, LONG_MASKS, taken * LANES))
                        .reinterpretAsDoubles();
                if ((work & SPLIT) != 0) {
                    DoubleVector high = value.add(split).sub(split);
                    DoubleVector.fromArray(DOUBLES, adder.lows, at + lane)
                            .add(value.sub(high))
                            .intoArray(adder.lows, at + lane);
                    value = high;
                }
                DoubleVector.fromArray(DOUBLES, adder.highs, at + lane)
                        .add(value)
                        .intoArray(adder.highs, at + lane);
            }
        }
    }

    private static long bitsOf(double value) {
        return Double.doubleToRawLongBits(value);
    }
}
