package org.trixel.compute.wire;

import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.piece.codec.ByteReader;

/**
 * Deserialises what a {@link WireWriter} wrote. Input that is cut short or out of bounds fails with
 * {@link ErrorCode#CORRUPT_DATA}.
 */
public final class WireReader {
    private final ByteReader in;
    private final int length;
    private long[] column = {};

    public WireReader(byte[] bytes) {
        in = new ByteReader(bytes, 0, bytes.length);
        length = bytes.length;
    }

    public long readUnsigned() {
        try {
            return in.readVarint();
        } catch (TrixelException e) {
            throw corrupt().causedBy(e);
        }
    }

    public long readSigned() {
        long zigzag = readUnsigned();
        return zigzag >>> 1 ^ -(zigzag & 1);
    }

    public double readDouble() {
        return Double.longBitsToDouble(Long.reverseBytes(readUnsigned()));
    }

    /** The array is used again for the next column. */
    public long[] readColumn(int length) {
        long shift = readUnsigned();
        long width = readUnsigned();
        require(shift >= 0 && shift < Long.SIZE && width >= 0 && width <= Long.BYTES);
        require(width * length <= in.remaining());
        column = column.length == length ? column : new long[length];
        in.readLowBytes(column, (int) shift, (int) width);
        return column;
    }

    /** Reads how many items follow. Each takes at least a byte, which bounds what a reader will allocate. */
    public int readLength() {
        long items = readUnsigned();
        require(items >= 0 && items <= in.remaining());
        return (int) items;
    }

    public byte[] readBytes() {
        return in.readBytes(readLength());
    }

    public boolean isAtEnd() {
        return in.remaining() == 0;
    }

    public void require(boolean condition) {
        if (!condition) {
            throw corrupt();
        }
    }

    private TrixelException corrupt() {
        return new TrixelException(
                ErrorCode.CORRUPT_DATA,
                "A partial result is corrupt at byte %d of %d. Check that all nodes run the same version.",
                length - in.remaining(),
                length);
    }
}
