package org.trixel.ingest.slab;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;

/** Encodes and decodes the arrays in a slab: little-endian numbers, optionally compressed with Zstandard. */
final class SlabArrays {
    /** The limit on all of a slab's arrays together, before compression. */
    static final int MAX_SLAB_BYTES = 4 << 20;

    /** A fast level: it only has to squeeze out plain repetition, faster than a network carries them. */
    private static final int ZSTD_LEVEL = -1;

    private SlabArrays() {}

    /** The bytes that a slab holds for each cell's position and time. */
    static int positionBytes(Geometry geometry) {
        return switch (geometry) {
            case RectilinearGrid _ -> 0;
            case Geometry.CurvilinearGrid _ -> 2 * Integer.BYTES;
            case Geometry.Swath _ -> 2 * Integer.BYTES + Long.BYTES;
        };
    }

    static ByteBuffer allocate(int bytes) {
        return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    static int bytesOfOne(LayerValues values) {
        return values instanceof LayerValues.Doubles ? Double.BYTES : Float.BYTES;
    }

    static ByteBuffer of(float[] values, int first, int count) {
        ByteBuffer numbers = allocate(count * Float.BYTES);
        numbers.asFloatBuffer().put(values, first, count);
        return numbers;
    }

    static ByteBuffer of(double[] values, int first, int count) {
        ByteBuffer numbers = allocate(count * Double.BYTES);
        numbers.asDoubleBuffer().put(values, first, count);
        return numbers;
    }

    static ByteBuffer of(long[] values, int first, int count) {
        ByteBuffer numbers = allocate(count * Long.BYTES);
        numbers.asLongBuffer().put(values, first, count);
        return numbers;
    }

    static ByteBuffer of(int[] values, int first, int count) {
        ByteBuffer numbers = allocate(count * Integer.BYTES);
        numbers.asIntBuffer().put(values, first, count);
        return numbers;
    }

    static ByteBuffer of(short[] values, int count) {
        ByteBuffer numbers = allocate(count * Short.BYTES);
        numbers.asShortBuffer().put(values, 0, count);
        return numbers;
    }

    @SuppressWarnings("ByteBufferBackingArray") // Every buffer comes from allocate(), so it is the whole of its array.
    static ByteString encode(ByteBuffer numbers, boolean isCompressed) {
        return UnsafeByteOperations.unsafeWrap(
                isCompressed ? Zstd.compress(numbers.array(), ZSTD_LEVEL) : numbers.array());
    }

    /**
     * Throws {@link IllegalArgumentException} unless the array decodes to exactly {@code bytes}. Never allocates more.
     */
    static ByteBuffer decode(ByteString array, int bytes, boolean isCompressed) {
        try {
            ByteBuffer numbers = isCompressed
                    ? ByteBuffer.wrap(Zstd.decompress(array.toByteArray(), bytes))
                    : array.asReadOnlyByteBuffer().slice();
            if (numbers.remaining() != bytes) {
                throw new IllegalArgumentException(
                        "an array has %d bytes instead of %d".formatted(numbers.remaining(), bytes));
            }
            return numbers.order(ByteOrder.LITTLE_ENDIAN);
        } catch (ZstdException e) {
            throw new IllegalArgumentException(
                    "an array is no Zstandard frame of %d bytes (%s)".formatted(bytes, e.getMessage()), e);
        }
    }
}
