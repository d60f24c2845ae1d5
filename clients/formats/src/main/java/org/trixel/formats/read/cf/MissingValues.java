package org.trixel.formats.read.cf;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.trixel.formats.read.array.NumberType;

/**
 * The test for stored numbers that mean "no value": those equal to a mark ({@code _FillValue} or
 * {@code missing_value}), and those outside the valid range. Marks and bounds are first cast to the stored type.
 * {@link ValueDecoder} turns such numbers into NaN.
 */
sealed interface MissingValues {

    /** What tests have met so far. */
    final class Tally {
        /** Finite numbers, other than marks, that lay outside the range. */
        long outOfRange;

        /** Numbers that an earlier release judged otherwise. See {@link FormerReadings}. */
        long corrected;
    }

    /**
     * The range is finite, so that infinities and NaN fall outside it.
     *
     * @param impliedMarks those that no attribute gives: the marks in the other precision, and a default fill beside NaN
     * @param impliedEnds the range's ends in the other precision, which are valid as those are
     */
    record Floats(double[] marks, double min, double max, double[] impliedMarks, double[] impliedEnds)
            implements MissingValues {
        private static final int RUN = 2048;
        /** Added to the bits of a magnitude, this makes only those of NaN negative. */
        private static final int NAN_OVERFLOWS = Integer.MAX_VALUE - Float.floatToRawIntBits(Float.POSITIVE_INFINITY);

        static Floats of(NumberType type, List<Number> marks, List<Number> implied, ValidRange range) {
            double[] stated = finite(type, marks.stream()).toArray();
            return new Floats(
                    stated,
                    finite(type, range.min().stream()).findAny().orElse(-Double.MAX_VALUE),
                    finite(type, range.max().stream()).findAny().orElse(Double.MAX_VALUE),
                    inBothPrecisions(type, Stream.concat(marks.stream(), implied.stream()))
                            .filter(mark -> !contains(stated, mark))
                            .toArray(),
                    inBothPrecisions(type, Stream.concat(range.min().stream(), range.max().stream()))
                            .toArray());
        }

        private static DoubleStream finite(NumberType type, Stream<Number> numbers) {
            return numbers.mapToDouble(number -> cast(type, number))
                    .filter(Double::isFinite)
                    .distinct();
        }

        /**
         * Either the data or the attribute may have passed through float32: 1e30 comes out as 1.0000000150474662e30, and
         * that was written as 1e30. No other number nearby is taken for it.
         */
        static DoubleStream inBothPrecisions(NumberType type, Stream<Number> numbers) {
            return finite(type, numbers)
                    .flatMap(number -> {
                        float narrow = (float) number;
                        if (type != NumberType.FLOAT64
                                || Float.isInfinite(narrow)
                                || Math.abs(narrow) < Float.MIN_NORMAL) {
                            return DoubleStream.of(number);
                        }
                        return DoubleStream.of(
                                number, narrow == number ? Double.parseDouble(Float.toString(narrow)) : narrow);
                    })
                    .distinct();
        }

        void blank(float[] values, Tally tally) {
            int[] bits = new int[Math.min(RUN, values.length)];
            MemorySegment bitsAsMemory = MemorySegment.ofArray(bits);
            for (int from = 0; from < values.length; ) {
                int count = Math.min(RUN, values.length - from);
                // A loop over floatToRawIntBits would not become vector code.
                MemorySegment.copy(values, from, bitsAsMemory, ValueLayout.JAVA_FLOAT, 0, count);
                float largest = largestMagnitude(bits, count);
                if (!admitsUpTo(largest)) {
                    tally.outOfRange += blank(values, from, from + count);
                }
                for (double mark : impliedMarks) {
                    for (int i = from; Math.abs(mark) <= largest && i < from + count; i++) {
                        if (values[i] == mark) {
                            values[i] = Float.NaN;
                            tally.corrected++;
                        }
                    }
                }
                from += count;
            }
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

        void blank(double[] values, Tally tally) {
            double leastMark = DoubleStream.concat(DoubleStream.of(marks), DoubleStream.of(impliedMarks))
                    .map(Math::abs)
                    .min()
                    .orElse(Double.POSITIVE_INFINITY);
            for (int i = 0; i < values.length; i++) {
                double value = values[i];
                boolean isInRange = value >= min && value <= max;
                if (isInRange && Math.abs(value) < leastMark) {
                    continue;
                }
                if (!Double.isFinite(value) || contains(marks, value)) {
                    values[i] = Double.NaN;
                } else if (contains(impliedMarks, value)) {
                    values[i] = Double.NaN;
                    tally.corrected += isInRange ? 1 : 0;
                } else if (!isInRange && contains(impliedEnds, value)) {
                    tally.corrected++;
                } else if (!isInRange) {
                    values[i] = Double.NaN;
                    tally.outOfRange++;
                }
            }
        }

        private boolean isNoMark(double value) {
            return Double.isFinite(value) && !contains(marks, value) && !contains(impliedMarks, value);
        }

        static boolean contains(double[] numbers, double value) {
            for (double number : numbers) {
                if (value == number) {
                    return true;
                }
            }
            return false;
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
        Floats asFloats(double[] impliedMarks) {
            double[] stated = Arrays.stream(marks).asDoubleStream().toArray();
            return new Floats(stated, (double) min, (double) max, impliedMarks, new double[0]);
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
