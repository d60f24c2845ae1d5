package org.trixel.piece.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** Reads and writes little-endian numbers at any offset in a byte array, and computes CRC32C checksums. */
public final class LittleEndian {
    /** Of each byte. */
    static final long LOW_SEVEN_BITS = 0x7F7F7F7F7F7F7F7FL;

    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private LittleEndian() {}

    public static int intAt(byte[] bytes, int offset) {
        return (int) INTS.get(bytes, offset);
    }

    public static long longAt(byte[] bytes, int offset) {
        return (long) LONGS.get(bytes, offset);
    }

    public static void putInt(byte[] bytes, int offset, int value) {
        INTS.set(bytes, offset, value);
    }

    public static void putLong(byte[] bytes, int offset, long value) {
        LONGS.set(bytes, offset, value);
    }

    /** Bit {@code i} is set if byte {@code i} is not zero. */
    public static int nonZeroBytes(long word) {
        return (int) Long.compress(((word & LOW_SEVEN_BITS) + LOW_SEVEN_BITS) | word, ~LOW_SEVEN_BITS);
    }

    public static int checksum(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }
}
