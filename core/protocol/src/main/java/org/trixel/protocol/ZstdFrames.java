package org.trixel.protocol;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;

/** Zstandard for a result's blocks, with a pool of contexts, since making one takes as long as a small block. Thread-safe. */
final class ZstdFrames {
    private static final int LEVEL = 1;
    private static final int MAX_SPARE = 8;
    private static final Queue<ZstdCompressCtx> COMPRESSORS = new ArrayBlockingQueue<>(MAX_SPARE);
    private static final Queue<ZstdDecompressCtx> DECOMPRESSORS = new ArrayBlockingQueue<>(MAX_SPARE);

    private ZstdFrames() {}

    /** A frame for each part, so that each has Huffman codes of its own. */
    static ByteString compress(List<byte[]> parts) {
        byte[] frames = new byte
                [parts.stream()
                        .mapToInt(part -> (int) Zstd.compressBound(part.length))
                        .sum()];
        ZstdCompressCtx spare = COMPRESSORS.poll();
        ZstdCompressCtx zstd = spare == null ? new ZstdCompressCtx().setLevel(LEVEL) : spare;
        try {
            int length = 0;
            for (byte[] part : parts) {
                length += zstd.compressByteArray(frames, length, frames.length - length, part, 0, part.length);
            }
            return ByteString.copyFrom(frames, 0, length);
        } finally {
            if (!COMPRESSORS.offer(zstd)) {
                zstd.close();
            }
        }
    }

    /** Returns the content's length. */
    static int decompress(ByteString frames, byte[] content) {
        ZstdDecompressCtx spare = DECOMPRESSORS.poll();
        ZstdDecompressCtx zstd = spare == null ? new ZstdDecompressCtx() : spare;
        try {
            return zstd.decompress(content, frames.toByteArray());
        } finally {
            if (!DECOMPRESSORS.offer(zstd)) {
                zstd.close();
            }
        }
    }
}
