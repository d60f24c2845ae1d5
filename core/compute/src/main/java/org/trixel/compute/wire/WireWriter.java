package org.trixel.compute.wire;

import org.trixel.piece.codec.ByteWriter;

/**
 * Serialises partials, quantile queries and trixel summaries, as untagged varints and byte-packed columns in memory.
 * States have millions of small fields, too many for protobuf messages.
 */
public final class WireWriter {
    private final ByteWriter out = new ByteWriter(1024);
    private long[] column = {};

    /** One byte for every seven bits, taken as unsigned. */
    public void writeUnsigned(long value) {
        out.writeVarint(value);
    }

    public void writeSigned(long value) {
        out.writeSigned(value);
    }

    /** Short mantissas take few bytes: zero takes one, a float32 six, and the longest ten. */
    public void writeDouble(double value) {
        writeUnsigned(Long.reverseBytes(Double.doubleToRawLongBits(value)));
    }

    /** Gives an array whose start the caller fills for {@link #writeColumn(int)}. */
    public long[] column(int length) {
        if (column.length < length) {
            column = new long[Math.max(length, 2 * column.length)];
        }
        return column;
    }

    /**
     * Writes numbers side by side, all in as few bytes as hold the bits that any of them uses. So a column of zeros
     * takes none, and the bits of doubles with short mantissas take few.
     */
    public void writeColumn(int length) {
        long[] values = column;
        long used = 0;
        for (int i = 0; i < length; i++) {
            used |= values[i];
        }
        int shift = Long.numberOfTrailingZeros(used) % Long.SIZE;
        int width = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(used >>> shift), Byte.SIZE);
        out.writeByte(shift);
        out.writeByte(width);
        out.writeLowBytes(values, length, shift, width);
    }

    /** As a column, the doubles at {@code first + stride * index} for each of some indexes. */
    public void writeColumn(double[] values, int first, int stride, int[] indexes) {
        long[] bits = column(indexes.length);
        for (int i = 0; i < indexes.length; i++) {
            bits[i] = Double.doubleToRawLongBits(values[first + stride * indexes[i]]);
        }
        writeColumn(indexes.length);
    }

    /** With their number. */
    public void writeBytes(byte[] bytes) {
        writeUnsigned(bytes.length);
        out.write(bytes);
    }

    public void clear() {
        out.clear();
    }

    public int size() {
        return out.size();
    }

    public byte[] toBytes() {
        return out.toByteArray();
    }
}
