package org.trixel.piece;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Objects;
import org.trixel.model.error.ErrorCode;

/**
 * Random access to the bytes of one piece, whether they are in an array or on a node's disk. Thread-safe, and there is
 * nothing to close.
 */
public interface PieceBytes {
    int length();

    /** Fills the start of an array. Throws {@link ErrorCode#CORRUPT_DATA} if those bytes are lost or cannot be read. */
    void read(int offset, int length, byte[] into);

    /** Returns a fresh array. */
    default byte[] read(int offset, int length) {
        Objects.checkFromIndexSize(offset, length, length());
        byte[] bytes = new byte[length];
        read(offset, length, bytes);
        return bytes;
    }

    default byte[] readAll() {
        return read(0, length());
    }

    /** As {@link #readAll}, but the array may be shared, and must not be changed. */
    default byte[] toArray() {
        return readAll();
    }

    /** Starts to bring a range into memory, without waiting. Returns the same piece, quick to read in that range. */
    @CanIgnoreReturnValue
    default PieceBytes prefetch(int offset, int length) {
        return this;
    }

    /** Waits for the range that this was {@link #prefetch}ed for. A failure shows only when it is read. */
    default void await() {}

    static PieceBytes of(byte[] bytes) {
        return new PieceBytes() {
            @Override
            public byte[] toArray() {
                return bytes;
            }

            @Override
            public int length() {
                return bytes.length;
            }

            @Override
            public void read(int offset, int length, byte[] into) {
                System.arraycopy(bytes, offset, into, 0, length);
            }
        };
    }
}
