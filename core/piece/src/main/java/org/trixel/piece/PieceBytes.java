package org.trixel.piece;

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

    /** The same bytes, without any notes on which of them are in the page cache, since those soon go out of date. */
    default PieceBytes reopen() {
        return this;
    }

    static PieceBytes of(byte[] bytes) {
        return new PieceBytes() {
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
