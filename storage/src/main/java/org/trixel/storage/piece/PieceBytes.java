package org.trixel.storage.piece;

import java.util.Arrays;
import java.util.Objects;
import org.trixel.model.error.ErrorCode;

/** The bytes of a piece, wherever they lie. Thread-safe, and there is nothing to close. */
public interface PieceBytes {
    int length();

    /** Returns a fresh array. Throws {@link ErrorCode#CORRUPT_DATA} if those bytes are lost or cannot be read. */
    byte[] read(int offset, int length);

    default byte[] readAll() {
        return read(0, length());
    }

    static PieceBytes of(byte[] bytes) {
        return new PieceBytes() {
            @Override
            public int length() {
                return bytes.length;
            }

            @Override
            public byte[] read(int offset, int length) {
                Objects.checkFromIndexSize(offset, length, bytes.length);
                return Arrays.copyOfRange(bytes, offset, offset + length);
            }
        };
    }
}
