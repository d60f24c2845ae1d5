package org.trixel.formats.read.zarr;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.trixel.formats.read.array.ArrayChunks;
import org.trixel.formats.read.array.FileBytes;

/** Reads the chunks of a Zarr array that is not sharded, and so has one file for each chunk. */
record PlainChunks(ChunkFiles files, ZarrCodecs codecs, byte[] fill) implements ArrayChunks {
    @Override
    public int[] shape() {
        return codecs.shape();
    }

    @Override
    public byte @Nullable [] read(int[] index) throws IOException {
        try (FileBytes file = files.open(index)) {
            return file == null ? null : codecs.decode(file.read(0, file.size()));
        }
    }
}
