package org.trixel.piece.codec;

import java.util.Arrays;

/**
 * A bounds-checked cursor that reads the little-endian numbers and varints which a {@link ByteWriter} wrote. It does
 * not trust its input: a read out of bounds is reported as {@link Corruption}. Not thread-safe.
 */
public final class ByteReader {
    private final byte[] bytes;
    private int end;
    private int position;

    public ByteReader(byte[] bytes, int start, int end) {
        this.bytes = bytes;
        this.position = start;
        this.end = end;
    }

    /** Turns to another part of the same bytes. */
    public ByteReader moveTo(int start, int end) {
        this.position = start;
        this.end = end;
        return this;
    }

    /** Another reader of what is left. */
    public ByteReader copy() {
        return new ByteReader(bytes, position, end);
    }

    public int remaining() {
        return end - position;
    }

    public void expectEnd() {
        Corruption.check(position == end, "a part is longer than its content");
    }

    public int readByte() {
        return bytes[skip(1)] & 0xFF;
    }

    public int readInt() {
        return LittleEndian.intAt(bytes, skip(Integer.BYTES));
    }

    public long readLong() {
        return LittleEndian.longAt(bytes, skip(Long.BYTES));
    }

    /** Undoes {@link ByteWriter#writeLowBytes(long[], int, int, int)}. */
    public void readLowBytes(long[] values, int shift, int count) {
        Corruption.check((long) count * values.length <= remaining(), "a part is shorter than its content");
        int start = skip(count * values.length);
        if (count == 0) {
            Arrays.fill(values, 0);
            return;
        }
        int i = 0;
        long mask = count == Long.BYTES ? -1 : (1L << Byte.SIZE * count) - 1;
        for (; i < values.length && start + count * i <= bytes.length - Long.BYTES; i++) {
            values[i] = (LittleEndian.longAt(bytes, start + count * i) & mask) << shift;
        }
        for (; i < values.length; i++) {
            int at = start + count * i;
            values[i] = (LittleEndian.longAt(Arrays.copyOfRange(bytes, at, at + Long.BYTES), 0) & mask) << shift;
        }
    }

    /** Takes up to eight bytes at once: in a run of floats, a branch on each byte would often be mispredicted. */
    public long readVarint() {
        if (remaining() < Long.BYTES) {
            return readVarintByBytes();
        }
        long word = LittleEndian.longAt(bytes, position);
        if ((byte) word >= 0) {
            position++;
            return (byte) word;
        }
        long lastBytes = ~word & ~LittleEndian.LOW_SEVEN_BITS;
        if (lastBytes == 0) {
            return readVarintByBytes();
        }
        position += Long.numberOfTrailingZeros(lastBytes) / Byte.SIZE + 1;
        return Long.compress(word & (lastBytes - 1 ^ lastBytes), LittleEndian.LOW_SEVEN_BITS);
    }

    private long readVarintByBytes() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = readByte();
            value |= (long) (next & 0x7F) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw Corruption.found("a number does not end");
    }

    public long readSigned() {
        long value = readVarint();
        return value >>> 1 ^ -(value & 1);
    }

    /** Reads a varint that must lie between two bounds, both included. */
    public int readBetween(int min, int max) {
        long value = readVarint();
        Corruption.check(value >= min && value <= max, "a number is out of range");
        return (int) value;
    }

    /** Reads how many things follow. Each takes at least a byte, which bounds what the caller allocates. */
    public int readCount() {
        return readBetween(0, remaining());
    }

    public byte[] readBytes(int count) {
        int start = skip(count);
        return Arrays.copyOfRange(bytes, start, start + count);
    }

    /** Reads a length, and returns a reader of so many bytes. */
    public ByteReader readPart() {
        int start = skip(readCount());
        return new ByteReader(bytes, start, position);
    }

    public byte[] array() {
        return bytes;
    }

    /** Returns the offset in {@link #array} of the bytes skipped. */
    public int skip(int count) {
        Corruption.check(count <= end - position, "a part is shorter than its content");
        position += count;
        return position - count;
    }
}
