package org.trixel.protocol;

import static com.google.common.base.Preconditions.checkState;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/**
 * The packing {@code FLOAT_PLANES}, which {@code result.proto} describes. Zeros and missing values become bits, and the
 * rest are shuffled into byte planes. A mean is sent as its sum, if its count is another entry: an exact sum of float32s
 * has a short mantissa, which the division fills with noise. The sum is found from the two, and checked.
 */
final class FloatPlanes {
    static final int NO_DIVISOR = -1;

    private static final int HEADER_BYTES = 3 * Integer.BYTES;
    private static final long MISSING = Double.doubleToRawLongBits(Double.NaN);
    private static final long INFINITY = Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);
    private static final int SAMPLE = 32;

    private final double[] values;
    private final int from;
    private final int count;
    private final long[] stored;
    private final long[] missing;

    /** The bits of the numbers that are stored. */
    private final long[] numbers;

    private int size;
    private int divisor = NO_DIVISOR;

    FloatPlanes(double[] values, int from, int to) {
        this.values = values;
        this.from = from;
        count = to - from;
        stored = new long[Math.ceilDiv(count, Long.SIZE)];
        missing = new long[stored.length];
        numbers = new long[count + 1];
        for (int word = 0; word < stored.length; word++) {
            classify(word);
        }
    }

    /** No branch, since wet and dry groups come in no order. */
    private void classify(int word) {
        long areStored = 0;
        long areMissing = 0;
        int next = size;
        for (int i = word * Long.SIZE, end = Math.min(count, i + Long.SIZE); i < end; i++) {
            long bits = Double.doubleToRawLongBits(values[from + i]);
            long isPresent = isNotZero(bits ^ MISSING);
            long isStored = isNotZero(bits) & isPresent;
            numbers[next] = bits;
            next += (int) isStored;
            areStored |= isStored << i;
            areMissing |= (isPresent ^ 1) << i;
        }
        stored[word] = areStored;
        missing[word] = areMissing;
        size = next;
    }

    private static long isNotZero(long bits) {
        return (bits | -bits) >>> 63;
    }

    /** Stores numerators from now on, if that saves bytes and gives every value back. Says whether it does. */
    boolean tryDivisor(int entry, double[] divisors) {
        if (!shortensSample(divisors) || !suitsZeros(divisors)) {
            return false;
        }
        long[] numerators = new long[size];
        long[] others = new long[missing.length];
        for (int word = 0, next = 0; word < stored.length; word++) {
            int first = from + word * Long.SIZE;
            for (long left = missing[word]; left != 0; left &= left - 1) {
                others[word] |= divisors[first + Long.numberOfTrailingZeros(left)] == 0 ? 0 : Long.lowestOneBit(left);
            }
            for (long left = stored[word]; left != 0; left &= left - 1) {
                int group = first + Long.numberOfTrailingZeros(left);
                double numerator = shortened(values[group] * divisors[group]);
                if (numerator / divisors[group] != values[group]) {
                    numerator = values[group] * divisors[group];
                    if (numerator / divisors[group] != values[group]) {
                        return false;
                    }
                }
                numerators[next++] = Double.doubleToRawLongBits(numerator);
            }
        }
        System.arraycopy(numerators, 0, numbers, 0, size);
        System.arraycopy(others, 0, missing, 0, others.length);
        divisor = entry;
        return true;
    }

    /** Whether no divisor is negative or missing, and each group whose divisor is 0 is missing. Then zeros stay zeros. */
    private boolean suitsZeros(double[] divisors) {
        long faults = 0;
        for (int i = from; i < from + count; i++) {
            long bits = Double.doubleToRawLongBits(divisors[i]);
            long unlike = Double.doubleToRawLongBits(values[i]) ^ MISSING;
            faults |= bits | INFINITY - bits | bits - 1 & (unlike | -unlike);
        }
        return faults >= 0;
    }

    private boolean shortensSample(double[] divisors) {
        int tried = 0;
        int shorter = 0;
        for (int word = 0; word < stored.length; word += Math.ceilDiv(stored.length, SAMPLE)) {
            if (stored[word] != 0) {
                int group = from + word * Long.SIZE + Long.numberOfTrailingZeros(stored[word]);
                double value = values[group];
                tried++;
                shorter += shortened(value) != value && shortened(value * divisors[group]) / divisors[group] == value
                        ? 1
                        : 0;
            }
        }
        return 2 * shorter > tried;
    }

    /** The nearest number whose lowest byte is 0. */
    private static double shortened(double number) {
        return Double.longBitsToDouble(Double.doubleToRawLongBits(number) + 0x80 & -0x100L);
    }

    /** The content, in parts that are best compressed each on its own. */
    void writeTo(List<byte[]> parts) {
        long used = 0;
        for (int i = 0; i < size; i++) {
            used |= numbers[i];
        }
        int lowest = Long.numberOfTrailingZeros(used) / Byte.SIZE;
        byte[] head = new byte[HEADER_BYTES + 2 * Long.BYTES * stored.length];
        littleEndian(head)
                .putInt(size)
                .putInt(Long.BYTES - lowest)
                .putInt(divisor)
                .asLongBuffer()
                .put(stored)
                .put(missing);
        parts.add(head);
        for (int plane = lowest; plane < Long.BYTES; plane++) {
            parts.add(planeOf(numbers, size, plane * Byte.SIZE));
        }
    }

    private static byte[] planeOf(long[] numbers, int size, int shift) {
        byte[] plane = new byte[size];
        for (int i = 0; i < size; i++) {
            plane[i] = (byte) (numbers[i] >>> shift);
        }
        return plane;
    }

    /** No content for so many groups is longer. */
    static int maxBytes(int groups) {
        return HEADER_BYTES + Long.BYTES * (groups + 2 * Math.ceilDiv(groups, Long.SIZE));
    }

    /** Sets the values, which must be 0, or their numerators. Returns the entry of their divisors. */
    static int read(byte[] content, int length, double[] values) {
        ByteBuffer in = littleEndian(content);
        int size = in.getInt();
        int planes = in.getInt();
        int divisor = in.getInt();
        long[] stored = new long[Math.ceilDiv(values.length, Long.SIZE)];
        long[] missing = new long[stored.length];
        in.asLongBuffer().get(stored).get(missing);
        int start = HEADER_BYTES + 2 * Long.BYTES * stored.length;
        checkState(
                size >= 0 && planes >= 0 && planes <= Long.BYTES && length == start + (long) planes * size,
                "A packed block has %s bytes, which does not fit its header",
                length);
        long[] numbers = new long[size];
        for (int plane = 0; plane < planes; plane++) {
            addPlane(content, start + plane * size, (Long.BYTES - planes + plane) * Byte.SIZE, numbers);
        }
        for (int word = 0, next = 0; word < stored.length; word++) {
            for (long left = stored[word]; left != 0; left &= left - 1) {
                values[word * Long.SIZE + Long.numberOfTrailingZeros(left)] = Double.longBitsToDouble(numbers[next++]);
            }
            for (long left = missing[word]; left != 0; left &= left - 1) {
                values[word * Long.SIZE + Long.numberOfTrailingZeros(left)] = Double.NaN;
            }
        }
        return divisor;
    }

    private static void addPlane(byte[] content, int start, int shift, long[] numbers) {
        for (int i = 0; i < numbers.length; i++) {
            numbers[i] |= (content[start + i] & 0xffL) << shift;
        }
    }

    static void divide(double[] numerators, double[] divisors) {
        for (int i = 0; i < numerators.length; i++) {
            // Processors differ in the NaN that they make, so it must be replaced.
            numerators[i] = Double.longBitsToDouble(canonical(Double.doubleToRawLongBits(numerators[i] / divisors[i])));
        }
    }

    private static long canonical(long bits) {
        long isMissing = INFINITY - (bits & Long.MAX_VALUE) >> 63;
        return bits & ~isMissing | MISSING & isMissing;
    }

    private static ByteBuffer littleEndian(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
