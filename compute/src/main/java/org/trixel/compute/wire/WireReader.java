package org.trixel.compute.wire;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/** Reads what a {@link WireWriter} wrote. Whatever is cut short or out of bounds is {@link ErrorCode#CORRUPT_DATA}. */
public final class WireReader {
    private final CodedInputStream in;
    private final int length;

    public WireReader(byte[] bytes) {
        in = CodedInputStream.newInstance(bytes);
        length = bytes.length;
    }

    public long readUnsigned() {
        try {
            return in.readRawVarint64();
        } catch (IOException e) {
            throw damaged().causedBy(e);
        }
    }

    public long readSigned() {
        return CodedInputStream.decodeZigZag64(readUnsigned());
    }

    public double readDouble() {
        return Double.longBitsToDouble(Long.reverseBytes(readUnsigned()));
    }

    /** Reads how many items follow. Each takes at least a byte, which bounds what a reader will allocate. */
    public int readLength() {
        long items = readUnsigned();
        require(items >= 0 && items <= length - in.getTotalBytesRead());
        return (int) items;
    }

    public boolean isAtEnd() {
        return in.getTotalBytesRead() == length;
    }

    public void require(boolean condition) {
        if (!condition) {
            throw damaged();
        }
    }

    private TrixelException damaged() {
        return new TrixelException(
                ErrorCode.CORRUPT_DATA,
                "A partial result is damaged at byte %d of %d. Check that all nodes run the same version.",
                in.getTotalBytesRead(),
                length);
    }
}
