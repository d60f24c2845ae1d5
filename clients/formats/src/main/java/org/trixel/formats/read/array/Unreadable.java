package org.trixel.formats.read.array;

import com.google.errorprone.annotations.FormatMethod;

/** Why a file, or one variable of it, cannot be read correctly. The file's name is added where this is caught. */
public final class Unreadable extends RuntimeException {
    @FormatMethod
    public Unreadable(String format, Object... arguments) {
        super(format.formatted(arguments));
    }

    public static Unreadable truncated(long needed, long present) {
        return new Unreadable(
                "it is truncated: it should have at least %d bytes, but has %d. Copy or download it again",
                needed, present);
    }

    public static Unreadable damaged(String detail) {
        return new Unreadable("it is damaged or truncated (%s). Copy or download it again", detail);
    }
}
