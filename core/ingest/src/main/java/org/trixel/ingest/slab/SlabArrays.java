package org.trixel.ingest.slab;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;

/** Encodes and decodes the arrays in a slab: little-endian numbers, optionally compressed with Zstandard. */
final class SlabArrays {
    /** The limit on all of a slab's arrays together, before compression. */
    static final int MAX_SLAB_BYTES = 4 << 20;

    /** A fast level: it only has to squeeze out the zeros of sparse fields, faster than a network carries them. */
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
