package org.trixel.formats.read.array;

import com.github.luben.zstd.Zstd;
import com.scalableminds.bloscjava.Blosc;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.GZIPInputStream;
import java.util.zip.Inflater;

/**
 * The decompressors and the byte shuffle that HDF5's filters and Zarr's codecs have in common. No decompressor returns
 * more than {@code limit} bytes, whatever its input claims, so a corrupt chunk cannot exhaust the heap.
 */
public final class ChunkCompression {
    private static final int BLOSC_HEADER_BYTES = 16;

    /** Numbers are put together in an array of their type, by a loop that becomes vector code, and copied from there. */
    private static final int UNSHUFFLE_RUN = 2048;

    private ChunkCompression() {}

    /** One stage of decoding a chunk. */
    public interface Stage {
        byte[] decode(byte[] encoded, int limit) throws IOException;
    }

    /** A bound on what earlier stages can make of a chunk that does not compress, for the limit of a later one. */
    public static int maxEncodedBytes(int chunkBytes) {
        return Math.clamp(2L * chunkBytes + 1024, 0, Integer.MAX_VALUE - 8);
    }

    public static byte[] zlib(byte[] encoded, int limit) {
        try (var inflater = new Inflater()) {
            inflater.setInput(encoded);
            byte[] decoded = new byte[limit];
            int length = inflater.inflate(decoded);
            if (!inflater.finished() && (inflater.inflate(new byte[1]) > 0 || !inflater.finished())) {
                throw UnreadableFile.damaged("a compressed chunk does not end where it should");
            }
            return trimmed(decoded, length);
        } catch (DataFormatException e) {
            throw UnreadableFile.damaged("a compressed chunk has " + e.getMessage());
        }
    }

    public static byte[] gzip(byte[] encoded, int limit) throws IOException {
        try (var stream = new GZIPInputStream(new ByteArrayInputStream(encoded), 1 << 16)) {
            byte[] decoded = new byte[limit];
            int length = stream.readNBytes(decoded, 0, limit);
            if (stream.read() >= 0) {
                throw UnreadableFile.damaged("a compressed chunk is too long");
            }
            return trimmed(decoded, length);
        }
    }

    public static byte[] zstd(byte[] encoded, int limit) {
        byte[] decoded = new byte[limit];
        return trimmed(decoded, (int) Zstd.decompress(decoded, encoded));
    }

    /** The native code trusts the two lengths in the header, so they are checked here. */
    public static byte[] blosc(byte[] encoded, int limit) {
        ByteBuffer header = ByteBuffer.wrap(encoded).order(ByteOrder.LITTLE_ENDIAN);
        if (encoded.length < BLOSC_HEADER_BYTES
                || header.getInt(4) < 1
                || header.getInt(4) > limit
                || header.getInt(12) != encoded.length) {
            throw UnreadableFile.damaged("a Blosc chunk has the wrong length");
        }
        return BloscSnappy.recognises(encoded) ? BloscSnappy.decode(encoded) : Blosc.decompress(encoded);
    }

    /** Undoes the shuffle that puts every number's first byte together, then every second byte, and so on. */
    public static byte[] unshuffle(byte[] shuffled, int numberBytes) {
        if (numberBytes < 1 || numberBytes > FileArray.MAX_TEXT_BYTES) {
            throw UnreadableFile.damaged("bytes are shuffled in groups of " + numberBytes);
        }
        byte[] bytes = new byte[shuffled.length];
        int count = shuffled.length / numberBytes;
        switch (numberBytes) {
            case Short.BYTES -> unshuffleShorts(shuffled, count, MemorySegment.ofArray(bytes));
            case Integer.BYTES -> unshuffleInts(shuffled, count, MemorySegment.ofArray(bytes));
            default -> {
                for (int place = 0; place < numberBytes; place++) {
                    for (int i = 0; i < count; i++) {
                        bytes[i * numberBytes + place] = shuffled[place * count + i];
                    }
                }
            }
        }
        System.arraycopy(shuffled, count * numberBytes, bytes, count * numberBytes, shuffled.length % numberBytes);
        return bytes;
    }

    private static void unshuffleShorts(byte[] shuffled, int count, MemorySegment target) {
        short[] run = new short[Math.min(UNSHUFFLE_RUN, count)];
        for (int from = 0; from < count; from += run.length) {
            int length = Math.min(run.length, count - from);
            joinShorts(shuffled, from, count, run, length);
            MemorySegment.copy(
                    run,
                    0,
                    target,
                    ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN),
                    (long) from * Short.BYTES,
                    length);
        }
    }

    private static void joinShorts(byte[] planes, int from, int planeBytes, short[] run, int length) {
        for (int i = 0, second = from + planeBytes; i < length; i++) {
            run[i] = (short) (planes[from + i] & 0xff | planes[second + i] << 8);
        }
    }

    private static void unshuffleInts(byte[] shuffled, int count, MemorySegment target) {
        int[] run = new int[Math.min(UNSHUFFLE_RUN, count)];
        for (int from = 0; from < count; from += run.length) {
            int length = Math.min(run.length, count - from);
            joinInts(shuffled, from, count, run, length);
            MemorySegment.copy(
                    run,
                    0,
                    target,
                    ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN),
                    (long) from * Integer.BYTES,
                    length);
        }
    }

    private static void joinInts(byte[] planes, int from, int planeBytes, int[] run, int length) {
        int second = from + planeBytes;
        int third = second + planeBytes;
        int fourth = third + planeBytes;
        for (int i = 0; i < length; i++) {
            run[i] = planes[from + i] & 0xff
                    | (planes[second + i] & 0xff) << 8
                    | (planes[third + i] & 0xff) << 16
                    | planes[fourth + i] << 24;
        }
    }

    /** The same by bits: a row for each bit of a number holds that bit of a multiple of eight numbers, the lowest first. */
    public static byte[] unshuffleBits(byte[] shuffled, int numberBytes) {
        byte[] bytes = shuffled.clone();
        int rowBytes = shuffled.length / numberBytes / 8;
        Arrays.fill(bytes, 0, 8 * rowBytes * numberBytes, (byte) 0);
        for (int row = 0; row < 8 * numberBytes; row++) {
            for (int column = 0; column < rowBytes; column++) {
                int bits = shuffled[row * rowBytes + column];
                int first = 8 * column * numberBytes + row / 8;
                for (int number = 0; number < 8; number++) {
                    bytes[first + number * numberBytes] |= (byte) (((bits >> number) & 1) << (row % 8));
                }
            }
        }
        return bytes;
    }

    private static byte[] trimmed(byte[] bytes, int length) {
        return length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
    }

    /** Fletcher's sums of big-endian 16-bit words, an odd byte being the high half of one. */
    public static byte[] withoutFletcher32(byte[] bytes) {
        int length = bytes.length - Integer.BYTES;
        int low = 0;
        int high = 0;
        for (int at = 0; at < length; at += 2) {
            low = (low + ((bytes[at] & 0xff) << 8 | (at + 1 < length ? bytes[at + 1] & 0xff : 0))) % 0xffff;
            high = (high + low) % 0xffff;
        }
        int stored = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(length);
        if ((stored & 0xffff) % 0xffff != low || (stored >>> 16) % 0xffff != high) {
            throw UnreadableFile.damaged("a chunk fails its checksum");
        }
        return Arrays.copyOf(bytes, length);
    }
}
