package org.trixel.formats.read.cf;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.trixel.formats.read.array.NumberType;

/**
 * The test for stored numbers that mean "no value": those equal to a mark ({@code _FillValue} or
 * {@code missing_value}), and those outside the valid range. Marks and bounds are first cast to the stored type.
 * {@link ValueDecoder} turns such numbers into NaN.
 */
sealed interface MissingValues {

    /** The range is finite, so that infinities and NaN fall outside it. */
    record Floats(double[] marks, double min, double max) implements MissingValues {
        private static final int RUN = 2048;
        /** Added to the bits of a magnitude, this makes only those of NaN negative. */
        private static final int NAN_OVERFLOWS = Integer.MAX_VALUE - Float.floatToRawIntBits(Float.POSITIVE_INFINITY);

        static Floats of(NumberType type, List<Number> marks, Optional<Number> min, Optional<Number> max) {
            return new Floats(
                    marks.stream()
                            .mapToDouble(mark -> cast(type, mark))
                            .filter(Double::isFinite)
                            .distinct()
                            .toArray(),
                    min.map(bound -> cast(type, bound)).filter(Double::isFinite).orElse(-Double.MAX_VALUE),
                    max.map(bound -> cast(type, bound)).filter(Double::isFinite).orElse(Double.MAX_VALUE));
        }

        /** Returns how many finite numbers, other than the marks, lay outside the range. */
        int blank(float[] values) {
            int outside = 0;
            int[] bits = new int[Math.min(RUN, values.length)];
            MemorySegment bitsAsMemory = MemorySegment.ofArray(bits);
            for (int from = 0; from < values.length; ) {
                int count = Math.min(RUN, values.length - from);
                // A loop over floatToRawIntBits would not become vector code.
                MemorySegment.copy(values, from, bitsAsMemory, ValueLayout.JAVA_FLOAT, 0, count);
                if (!admitsUpTo(largestMagnitude(bits, count))) {
                    outside += blank(values, from, from + count);
                }
                from += count;
            }
            return outside;
        }

        boolean admitsUpTo(float magnitude) {
            for (double mark : marks) {
                if (Math.abs((float) mark) <= magnitude) {
                    return false;
                }
            }
            return min <= -magnitude && magnitude <= max;
        }

        /** Of those that are not NaN already. Unlike the test for each number, this runs on vectors. */
        private static float largestMagnitude(int[] bits, int count) {
            int largest = NAN_OVERFLOWS;
            for (int i = 0; i < count; i++) {
                largest = Math.max(largest, (bits[i] & Integer.MAX_VALUE) + NAN_OVERFLOWS);
            }
            return Float.intBitsToFloat(largest - NAN_OVERFLOWS);
        }

        private int blank(float[] values, int from, int to) {
            int outside = 0;
            float low = (float) Math.max(min, -Float.MAX_VALUE);
            float high = (float) Math.min(max, Float.MAX_VALUE);
            // One pass serves the usual case of one mark.
            for (int pass = 0; pass < Math.max(1, marks.length); pass++) {
                float mark = marks.length == 0 ? Float.NaN : (float) marks[pass];
                for (int i = from; i < to; i++) {
                    float value = values[i];
                    if (!(value >= low && value <= high) || value == mark) {
                        outside += value != mark && isNoMark(value) ? 1 : 0;
                        values[i] = Float.NaN;
                    }
                }
            }
            return outside;
        }

        int blank(double[] values) {
            int outside = 0;
            for (int pass = 0; pass < Math.max(1, marks.length); pass++) {
                double mark = marks.length == 0 ? Double.NaN : marks[pass];
                for (int i = 0; i < values.length; i++) {
                    double value = values[i];
                    if (!(value >= min && value <= max) || value == mark) {
                        outside += value != mark && isNoMark(value) ? 1 : 0;
                        values[i] = Double.NaN;
                    }
                }
            }
            return outside;
        }

        private boolean isNoMark(double value) {
            for (double mark : marks) {
                if (value == mark) {
                    return false;
                }
            }
            return Double.isFinite(value);
        }

        static double cast(NumberType type, Number number) {
            return switch (type) {
                case FLOAT16 -> Float.float16ToFloat(Float.floatToFloat16(number.floatValue()));
                case FLOAT32 -> number.floatValue();
                default -> number.doubleValue();
            };
        }
    }

    /**
     * An attribute is cast by dropping its fraction. A mark keeps its bits if only its sign does not suit the type. Any
     * other number that the type cannot hold marks nothing and bounds nothing.
     *
     * @param flip makes the signed order of 64-bit numbers their unsigned one, where they are unsigned
     */
    record Integers(long[] marks, long min, long max, long flip) implements MissingValues {
        static Integers of(NumberType type, List<Number> marks, Optional<Number> min, Optional<Number> max) {
            long flip = type == NumberType.UINT64 ? Long.MIN_VALUE : 0;
            return new Integers(
                    marks.stream()
                            .flatMap(mark -> cast(type, mark).stream())
                            .mapToLong(mark -> mark)
                            .distinct()
                            .toArray(),
                    min.flatMap(bound -> castBound(type, bound))
                            .map(bound -> bound ^ flip)
                            .orElse(Long.MIN_VALUE),
                    max.flatMap(bound -> castBound(type, bound))
                            .map(bound -> bound ^ flip)
                            .orElse(Long.MAX_VALUE),
                    flip);
        }

        boolean includes(long number) {
            return isMark(number) || (number ^ flip) < min || (number ^ flip) > max;
        }

        boolean isMark(long number) {
            for (long mark : marks) {
                if (number == mark) {
                    return true;
                }
            }
            return false;
        }

        /** The same rule, for integers small enough to be floats exactly. */
        Floats asFloats() {
            return new Floats(Arrays.stream(marks).asDoubleStream().toArray(), (double) min, (double) max);
        }

        private static Optional<Long> castBound(NumberType type, Number bound) {
            boolean isNegative = bound.doubleValue() <= -1;
            return cast(type, bound).filter(cast -> type.isUnsigned() ? !isNegative : (cast < 0) == isNegative);
        }

        private static Optional<Long> cast(NumberType type, Number number) {
            if (!Double.isFinite(number.doubleValue())) {
                return Optional.empty();
            }
            boolean isFloat = number instanceof Float || number instanceof Double;
            BigInteger whole =
                    (isFloat ? new BigDecimal(number.doubleValue()) : new BigDecimal(number.toString())).toBigInteger();
            int bits = 8 * type.bytes();
            if (whole.bitLength() > (whole.signum() < 0 ? bits - 1 : bits)) {
                return Optional.empty();
            }
            long high = whole.longValue() << (64 - bits);
            return Optional.of(type.isUnsigned() ? high >>> (64 - bits) : high >> (64 - bits));
        }
    }
}
