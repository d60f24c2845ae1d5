package org.trixel.protocol;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.trixel.protocol.v1.BlockProto;
import org.trixel.protocol.v1.BlockProto.Packing;

/** Lossless compression of a block's values. {@code result.proto} describes each packing. */
final class PackedValues {
    /** A whole number that is added to it lands in the low bits. */
    private static final double MAGIC = 0x1.8p52;

    /** So that the work does not grow with the square of the entries. */
    private static final int MAX_DIVISORS_TRIED = 8;

    private PackedValues() {}

    /** Adds some groups of each entry to the block. */
    static void pack(double[][] values, int from, int to, ResultCompression compression, BlockProto.Builder block) {
        Packing ofOthers = compression == ResultCompression.PLANES ? Packing.FLOAT_PLANES : Packing.ZSTD;
        List<Packing> packings = Arrays.stream(values)
                .map(entry -> packingOf(entry, from, to, ofOthers))
                .toList();
        int[] divisors = IntStream.range(0, values.length)
                .filter(entry -> packings.get(entry) != ofOthers)
                .limit(MAX_DIVISORS_TRIED)
                .toArray();
        block.setPackedGroups(to - from).addAllPackings(packings);
        for (int entry = 0; entry < values.length; entry++) {
            block.addValues(
                    switch (packings.get(entry)) {
                        case CONSTANT -> UnsafeByteOperations.unsafeWrap(bytesOf(values[entry], from, from + 1));
                        case ZSTD -> ZstdFrames.compress(List.of(bytesOf(values[entry], from, to)));
                        case INTEGER_PLANES -> ZstdFrames.compress(List.of(planesOf(values[entry], from, to)));
                        case FLOAT_PLANES -> ZstdFrames.compress(floatPlanesOf(values, entry, from, to, divisors));
                        case UNRECOGNIZED -> throw new AssertionError();
                    });
        }
    }

    private static Packing packingOf(double[] values, int from, int to, Packing ofOthers) {
        if (Arrays.equals(values, from, to - 1, values, from + 1, to)) {
            return Packing.CONSTANT;
        }
        int probe = Math.min(to, from + 256);
        return areInts(values, from, probe) && areInts(values, probe, to) ? Packing.INTEGER_PLANES : ofOthers;
    }

    /** All in lanes of 64 bits, so that the compiler uses vectors. */
    private static boolean areInts(double[] values, int from, int to) {
        long least = Double.doubleToRawLongBits(MAGIC + Integer.MIN_VALUE);
        long faults = 0;
        for (int i = from; i < to; i++) {
            double lifted = values[i] + MAGIC;
            faults |= (Double.doubleToRawLongBits(values[i]) ^ Double.doubleToRawLongBits(lifted - MAGIC))
                    | Double.doubleToRawLongBits(lifted) - least >>> Integer.SIZE;
        }
        return faults == 0;
    }

    /** As a cast for a number that an int holds, but without the branches for others. */
    private static int wholeOf(double value) {
        return (int) Double.doubleToRawLongBits(value + MAGIC);
    }

    private static List<byte[]> floatPlanesOf(double[][] values, int entry, int from, int to, int[] divisors) {
        FloatPlanes planes = new FloatPlanes(values[entry], from, to);
        for (int divisor : divisors) {
            if (planes.tryDivisor(divisor, values[divisor])) {
                break;
            }
        }
        List<byte[]> parts = new ArrayList<>();
        planes.writeTo(parts);
        return parts;
    }

    static void packConstant(double value, BlockProto.Builder block) {
        block.addPackings(Packing.CONSTANT)
                .addValues(UnsafeByteOperations.unsafeWrap(bytesOf(new double[] {value}, 0, 1)));
    }

    /** By entry and group. */
    static double[][] unpack(BlockProto block) {
        int count = block.getPackedGroups();
        double[][] values = new double[block.getValuesCount()][count];
        int[] divisors = new int[values.length];
        byte[] content = new byte[FloatPlanes.maxBytes(count)];
        for (int entry = 0; entry < values.length; entry++) {
            ByteString packed = block.getValues(entry);
            divisors[entry] = FloatPlanes.NO_DIVISOR;
            switch (block.getPackings(entry)) {
                case CONSTANT -> Arrays.fill(values[entry], valuesOf(packed.asReadOnlyByteBuffer())[0]);
                case ZSTD -> {
                    checkLength(ZstdFrames.decompress(packed, content), count * Double.BYTES);
                    ByteBuffer.wrap(content)
                            .order(ByteOrder.LITTLE_ENDIAN)
                            .asDoubleBuffer()
                            .get(values[entry]);
                }
                case INTEGER_PLANES -> {
                    checkLength(ZstdFrames.decompress(packed, content), count * Integer.BYTES);
                    fromPlanes(content, values[entry]);
                }
                case FLOAT_PLANES ->
                    divisors[entry] = FloatPlanes.read(content, ZstdFrames.decompress(packed, content), values[entry]);
                case UNRECOGNIZED -> throw new IllegalArgumentException("A block has an unknown packing");
            }
        }
        for (int entry = 0; entry < values.length; entry++) {
            if (divisors[entry] != FloatPlanes.NO_DIVISOR) {
                FloatPlanes.divide(values[entry], values[divisors[entry]]);
            }
        }
        return values;
    }

    /** As little-endian float64. */
    static byte[] bytesOf(double[] values, int from, int to) {
        ByteBuffer bytes = ByteBuffer.allocate((to - from) * Double.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        bytes.asDoubleBuffer().put(values, from, to - from);
        return bytes.array();
    }

    static double[] valuesOf(ByteBuffer bytes) {
        double[] values = new double[bytes.remaining() / Double.BYTES];
        bytes.order(ByteOrder.LITTLE_ENDIAN).asDoubleBuffer().get(values);
        return values;
    }

    private static byte[] planesOf(double[] values, int from, int to) {
        int count = to - from;
        byte[] planes = new byte[count * Integer.BYTES];
        for (int i = 0; i < count; i++) {
            int value = wholeOf(values[from + i]);
            planes[i] = (byte) value;
            planes[count + i] = (byte) (value >> 8);
            planes[2 * count + i] = (byte) (value >> 16);
            planes[3 * count + i] = (byte) (value >> 24);
        }
        return planes;
    }

    private static void fromPlanes(byte[] planes, double[] values) {
        int count = values.length;
        for (int i = 0; i < count; i++) {
            values[i] = Ints.fromBytes(planes[3 * count + i], planes[2 * count + i], planes[count + i], planes[i]);
        }
    }

    private static void checkLength(int length, int expected) {
        checkState(length == expected, "A packed block has %s bytes instead of %s", length, expected);
    }
}
