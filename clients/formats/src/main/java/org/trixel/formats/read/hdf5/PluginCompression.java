package org.trixel.formats.read.hdf5;

import java.nio.ByteBuffer;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Factory;
import org.trixel.formats.read.array.ChunkCompression;
import org.trixel.formats.read.array.UnreadableFile;

/**
 * Undoes the filters LZF, LZ4 and bitshuffle, which only HDF5 has. jHDF's own versions give wrong numbers for many
 * sizes of chunk. As in {@link ChunkCompression}, none returns more than {@code limit} bytes.
 */
final class PluginCompression {
    private static final int BITSHUFFLE_LZ4 = 2;
    private static final int BITSHUFFLE_ZSTD = 3;
    private static final int BITSHUFFLE_BLOCK_BYTES = 8192;
    private static final int BITSHUFFLE_MIN_BLOCK_NUMBERS = 128;

    private PluginCompression() {}

    /** A control byte below 32 begins a run of plain bytes. Any other begins the length and distance of a repeat. */
    static byte[] lzf(byte[] encoded, int limit) {
        ByteBuffer input = ByteBuffer.wrap(encoded);
        byte[] decoded = new byte[limit];
        int at = 0;
        while (input.hasRemaining()) {
            int control = Byte.toUnsignedInt(input.get());
            if (control < 32) {
                input.get(decoded, at, control + 1);
                at += control + 1;
            } else {
                int length = 2 + (control >> 5) + (control >> 5 == 7 ? Byte.toUnsignedInt(input.get()) : 0);
                int distance = 1 + ((control & 31) << 8) + Byte.toUnsignedInt(input.get());
                for (int end = at + length; at < end; at++) {
                    decoded[at] = decoded[at - distance];
                }
            }
        }
        return at == limit ? decoded : Arrays.copyOf(decoded, at);
    }

    /** The whole length and that of a block; then each block after its length, left plain if it would not shrink. */
    static byte[] lz4(byte[] encoded, int limit) {
        ByteBuffer input = ByteBuffer.wrap(encoded);
        byte[] decoded = new byte[checkedLength(input.getLong(), limit)];
        int blockBytes = checkedLength(input.getInt(), Integer.MAX_VALUE);
        for (int at = 0; at < decoded.length; ) {
            int length = Math.min(blockBytes, decoded.length - at);
            byte[] block = nextBlock(input);
            System.arraycopy(block.length == length ? block : lz4Block(block, length), 0, decoded, at, length);
            at += length;
        }
        return decoded;
    }

    /**
     * Blocks hold a multiple of eight numbers, and up to seven more follow the last as they are. If the blocks are
     * compressed, they are framed as in {@link #lz4}.
     *
     * @param settings two for the version, the bytes of a number, the numbers of a block, and the compressor
     */
    static byte[] bitshuffle(byte[] encoded, int limit, int[] settings) {
        int numberBytes = checkedLength(settings[2], limit);
        int compressor = settings.length > 4 ? settings[4] : 0;
        // The filter takes any other number for no compressor. Copying a dataset's settings puts its version there.
        boolean isPlain = compressor != BITSHUFFLE_LZ4 && compressor != BITSHUFFLE_ZSTD;
        ByteBuffer input = ByteBuffer.wrap(encoded);
        byte[] decoded = new byte[checkedLength(isPlain ? encoded.length : input.getLong(), limit)];
        int blockNumbers = isPlain ? (settings.length > 3 ? settings[3] : 0) : input.getInt() / numberBytes;
        if (blockNumbers == 0) {
            blockNumbers = Math.max(BITSHUFFLE_MIN_BLOCK_NUMBERS, BITSHUFFLE_BLOCK_BYTES / numberBytes / 8 * 8);
        }
        if (blockNumbers < 0 || blockNumbers % 8 != 0) {
            throw UnreadableFile.damaged("bits are shuffled in blocks of " + blockNumbers);
        }
        int at = 0;
        while ((decoded.length - at) / numberBytes >= 8) {
            int length = Math.min(blockNumbers, (decoded.length - at) / numberBytes / 8 * 8) * numberBytes;
            byte[] block = switch (compressor) {
                case BITSHUFFLE_LZ4 -> lz4Block(nextBlock(input), length);
                case BITSHUFFLE_ZSTD -> ChunkCompression.zstd(nextBlock(input), length);
                default -> next(input, length);
            };
            requireWhole(block.length, length);
            System.arraycopy(ChunkCompression.unshuffleBits(block, numberBytes), 0, decoded, at, length);
            at += length;
        }
        input.get(decoded, at, decoded.length - at);
        return decoded;
    }

    private static byte[] lz4Block(byte[] block, int length) {
        byte[] decoded = new byte[length];
        requireWhole(LZ4Factory.safeInstance().safeDecompressor().decompress(block, decoded), length);
        return decoded;
    }

    private static byte[] nextBlock(ByteBuffer input) {
        return next(input, input.getInt());
    }

    private static byte[] next(ByteBuffer input, int length) {
        byte[] bytes = new byte[checkedLength(length, input.remaining())];
        input.get(bytes);
        return bytes;
    }

    private static int checkedLength(long length, int limit) {
        if (length < 1 || length > limit) {
            throw UnreadableFile.damaged("a compressed chunk has the wrong length");
        }
        return (int) length;
    }

    private static void requireWhole(int length, int expected) {
        if (length != expected) {
            throw UnreadableFile.damaged("a block has %d bytes in place of %d".formatted(length, expected));
        }
    }
}
