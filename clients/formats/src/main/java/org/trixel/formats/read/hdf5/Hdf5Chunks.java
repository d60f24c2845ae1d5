package org.trixel.formats.read.hdf5;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Supplier;
import com.google.common.base.Suppliers;
import com.google.common.primitives.ImmutableLongArray;
import io.jhdf.dataset.chunked.Chunk;
import io.jhdf.dataset.chunked.ChunkedDatasetBase;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trixel.formats.read.array.ArrayChunks;
import org.trixel.formats.read.array.UnreadableFile;

/**
 * Reads and decodes the chunks of a chunked HDF5 dataset. jHDF's own reads are not used: they give zeros for unwritten
 * chunks, apply filters that a chunk skipped, and verify no checksum.
 */
final class Hdf5Chunks implements ArrayChunks {
    private final Hdf5Storage storage;
    private final int[] shape;
    private final int chunkBytes;
    private final byte[] fill;
    private final Hdf5Filters filters;
    private final Supplier<Map<ImmutableLongArray, Chunk>> chunksByOrigin;

    Hdf5Chunks(Hdf5Storage storage, ChunkedDatasetBase dataset, byte[] fill) {
        this.storage = storage;
        this.fill = fill;
        shape = dataset.getChunkDimensions();
        if (shape.length != dataset.getDimensions().length) {
            throw UnreadableFile.damaged("its chunks have the wrong number of dimensions");
        }
        chunkBytes = ArrayChunks.bytesOf(shape, fill.length);
        filters = new Hdf5Filters(dataset.getHeader());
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
        return filters.decode(encoded, chunk.getFilterMask(), chunkBytes);
    }

    @Override
    public byte[] fill() {
        return fill;
    }
}
