package org.trixel.piece.codec;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Compresses and decompresses blocks with Zstandard. Blocks are so small that making a context costs as much as using
 * it, so contexts are reused. They are pooled rather than kept by thread, since virtual threads are many; a pool grows
 * only to the number of threads that run at once. Thread-safe.
 */
final class BlockCompression {
    private static final int LEVEL = 1;
    private static final Queue<Compressor> COMPRESSORS = new ConcurrentLinkedQueue<>();
    private static final Queue<ZstdDecompressCtx> DECOMPRESSORS = new ConcurrentLinkedQueue<>();

    private record Compressor(ZstdCompressCtx context, byte[] packed) {
        Compressor() {
            this(new ZstdCompressCtx().setLevel(LEVEL), new byte[(int) Zstd.compressBound(ChecksummedBlock.MAX_BYTES)]);
        }
    }

    private BlockCompression() {}

    /** Empty if it would take more than {@code maxBytes} bytes. */
    static Optional<byte[]> compress(byte[] content, int length, int maxBytes) {
        Compressor compressor = Objects.requireNonNullElseGet(COMPRESSORS.poll(), Compressor::new);
        try {
            byte[] packed = compressor.packed;
            int size = compressor.context.compressByteArray(packed, 0, packed.length, content, 0, length);
            return size > maxBytes ? Optional.empty() : Optional.of(Arrays.copyOf(packed, size));
        } finally {
            COMPRESSORS.add(compressor);
        }
    }

    /** The first {@code size} bytes of {@code packed} must give exactly {@code length} bytes of content. */
    static void decompress(byte[] packed, int size, byte[] content, int length) {
        ZstdDecompressCtx context = Objects.requireNonNullElseGet(DECOMPRESSORS.poll(), ZstdDecompressCtx::new);
        try {
            int found = context.decompressByteArray(content, 0, length, packed, 0, size);
            Corruption.check(found == length, "a block is shorter than it says");
        } catch (ZstdException e) {
            throw Corruption.found("a block cannot be decompressed").causedBy(e);
        } finally {
            DECOMPRESSORS.add(context);
        }
    }
}
