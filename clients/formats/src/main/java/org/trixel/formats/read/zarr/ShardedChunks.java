package org.trixel.formats.read.zarr;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.trixel.formats.read.array.ArrayChunks;
import org.trixel.formats.read.array.FileBytes;
import org.trixel.formats.read.array.UnreadableFile;

/**
 * Reads the chunks of a sharded Zarr array. Each file, or shard, holds many chunks, with an index of their offsets and
 * lengths at its start or its end. The index of the shard that was read last is cached.
 */
final class ShardedChunks implements ArrayChunks {
    private static final long UNWRITTEN = -1;

    private final ChunkFiles files;
    private final ZarrCodecs codecs;
    private final ZarrCodecs indexCodecs;
    private final boolean isIndexFirst;
    private final byte[] fill;
    private int @Nullable [] lastShard;
    private byte[] lastIndex = new byte[0];

    ShardedChunks(ChunkFiles files, ZarrCodecs codecs, ZarrCodecs indexCodecs, boolean isIndexFirst, byte[] fill) {
        this.files = files;
        this.codecs = codecs;
        this.indexCodecs = indexCodecs;
        this.isIndexFirst = isIndexFirst;
        this.fill = fill;
    }

    /** The index is itself an array: two numbers for each chunk of the shard. */
    static int[] indexShape(int[] shardShape, int[] chunkShape) {
        int[] shape = new int[shardShape.length + 1];
        for (int axis = 0; axis < shardShape.length; axis++) {
            if (shardShape[axis] % chunkShape[axis] != 0) {
                throw UnreadableFile.damaged("its chunks do not divide its shards");
            }
            shape[axis] = shardShape[axis] / chunkShape[axis];
        }
        shape[shardShape.length] = 2;
        return shape;
    }

    @Override
    public int[] shape() {
        return codecs.shape();
    }

    @Override
    public byte @Nullable [] read(int[] index) throws IOException {
        int[] shard = new int[index.length];
        int entry = 0;
        for (int axis = 0; axis < index.length; axis++) {
            int across = indexCodecs.shape()[axis];
            shard[axis] = index[axis] / across;
            entry = entry * across + index[axis] % across;
        }
        try (FileBytes file = files.open(shard)) {
            if (file == null) {
                return null;
            }
            var entries = ByteBuffer.wrap(indexOf(shard, file))
                    .order(indexCodecs.order())
                    .asLongBuffer();
            long offset = entries.get(2 * entry);
            long length = entries.get(2 * entry + 1);
            return offset == UNWRITTEN && length == UNWRITTEN ? null : codecs.decode(file.read(offset, length));
        }
    }

    @Override
    public byte[] fill() {
        return fill;
    }

    private byte[] indexOf(int[] shard, FileBytes file) throws IOException {
        if (!Arrays.equals(shard, lastShard)) {
            int length = indexCodecs.plainBytes();
            lastIndex = indexCodecs.decode(file.read(isIndexFirst ? 0 : file.size() - length, length));
            lastShard = shard;
        }
        return lastIndex;
    }
}
