package org.trixel.piece.codec.value;

import java.util.Arrays;
import org.trixel.piece.codec.Corruption;
import org.trixel.piece.rows.Coding;

/**
 * The lossless mappings from floating-point numbers to whole <i>codes</i> for {@link PackedCodes}, under which close
 * numbers get close codes. As in ALP, numbers that were rounded to a unit become multiples of that unit; all others
 * keep their bits. Each frame takes the first coding that gives all its numbers back exactly. The ordinals are stored,
 * so the order must not change.
 */
enum ValueCoding {
    INTEGER(1),
    /** Float32 values that were rounded to halves, quarters and so on, as in GRIB. */
    BINARY_FRACTIONS(0x1p-10),
    /** Float32 values that were rounded to one decimal place, as rain gauges and many products are. */
    TENTHS(1e-1),
    HUNDREDTHS(1e-2),
    THOUSANDTHS(1e-3),
    TEN_THOUSANDTHS(1e-4),
    /** The number's bits with the sign moved last, so that both signs together cost only one more bit. */
    FLOAT32(Double.NaN),
    /** As {@link #FLOAT32}, and offset so that the codes rise as signed numbers. */
    FLOAT64(Double.NaN);

    private static final ValueCoding[] ALL = values();

    /** Beyond this, the steps of a unit are hardly coarser than those of float32 itself. */
    private static final long MAX_MULTIPLE = 1 << 21;

    private static final long MAX_INTEGER = 1L << 53;

    private static final long FLOAT_INFINITY = 0xFF000000L;
    private static final long DOUBLE_INFINITY = 0xFFE0000000000000L ^ Long.MIN_VALUE;

    private final double unit;

    ValueCoding(double unit) {
        this.unit = unit;
    }

    static ValueCoding numbered(int number) {
        Corruption.check(number < ALL.length, "values have an unknown coding");
        return ALL[number];
    }

    /** Writes the codes of the first coding that gives all of the numbers back exactly, and returns that coding. */
    static ValueCoding encode(double[] numbers, int count, long[] codes) {
        for (ValueCoding coding : ALL) {
            boolean fits = switch (coding) {
                case INTEGER -> encodeIntegers(numbers, count, codes);
                case BINARY_FRACTIONS, TENTHS, HUNDREDTHS, THOUSANDTHS, TEN_THOUSANDTHS ->
                    coding.encodeMultiples(numbers, count, codes);
                case FLOAT32 -> encodeFloats(numbers, count, codes);
                case FLOAT64 -> false;
            };
            if (fits) {
                return coding;
            }
        }
        for (int i = 0; i < count; i++) {
            codes[i] = Long.rotateLeft(Double.doubleToRawLongBits(numbers[i]), 1) ^ Long.MIN_VALUE;
        }
        return FLOAT64;
    }

    /** Likewise for the bits of floats below 2^30. Each code is written less its coding's {@link #bias}. */
    static ValueCoding encode(int[] floats, int count, int[] codes) {
        for (int next = 0; next < FLOAT32.ordinal(); next++) {
            ValueCoding coding = ALL[next];
            if (coding == INTEGER
                    ? encodeIntegers(floats, count, codes)
                    : coding.encodeMultiples(floats, count, codes)) {
                return coding;
            }
        }
        encodeFloats(floats, count, codes);
        return FLOAT32;
    }

    long bias() {
        return this == FLOAT32 ? 1L << 31 : 0;
    }

    /** No encoder writes a code below this. */
    long minCode() {
        return switch (this) {
            case INTEGER, BINARY_FRACTIONS, TENTHS, HUNDREDTHS, THOUSANDTHS, TEN_THOUSANDTHS -> -maxCode();
            case FLOAT32, FLOAT64 -> zeroCode();
        };
    }

    /** Nor one above this. All the codes between the two stand for finite numbers. */
    long maxCode() {
        return switch (this) {
            case INTEGER -> MAX_INTEGER;
            case BINARY_FRACTIONS, TENTHS, HUNDREDTHS, THOUSANDTHS, TEN_THOUSANDTHS -> MAX_MULTIPLE;
            case FLOAT32 -> FLOAT_INFINITY - 1;
            case FLOAT64 -> DOUBLE_INFINITY - 1;
        };
    }

    /** The code of +0. */
    long zeroCode() {
        return this == FLOAT64 ? Long.MIN_VALUE : 0;
    }

    /** Whether every number that these codes can give is a float32. */
    boolean givesFloats(PackedCodes codes) {
        return this == INTEGER ? codes.fitFloat32() : this != FLOAT64;
    }

    void decode(PackedCodes codes, int count, double[] numbers) {
        int distinct = codes.areAllEqual() ? Math.min(1, count) : count;
        switch (this) {
            case INTEGER -> {
                for (int i = 0; i < distinct; i++) {
                    numbers[i] = (double) codes.get(i);
                }
            }
            case BINARY_FRACTIONS, TENTHS, HUNDREDTHS, THOUSANDTHS, TEN_THOUSANDTHS ->
                decodeMultiples(codes, distinct, numbers);
            case FLOAT32 -> decodeFloats(codes, distinct, numbers);
            case FLOAT64 -> {
                for (int i = 0; i < distinct; i++) {
                    numbers[i] = toDouble(codes.get(i));
                }
            }
        }
        if (distinct < count) {
            Arrays.fill(numbers, 1, count, numbers[0]);
        }
    }

    /** As {@link #toMultiple}, in two loops so that the second becomes vector code. */
    private void decodeMultiples(PackedCodes codes, int count, double[] numbers) {
        for (int i = 0; i < count; i++) {
            numbers[i] = (int) codes.get(i);
        }
        double factor = unit;
        for (int i = 0; i < count; i++) {
            numbers[i] = (float) (numbers[i] * factor);
        }
    }

