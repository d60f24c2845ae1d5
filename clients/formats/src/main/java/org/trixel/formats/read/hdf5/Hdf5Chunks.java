package org.trixel.formats.read.hdf5;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.primitives.ImmutableLongArray;
import com.google.common.primitives.Ints;
import io.jhdf.dataset.chunked.Chunk;
import io.jhdf.dataset.chunked.ChunkedDatasetBase;
import io.jhdf.object.message.DataLayoutMessage;
import io.jhdf.object.message.DataLayoutMessage.ChunkedDataLayoutMessageV4;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trixel.formats.read.array.ArrayChunks;
import org.trixel.formats.read.array.StridedView;
import org.trixel.formats.read.array.UnreadableFile;

/**
 * Reads and decodes the chunks of a chunked HDF5 dataset. jHDF's own reads are not used: they give zeros for unwritten
 * chunks, apply filters that a chunk skipped, and verify no checksum.
 */
final class Hdf5Chunks implements ArrayChunks {
    private final Hdf5Storage storage;
    private final int[] shape;
    private final int chunkBytes;
    private final long[] extent;
    private final Supplier<byte[]> fill;
    private final Hdf5Filters filters;
    private final boolean hasPlainEdges;
    private final Supplier<Map<ImmutableLongArray, Chunk>> chunksByOrigin;

    Hdf5Chunks(Hdf5Storage storage, ChunkedDatasetBase dataset, Supplier<byte[]> fill) {
        this.storage = storage;
        this.fill = fill;
        shape = dataset.getChunkDimensions();
        extent = dataset.getDimensionsAsLong();
        if (shape.length != extent.length) {
            throw UnreadableFile.damaged("its chunks have the wrong number of dimensions");
        }
        chunkBytes = ArrayChunks.bytesOf(shape, storage.typeOf(dataset).getSize());
        filters = new Hdf5Filters(dataset.getHeader());
        hasPlainEdges =
                dataset.getHeader().getMessageOfType(DataLayoutMessage.class) instanceof ChunkedDataLayoutMessageV4
                        && HeaderMessages.hasPlainEdgeChunks(
                                storage.structure(), dataset.getHeader().getAddress());
        chunksByOrigin = Suppliers.memoize(() -> new ChunkIndex(storage.structure(), dataset, chunkBytes).read());
    }

    @Override
    public int[] shape() {
        return shape;
    }

    @Override
    public byte @Nullable [] read(int[] index) throws IOException {
        long[] origin = new long[index.length];
        Arrays.setAll(origin, axis -> (long) index[axis] * shape[axis]);
        Chunk chunk = requireNonNull(chunksByOrigin.get()).get(ImmutableLongArray.copyOf(origin));
        if (chunk == null) {
            return null;
        }
        byte[] encoded = storage.bytes().read(storage.offsetOf(chunk.getAddress()), chunk.getSize());
        boolean isPlain = hasPlainEdges
                && IntStream.range(0, shape.length).anyMatch(axis -> origin[axis] + shape[axis] > extent[axis]);
        byte[] decoded = isPlain ? encoded : filters.decode(encoded, chunk.getFilterMask(), chunkBytes);
        if (decoded.length != chunkBytes) {
            throw UnreadableFile.damaged("a chunk has %d bytes in place of %d".formatted(decoded.length, chunkBytes));
        }
        return decoded;
    }

    @Override
    public byte[] fill() {
        return fill.get();
    }

    /** Copies the part of a chunk that lies within the dataset's extent. Elements may have any size, as strings do. */
    void copy(int[] index, StridedView target) throws IOException {
        int rank = shape.length;
        int elementBytes = chunkBytes / StridedView.count(shape);
        int[] present = append(shape, elementBytes);
        for (int axis = 0; axis < rank; axis++) {
            present[axis] = Math.clamp(extent[axis] - (long) index[axis] * shape[axis], 0, shape[axis]);
        }
        if (StridedView.count(present) > 0) {
            byte[] chunk = read(index);
            StridedView source = chunk == null
                    ? new StridedView(fill(), 0, append(new int[rank], 1))
                    : StridedView.rowMajor(chunk, append(shape, elementBytes), 1);
            source.copyTo(new StridedView(target.bytes(), target.offset(), append(target.strides(), 1)), present, 1);
        }
    }

    private static int[] append(int[] first, int last) {
        return Ints.concat(first, new int[] {last});
    }
}
