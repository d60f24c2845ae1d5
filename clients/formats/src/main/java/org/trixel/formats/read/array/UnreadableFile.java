package org.trixel.formats.read.array;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.FormatMethod;

/**
 * Thrown when a file, or one variable of it, cannot be read correctly. The message gives the reason and the remedy, and
 * is written to follow "Cannot read FILE: ", which {@code ReadErrorTranslator} puts before it.
 */
public final class UnreadableFile extends RuntimeException {
    @FormatMethod
    public UnreadableFile(String format, Object... arguments) {
        super(format.formatted(arguments));
    }

    /** Never null, unlike that of other exceptions. */
    @Override
    public String getMessage() {
        return requireNonNull(super.getMessage());
    }

    public static UnreadableFile truncated(long needed, long present) {
        return new UnreadableFile(
                "it is truncated: it should have at least %d bytes, but has %d. Copy or download it again",
                needed, present);
    }

    public static UnreadableFile changed() {
        return new UnreadableFile("it was changed while it was read. Leave it alone, and try again");
    }

    public static UnreadableFile damaged(String detail) {
        return new UnreadableFile("it is damaged or truncated (%s). Copy or download it again", detail);
    }
}
