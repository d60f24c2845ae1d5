package org.trixel.formats.read.hdf5;

import io.jhdf.Utils;
import io.jhdf.checksum.ChecksumUtils;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.trixel.formats.read.array.FileBytes;

/**
 * A workaround for jHDF, which rejects version 5 of the data layout message. HDF5 2.0 writes that version for
 * compressed datasets of its latest format. This class patches object headers in memory, as they are read, to say
 * version 4. The two have the same fields; version 5 only widens a chunk's size in the index, whose header states that
 * width. This class can go once jHDF accepts version 5.
 */
final class LayoutVersionPatcher {
    private static final byte[] SIGNATURE = "OHDR\2".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] CONTINUATION = "OCHK".getBytes(StandardCharsets.US_ASCII);
    private static final int LAYOUT_MESSAGE = 8;
    private static final int CHECKSUM_BYTES = 4;

    /** jHDF begins each object header by reading its signature, version and flags. */
    private static final int PREFIX_BYTES = 6;

    private final FileBytes file;
    private final NavigableMap<Long, Byte> changes = new TreeMap<>();

    /** Of each message in the header that was begun last, whose further blocks jHDF reads next, each whole. */
    private int messagePrefixBytes;

    LayoutVersionPatcher(FileBytes file) {
        this.file = file;
    }

    void rewrite(long offset, byte[] bytes) throws IOException {
        if (bytes.length == PREFIX_BYTES && Arrays.equals(bytes, 0, SIGNATURE.length, SIGNATURE, 0, SIGNATURE.length)) {
            examine(offset, bytes[SIGNATURE.length]);
        } else if (messagePrefixBytes > 0
                && bytes.length > CONTINUATION.length + CHECKSUM_BYTES
                && Arrays.equals(bytes, 0, CONTINUATION.length, CONTINUATION, 0, CONTINUATION.length)) {
            patch(offset, CONTINUATION.length, bytes.length - CHECKSUM_BYTES);
        }
        changes.subMap(offset, offset + bytes.length).forEach((at, value) -> bytes[(int) (at - offset)] = value);
    }

    private void examine(long offset, int flags) throws IOException {
        int sizeAt = PREFIX_BYTES + ((flags & 0x20) != 0 ? 16 : 0) + ((flags & 0x10) != 0 ? 4 : 0);
        int sizeBytes = 1 << (flags & 3);
        int first = sizeAt + sizeBytes;
        int end = Math.addExact(first, Utils.readBytesAsUnsignedInt(read(offset + sizeAt, sizeBytes), sizeBytes));
        messagePrefixBytes = (flags & 0x04) != 0 ? 6 : 4;
        patch(offset, first, end);
    }

    /** The messages of the block at this offset lie between {@code first} and {@code end}. */
    private void patch(long offset, int first, int end) throws IOException {
        ByteBuffer header = read(offset, end + CHECKSUM_BYTES);
        int prefix = messagePrefixBytes;
        for (int at = first; at + prefix < end; at += prefix + Short.toUnsignedInt(header.getShort(at + 1))) {
            if (header.get(at) == LAYOUT_MESSAGE
                    && header.get(at + prefix) == 5
                    && header.getInt(end) == checksum(header, end)) {
                header.put(at + prefix, (byte) 4).putInt(end, checksum(header, end));
                IntStream.concat(IntStream.of(at + prefix), IntStream.range(end, end + CHECKSUM_BYTES))
                        .forEach(changed -> changes.put(offset + changed, header.get(changed)));
            }
        }
    }

    private ByteBuffer read(long offset, int length) throws IOException {
        return ByteBuffer.wrap(file.read(offset, length)).order(ByteOrder.LITTLE_ENDIAN);
    }

    private static int checksum(ByteBuffer header, int length) {
        byte[] covered = new byte[length];
        header.get(0, covered);
        return ChecksumUtils.checksum(covered);
    }
}
