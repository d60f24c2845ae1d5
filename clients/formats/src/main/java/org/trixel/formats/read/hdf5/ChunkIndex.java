package org.trixel.formats.read.hdf5;

import com.google.common.primitives.ImmutableLongArray;
import com.google.common.primitives.Longs;
import io.jhdf.Constants;
import io.jhdf.btree.BTreeV1;
import io.jhdf.dataset.chunked.Chunk;
import io.jhdf.dataset.chunked.ChunkedDatasetBase;
import io.jhdf.dataset.chunked.DatasetInfo;
import io.jhdf.dataset.chunked.indexing.BTreeIndex;
import io.jhdf.dataset.chunked.indexing.ImplicitChunkIndex;
import io.jhdf.dataset.chunked.indexing.SingleChunkIndex;
import io.jhdf.object.message.DataLayoutMessage;
import io.jhdf.object.message.DataLayoutMessage.ChunkedDataLayoutMessage;
import io.jhdf.object.message.DataLayoutMessage.ChunkedDataLayoutMessageV4;
import io.jhdf.storage.HdfBackingStorage;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.trixel.formats.read.array.UnreadableFile;

/**
 * Reads an HDF5 dataset's chunk index, and returns where each written chunk lies in the file. Some kinds of
 * index identify a chunk by a serial number and not by its coordinates. HDF5 counts those numbers across the dataset's
 * maximum shape, with the unlimited dimension first; jHDF assumes the present shape, so it is given the maximum one
 * instead.
 */
record ChunkIndex(HdfBackingStorage structure, ChunkedDatasetBase dataset, int chunkBytes) {

    Map<ImmutableLongArray, Chunk> read() {
        var chunks = new HashMap<ImmutableLongArray, Chunk>();
        switch (dataset.getHeader().getMessageOfType(DataLayoutMessage.class)) {
            case ChunkedDataLayoutMessage old
            when old.getBTreeAddress() != Constants.UNDEFINED_ADDRESS ->
                add(
                        BTreeV1.createDataBTree(structure, old.getBTreeAddress(), rank())
                                .getChunks(),
                        0,
                        chunks);
            case ChunkedDataLayoutMessageV4 layout
            when layout.getAddress() != Constants.UNDEFINED_ADDRESS -> addIndexed(layout, chunks);
            default -> {}
        }
        return chunks;
    }

    private void addIndexed(ChunkedDataLayoutMessageV4 layout, Map<ImmutableLongArray, Chunk> chunks) {
        long address = layout.getAddress();
        switch (layout.getIndexingType()) {
            case ChunkedDataLayoutMessageV4.SINGLE_CHUNK_INDEX ->
                add(new SingleChunkIndex(layout, numbering(0)).getAllChunks(), 0, chunks);
            case ChunkedDataLayoutMessageV4.IMPLICIT_INDEX ->
                add(new ImplicitChunkIndex(address, numbering(0)).getAllChunks(), 0, chunks);
            case ChunkedDataLayoutMessageV4.FIXED_ARRAY_INDEX ->
                add(new ChunkArrays(structure, numbering(0)).readFixed(address), 0, chunks);
            case ChunkedDataLayoutMessageV4.B_TREE_V2_INDEX ->
                add(new BTreeIndex(structure, address, numbering(0)).getAllChunks(), 0, chunks);
            case ChunkedDataLayoutMessageV4.EXTENSIBLE_ARRAY_INDEX -> addExtensible(address, chunks);
            default -> throw UnreadableFile.damaged("an unknown kind of chunk index");
        }
    }

    private void addExtensible(long address, Map<ImmutableLongArray, Chunk> chunks) {
        int unlimited = Longs.indexOf(dataset.getMaxSize(), -1);
        add(new ChunkArrays(structure, numbering(unlimited)).readExtensible(address), unlimited, chunks);
    }

    private DatasetInfo numbering(int firstAxis) {
        long[] present = dataset.getDimensionsAsLong();
        long[] maximum = dataset.getMaxSize();
        int[] chunkShape = dataset.getChunkDimensions();
        int[] axes = axes(firstAxis);
        return new DatasetInfo(
                chunkBytes,
                Arrays.stream(axes)
                        .mapToLong(axis -> Math.max(present[axis], maximum[axis]))
                        .toArray(),
                Arrays.stream(axes).map(axis -> chunkShape[axis]).toArray());
    }

    private void add(Collection<Chunk> found, int firstAxis, Map<ImmutableLongArray, Chunk> chunks) {
        int[] axes = axes(firstAxis);
        for (Chunk chunk : found) {
            long[] origin = new long[axes.length];
            for (int place = 0; place < axes.length; place++) {
                origin[axes[place]] = chunk.getChunkOffset()[place];
            }
            if (chunk.getAddress() != Constants.UNDEFINED_ADDRESS) {
                chunks.put(ImmutableLongArray.copyOf(origin), chunk);
            }
        }
    }

    private int[] axes(int first) {
        return IntStream.concat(IntStream.of(first), IntStream.range(0, rank()).filter(axis -> axis != first))
                .toArray();
    }

    private int rank() {
        return dataset.getDimensions().length;
    }
}
