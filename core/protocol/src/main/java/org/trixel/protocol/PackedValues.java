package org.trixel.protocol;

import static com.google.common.base.Preconditions.checkState;

import com.github.luben.zstd.Zstd;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.trixel.protocol.v1.BlockProto;

/** Lossless compression of one entry's values in a block. {@code result.proto} describes each packing. */
final class PackedValues {
    private static final int ZSTD_LEVEL = 1;

    private PackedValues() {}

    /** Adds an entry to the block. */
    static void pack(double[] values, int from, int to, BlockProto.Builder block) {
        long first = Double.doubleToRawLongBits(values[from]);
        boolean isConstant = true;
        boolean areWhole = true;
        for (int i = from; i < to && (isConstant || areWhole); i++) {
            long bits = Double.doubleToRawLongBits(values[i]);
            isConstant &= bits == first;
            areWhole &= bits == Double.doubleToRawLongBits((int) values[i]);
        }
        if (isConstant) {
            packConstant(values[from], block);
        } else if (areWhole) {
            block.addPackings(BlockProto.Packing.INTEGER_PLANES).addValues(compress(planesOf(values, from, to)));
        } else {
            block.addPackings(BlockProto.Packing.ZSTD).addValues(compress(bytesOf(values, from, to)));
        }
    }

    static void packConstant(double value, BlockProto.Builder block) {
        block.addPackings(BlockProto.Packing.CONSTANT)
                .addValues(UnsafeByteOperations.unsafeWrap(bytesOf(new double[] {value}, 0, 1)));
    }

    static double[] unpack(BlockProto block, int entry) {
        ByteString packed = block.getValues(entry);
        int count = block.getPackedGroups();
        return switch (block.getPackings(entry)) {
            case CONSTANT -> {
                double[] values = new double[count];
                Arrays.fill(values, valuesOf(packed.asReadOnlyByteBuffer())[0]);
                yield values;
            }
            case ZSTD -> valuesOf(ByteBuffer.wrap(decompress(packed, count * Double.BYTES)));
            case INTEGER_PLANES -> fromPlanes(decompress(packed, count * Integer.BYTES));
            case UNRECOGNIZED -> throw new IllegalArgumentException("A block has an unknown packing");
        };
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
            int value = (int) values[from + i];
            planes[i] = (byte) value;
            planes[count + i] = (byte) (value >> 8);
            planes[2 * count + i] = (byte) (value >> 16);
            planes[3 * count + i] = (byte) (value >> 24);
        }
        return planes;
    }

    private static double[] fromPlanes(byte[] planes) {
        int count = planes.length / Integer.BYTES;
        double[] values = new double[count];
        for (int i = 0; i < count; i++) {
            values[i] = Ints.fromBytes(planes[3 * count + i], planes[2 * count + i], planes[count + i], planes[i]);
        }
        return values;
    }

    private static ByteString compress(byte[] bytes) {
        return UnsafeByteOperations.unsafeWrap(Zstd.compress(bytes, ZSTD_LEVEL));
    }

    private static byte[] decompress(ByteString packed, int length) {
        byte[] bytes = Zstd.decompress(packed.toByteArray(), length);
        checkState(bytes.length == length, "A packed block has %s bytes instead of %s", bytes.length, length);
        return bytes;
    }
}
