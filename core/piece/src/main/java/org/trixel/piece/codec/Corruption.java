package org.trixel.piece.codec;

import com.google.errorprone.annotations.FormatMethod;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/** Makes the {@link ErrorCode#CORRUPT_DATA} errors with which decoders report bytes that Trixel cannot have written. */
public final class Corruption {
    private Corruption() {}

    public static void check(boolean isSound, String what) {
        if (!isSound) {
            throw found("%s", what);
        }
    }

    public static void checkChecksum(String part, int expected, int actual) {
        if (expected != actual) {
            throw found("its %s should have the checksum %08x, but has %08x", part, expected, actual);
        }
    }

    @FormatMethod
    public static TrixelException found(String format, Object... arguments) {
        return new TrixelException(ErrorCode.CORRUPT_DATA, "A piece is damaged: %s.", format.formatted(arguments));
    }
}
