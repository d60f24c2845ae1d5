package org.trixel.formats.read.array;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Decodes a Blosc chunk that was compressed with Snappy, the one compressor that the native library is built without. */
final class BloscSnappy {
    private static final int HEADER_BYTES = 16;
    private static final int BYTES_SHUFFLED = 1;
    private static final int PLAIN = 2;
    private static final int BITS_SHUFFLED = 4;
    private static final int NOT_SPLIT = 16;
    private static final int SNAPPY = 2;
    private static final int MAX_SPLITS = 16;
    private static final int MIN_SPLIT_BYTES = 128;

    private BloscSnappy() {}

    static boolean recognises(byte[] encoded) {
        return Byte.toUnsignedInt(encoded[2]) >> 5 == SNAPPY && (encoded[2] & PLAIN) == 0;
    }

    /** The header is followed by each block's offset. A whole block may be split, into a stream for each byte of a number. */
    static byte[] decode(byte[] encoded) {
        ByteBuffer input = ByteBuffer.wrap(encoded).order(ByteOrder.LITTLE_ENDIAN);
        int flags = encoded[2];
        int numberBytes = Byte.toUnsignedInt(encoded[3]);
        byte[] decoded = new byte[input.getInt(4)];
        int blockBytes = input.getInt(8);
        boolean splits =
                (flags & NOT_SPLIT) == 0 && numberBytes <= MAX_SPLITS && blockBytes / numberBytes >= MIN_SPLIT_BYTES;
        for (int at = 0; at < decoded.length; at += blockBytes) {
            input.position(input.getInt(HEADER_BYTES + Integer.BYTES * (at / blockBytes)));
            byte[] block = new byte[Math.min(blockBytes, decoded.length - at)];
            int streams = splits && block.length == blockBytes ? numberBytes : 1;
            for (int stream = 0; stream < streams; stream++) {
                readStream(input, block, stream * (block.length / streams), block.length / streams);
            }
            if ((flags & BYTES_SHUFFLED) != 0) {
                block = ChunkCompression.unshuffle(block, numberBytes);
            } else if ((flags & BITS_SHUFFLED) != 0 && block.length / numberBytes % 8 == 0) {
                block = ChunkCompression.unshuffleBits(block, numberBytes);
            }
            System.arraycopy(block, 0, decoded, at, block.length);
        }
        return decoded;
    }

    /** A stream that would not shrink is left plain. */
    private static void readStream(ByteBuffer input, byte[] into, int start, int length) {
        int encodedBytes = input.getInt();
        ByteBuffer stream = input.slice(input.position(), encodedBytes);
        input.position(input.position() + encodedBytes);
        if (encodedBytes == length) {
            stream.get(into, start, length);
        } else if (snappy(stream, into, start) != start + length) {
            throw UnreadableFile.damaged("a Blosc chunk has the wrong length");
        }
    }

    /** After its length come runs of plain bytes and three kinds of repeat, told by a tag's low bits. Returns the end. */
    private static int snappy(ByteBuffer input, byte[] into, int start) {
        byte ofLength;
        do {
            ofLength = input.get();
        } while (ofLength < 0);
        int at = start;
        while (input.hasRemaining()) {
            int tag = next(input, 1);
            int kind = tag & 3;
            int size = tag >> 2;
            if (kind == 0) {
                int length = 1 + (size < 60 ? size : next(input, size - 59));
                input.get(into, at, length);
                at += length;
            } else {
                int distance = kind == 1 ? (size >> 3 << 8) + next(input, 1) : next(input, kind == 2 ? 2 : 4);
                for (int end = at + (kind == 1 ? 4 + (size & 7) : 1 + size); at < end; at++) {
                    into[at] = into[at - distance];
                }
            }
        }
        return at;
    }

    private static int next(ByteBuffer input, int bytes) {
        int number = 0;
        for (int place = 0; place < bytes; place++) {
            number |= Byte.toUnsignedInt(input.get()) << (Byte.SIZE * place);
        }
        return number;
    }
}