    private static void decodeFloats(PackedCodes codes, int count, double[] numbers) {
        int pairs = codes.comeInPairs() ? count / 2 : 0;
        long lanes = (codes.mask() << codes.shift()) * 0x100000001L;
        long bases = codes.base() * 0x100000001L;
        for (int pair = 0; pair < pairs; pair++) {
            long two = codes.pair(pair, lanes) + bases;
            numbers[2 * pair] = toFloat(two);
            numbers[2 * pair + 1] = toFloat(two >>> Integer.SIZE);
        }
        for (int i = 2 * pairs; i < count; i++) {
            numbers[i] = toFloat(codes.get(i));
        }
    }

    double numberOf(long code) {
        return switch (this) {
            case INTEGER -> (double) code;
            case BINARY_FRACTIONS, TENTHS, HUNDREDTHS, THOUSANDTHS, TEN_THOUSANDTHS -> toMultiple(code);
            case FLOAT32 -> toFloat(code);
            case FLOAT64 -> toDouble(code);
        };
    }

    /** Writes two numbers, in either order, that those of all the codes lie between. They may be infinite. */
    void bound(PackedCodes codes, double[] bounds) {
        long greatest = codes.codeOf(codes.largest());
        if (this == FLOAT64) {
            // The top is rounded up, and may wrap.
            boolean isFinite = Long.compareUnsigned(codes.largest(), maxCode() - codes.base() >>> codes.shift()) <= 0;
            bounds[1] = isFinite ? toDouble(greatest) : Double.POSITIVE_INFINITY;
            bounds[0] = !isFinite || codes.shift() == 0 && !codes.areAllEqual() ? -bounds[1] : toDouble(codes.base());
        } else if (this == FLOAT32) {
            // Codes rise with the magnitude, and their lowest bit is the sign.
            bounds[1] = toFloat(Math.min(greatest, FLOAT_INFINITY | greatest & 1));
            bounds[0] = codes.shift() == 0 && !codes.areAllEqual() ? -bounds[1] : toFloat(codes.base());
        } else {
            bounds[0] = numberOf(codes.base());
            bounds[1] = numberOf(greatest);
        }
    }

    /** A power of two that divides the numbers of all the codes. Only if it {@link #givesFloats}. */
    double quantum(PackedCodes codes) {
        if (this == INTEGER) {
            return 1;
        }
        return Math.ulp(this == FLOAT32 ? toFloat(codes.base()) : toMultiple(Math.max(1, codes.base())));
    }

    Coding.Kind kind() {
        return switch (this) {
            case INTEGER -> Coding.Kind.WHOLE;
            case BINARY_FRACTIONS, TENTHS, HUNDREDTHS, THOUSANDTHS, TEN_THOUSANDTHS -> Coding.Kind.STEPPED;
            case FLOAT32 -> Coding.Kind.FLOAT;
            case FLOAT64 -> Coding.Kind.DOUBLE;
        };
    }

    double unit() {
        return unit;
    }

    private float toMultiple(long code) {
        return (float) ((int) code * unit);
    }

    static float toFloat(long code) {
        return Float.intBitsToFloat(Integer.rotateRight((int) code, 1));
    }

    private static double toDouble(long code) {
        return Double.longBitsToDouble(Long.rotateRight(code ^ Long.MIN_VALUE, 1));
    }

    private static boolean encodeIntegers(double[] numbers, int count, long[] codes) {
        for (int i = 0; i < count; i++) {
            codes[i] = (long) numbers[i];
            if (Math.abs(numbers[i]) > MAX_INTEGER || !haveSameBits((double) codes[i], numbers[i])) {
                return false;
            }
        }
        return true;
    }

    private boolean encodeMultiples(double[] numbers, int count, long[] codes) {
        double perUnit = 1 / unit;
        for (int i = 0; i < count; i++) {
            double code = Math.rint(numbers[i] * perUnit);
            codes[i] = (long) code;
            if (Math.abs(code) > MAX_MULTIPLE || !haveSameBits(toMultiple(codes[i]), numbers[i])) {
                return false;
            }
        }
        return true;
    }

    private static boolean encodeFloats(double[] numbers, int count, long[] codes) {
        for (int i = 0; i < count; i++) {
            float narrow = (float) numbers[i];
            if (narrow != numbers[i]) {
                return false;
            }
            codes[i] = Integer.toUnsignedLong(Integer.rotateLeft(Float.floatToRawIntBits(narrow), 1));
        }
        return true;
    }

    private static boolean encodeIntegers(int[] floats, int count, int[] codes) {
        for (int i = 0; i < count; i++) {
            codes[i] = (int) Float.intBitsToFloat(floats[i]);
            if (Float.floatToRawIntBits((float) codes[i]) != floats[i]) {
                return false;
            }
        }
        return true;
    }

    private boolean encodeMultiples(int[] floats, int count, int[] codes) {
        double perUnit = 1 / unit;
        for (int i = 0; i < count; i++) {
            double code = Math.rint(Float.intBitsToFloat(floats[i]) * perUnit);
            codes[i] = (int) code;
            if (Math.abs(code) > MAX_MULTIPLE || Float.floatToRawIntBits(toMultiple(codes[i])) != floats[i]) {
                return false;
            }
        }
        return true;
    }

    private static void encodeFloats(int[] floats, int count, int[] codes) {
        for (int i = 0; i < count; i++) {
            codes[i] = Integer.rotateLeft(floats[i], 1) ^ Integer.MIN_VALUE;
        }
    }

    /** Unlike {@code ==}, this tells the two zeros apart. */
    private static boolean haveSameBits(double left, double right) {
        return Double.doubleToRawLongBits(left) == Double.doubleToRawLongBits(right);
    }
}
