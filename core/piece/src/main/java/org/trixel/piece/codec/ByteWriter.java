package org.trixel.piece.codec;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Appends little-endian numbers and varints to a growing array of bytes, which a {@link ByteReader} reads back. Not
 * thread-safe.
 */
public final class ByteWriter {
    private static final ValueLayout WORD = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private byte[] bytes;
    private int size;

    public ByteWriter(int capacity) {
        bytes = new byte[capacity];
    }

    public int size() {
        return size;
    }

    public void clear() {
        size = 0;
    }

    public void writeByte(int value) {
        reserve(1);
        bytes[size++] = (byte) value;
    }

    public void writeInt(int value) {
        writeLowBytes(value, Integer.BYTES);
    }

    public void writeLong(long value) {
        writeLowBytes(value, Long.BYTES);
    }

    public void writeLowBytes(long value, int count) {
        reserve(Long.BYTES);
        LittleEndian.putLong(bytes, size, value);
        size += count;
    }

    /** Writes the {@code count} low bytes of each of the first values, once it is shifted down. */
    public void writeLowBytes(long[] values, int length, int shift, int count) {
        int start = claim(count * length);
        for (int i = 0; count > 0 && i < length; i++) {
            LittleEndian.putLong(bytes, start + count * i, values[i] >>> shift);
        }
    }

    /** Seven bits a byte, lowest first. */
    public void writeVarint(long value) {
        reserve(10);
        if (value >= 0x80 && value < 1L << 7 * Long.BYTES) {
            int bytesBeforeLast = (Long.SIZE - 1 - Long.numberOfLeadingZeros(value)) / 7;
            long goesOn = ~LittleEndian.LOW_SEVEN_BITS & (1L << Byte.SIZE * bytesBeforeLast) - 1;
            writeLowBytes(Long.expand(value, LittleEndian.LOW_SEVEN_BITS) | goesOn, bytesBeforeLast + 1);
            return;
        }
        for (; (value & ~0x7FL) != 0; value >>>= 7) {
            bytes[size++] = (byte) (value | 0x80);
        }
        bytes[size++] = (byte) value;
    }

    /** Zigzag: short if it is near zero, whatever its sign. */
    public void writeSigned(long value) {
        writeVarint(value << 1 ^ value >> 63);
    }

    public void write(byte[] more) {
        write(more, more.length);
    }

    /** Writes the start of an array. */
    public void write(byte[] more, int length) {
        reserve(length);
        System.arraycopy(more, 0, bytes, size, length);
        size += length;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(bytes, size);
    }

    /** Writes so many bytes of the words, lowest first. */
    public void writeWords(long[] words, int count) {
        int start = claim(count);
        MemorySegment.copy(words, 0, MemorySegment.ofArray(bytes), WORD, start, Math.ceilDiv(count, Long.BYTES));
    }

    /** Returns where so many bytes start that the caller will fill. It may overwrite a word beyond them. */
    public int claim(int count) {
        reserve(count + Long.BYTES);
        size += count;
        return size - count;
    }

    /** Valid up to {@link #size}, and until the next write. */
    public byte[] array() {
        return bytes;
    }

    private void reserve(int more) {
        if (bytes.length - size < more) {
            bytes = Arrays.copyOf(bytes, Math.max(size + more, bytes.length + bytes.length / 2));
        }
    }
}
