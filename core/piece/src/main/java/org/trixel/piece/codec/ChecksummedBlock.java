package org.trixel.piece.codec;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * Encodes and opens <i>blocks</i>, the units in which a piece is read, compressed and checksummed. A block holds one
 * layer of one patch, or the patch's positions. Its content is compressed only if that pays. A trailer follows, with
 * the content's length (0 if it is not compressed) and a CRC32C of all that comes before.
 */
public final class ChecksummedBlock {
    /** Also lets readers load a whole word at the content's very end. */
    public static final int TRAILER_BYTES = 2 * Integer.BYTES;

    /** Room for the most steps of the most cells of float64, or for the most positions. */
    public static final int MAX_BYTES = 640 << 10;

    private static final int MIN_COMPRESSED = 96;

    /** Every scan pays for decompressing, so it must save a good part of the bytes. */
    public static final double WORTHWHILE_SHARE = 0.8;

    /** Zstandard also finds repeats, which counting bytes does not. */
    private static final double ESTIMATE_SLACK = 0.13;

    private ChecksummedBlock() {}

    public static byte[] encode(ByteWriter content) {
        return encode(content, WORTHWHILE_SHARE, /* maySample= */ false);
    }

    /**
     * Compresses the content only if no more than a share of its bytes are left.
     *
     * @param maySample whether a content is taken not to compress if a sample of its bytes looks like noise
     */
    public static byte[] encode(ByteWriter content, double share, boolean maySample) {
        int length = content.size();
        checkArgument(length + TRAILER_BYTES <= MAX_BYTES, "A block cannot hold %s bytes", length);
        if (length >= MIN_COMPRESSED && !(maySample && isNoise(content.array(), length, share))) {
            Optional<byte[]> packed = BlockCompression.compress(content.array(), length, (int) (length * share));
            if (packed.isPresent()) {
                return withTrailer(packed.get(), packed.get().length, length);
            }
        }
        return withTrailer(content.array(), length, 0);
    }

    /** For content that would take longer to decompress than to use. */
    public static byte[] encodeUncompressed(ByteWriter content) {
        checkArgument(content.size() + TRAILER_BYTES <= MAX_BYTES, "A block cannot hold %s bytes", content.size());
        return withTrailer(content.array(), content.size(), 0);
    }

    /** As {@link #encodeUncompressed} of a content that is the head and then the rest, which it does not copy. */
    public static BlockParts encodeUncompressed(byte[] head, List<byte[]> rest) {
        byte[] trailer = new byte[TRAILER_BYTES];
        List<byte[]> parts = new ArrayList<>(rest.size() + 2);
        parts.add(head);
        parts.addAll(rest);
        CRC32C checksum = new CRC32C();
        int length = TRAILER_BYTES;
        for (byte[] part : parts) {
            checksum.update(part);
            length += part.length;
        }
        checkArgument(length <= MAX_BYTES, "A block cannot have %s bytes", length);
        checksum.update(trailer, 0, Integer.BYTES);
        LittleEndian.putInt(trailer, Integer.BYTES, (int) checksum.getValue());
        parts.add(trailer);
        return new BlockParts(parts, length);
    }

    /** Whether compressing such bytes is unlikely to leave only a share of them. */
    public static boolean isNoise(byte[] bytes, int length, double share) {
        return EntropyEstimate.exceeds(bytes, length, share + ESTIMATE_SLACK);
    }

    public static boolean isCompressed(BlockParts block) {
        byte[] last = block.parts().getLast();
        return LittleEndian.intAt(last, last.length - TRAILER_BYTES) != 0;
    }

    /** Checks the checksum alone. */
    public static void verify(byte[] block) {
        verify(block, block.length);
    }

    private static void verify(byte[] block, int length) {
        Corruption.check(length >= TRAILER_BYTES, "a block has no trailer");
        int checked = length - Integer.BYTES;
        Corruption.checkChecksum("block", LittleEndian.intAt(block, checked), LittleEndian.checksum(block, 0, checked));
    }

    /** Verifies a block and returns its content. */
    public static ByteReader open(byte[] block) {
        return open(new BlockBuffer(block));
    }

    public static ByteReader open(BlockBuffer buffer) {
        byte[] block = buffer.stored();
        verify(block, buffer.length());
        int size = buffer.length() - TRAILER_BYTES;
        int length = LittleEndian.intAt(block, size);
        return length == 0 ? new ByteReader(block, 0, size) : decompress(buffer, size, length);
    }

    private static byte[] withTrailer(byte[] body, int size, int decompressedLength) {
        byte[] block = Arrays.copyOf(body, size + TRAILER_BYTES);
        LittleEndian.putInt(block, size, decompressedLength);
        LittleEndian.putInt(block, size + Integer.BYTES, LittleEndian.checksum(block, 0, size + Integer.BYTES));
        return block;
    }

    private static ByteReader decompress(BlockBuffer buffer, int size, int length) {
        Corruption.check(length > 0 && length <= MAX_BYTES, "a block is too long");
        byte[] content = buffer.content(length + TRAILER_BYTES);
        BlockCompression.decompress(buffer.stored(), size, content, length);
        return new ByteReader(content, 0, length);
    }
}
