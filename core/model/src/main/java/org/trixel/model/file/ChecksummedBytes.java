package org.trixel.model.file;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;

/** The content of a small file, followed by its CRC32C, little-endian. */
public final class ChecksummedBytes {
    private ChecksummedBytes() {}

    public static byte[] encode(byte[] content) {
        CRC32C checksum = new CRC32C();
        checksum.update(content);
        return ByteBuffer.allocate(content.length + Integer.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(content)
                .putInt((int) checksum.getValue())
                .array();
    }

    /** Empty if the file is corrupt, as one without content is. */
    public static Optional<byte[]> decode(byte[] file) {
        byte[] content = Arrays.copyOf(file, Math.max(0, file.length - Integer.BYTES));
        return content.length > 0 && Arrays.equals(file, encode(content)) ? Optional.of(content) : Optional.empty();
    }
}
