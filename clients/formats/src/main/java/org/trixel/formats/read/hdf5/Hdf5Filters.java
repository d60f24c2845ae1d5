package org.trixel.formats.read.hdf5;

import io.jhdf.ObjectHeader;
import io.jhdf.object.message.FilterPipelineMessage;
import io.jhdf.object.message.FilterPipelineMessage.FilterInfo;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import org.trixel.formats.read.array.ChunkCompression;
import org.trixel.formats.read.array.UnreadableFile;

/**
 * Runs an HDF5 dataset's filter pipeline (shuffle, compression, checksum) backwards, to decode a chunk. The filters'
 * ids are those of the HDF Group's register.
 */
final class Hdf5Filters {
    private static final int SHUFFLE = 2;
    private static final int FLETCHER32 = 3;

    private final List<FilterInfo> filters;
    private final List<ChunkCompression.Stage> stages;

    Hdf5Filters(ObjectHeader header) {
        filters = header.getMessagesOfType(FilterPipelineMessage.class).stream()
                .flatMap(pipeline -> pipeline.getFilters().stream())
                .toList();
        stages = filters.stream().map(Hdf5Filters::stageOf).toList();
    }

    /** @param skipped the filters that the writer left out for this chunk, as it may if they do not shrink it */
    byte[] decode(byte[] encoded, BitSet skipped, int chunkBytes) throws IOException {
        byte[] bytes = encoded;
        for (int stage = stages.size() - 1; stage >= 0; stage--) {
            if (!skipped.get(stage)) {
                bytes = stages.get(stage).decode(bytes, limitBefore(stage, chunkBytes));
            }
        }
        return bytes;
    }

    /** The most that the writer can have given to a filter: those before it may have made the chunk longer. */
    private int limitBefore(int stage, int chunkBytes) {
        boolean keepsLength = filters.subList(0, stage).stream().allMatch(inner -> inner.getId() == SHUFFLE);
        return keepsLength ? chunkBytes : ChunkCompression.maxEncodedBytes(chunkBytes);
    }

    private static ChunkCompression.Stage stageOf(FilterInfo filter) {
        int[] settings = filter.getData();
        return switch (filter.getId()) {
            case 1 -> ChunkCompression::zlib;
            case SHUFFLE -> (bytes, _) -> ChunkCompression.unshuffle(bytes, settings[0]);
            case FLETCHER32 -> (bytes, _) -> ChunkCompression.withoutFletcher32(bytes);
            case 32000 -> PluginCompression::lzf;
            case 32001 -> ChunkCompression::blosc;
            case 32004 -> PluginCompression::lz4;
            case 32008 -> (bytes, limit) -> PluginCompression.bitshuffle(bytes, limit, settings);
            case 32015 -> ChunkCompression::zstd;
            default ->
                throw new UnreadableFile(
                        "it needs HDF5 filter %d (%s), which Trixel lacks. Rewrite the file with `h5repack -f GZIP=1`",
                        filter.getId(), filter.getName());
        };
    }
}
