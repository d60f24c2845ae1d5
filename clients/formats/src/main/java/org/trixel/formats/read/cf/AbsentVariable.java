package org.trixel.formats.read.cf;

/**
 * Thrown when a file is readable but lacks a variable that was asked for. The user sees it as a mismatch with the
 * dataset's schema, and not as a bad file.
 */
public final class AbsentVariable extends RuntimeException {
    public AbsentVariable(String name, String present) {
        super("has no variable '%s'. It has: %s".formatted(name, present.isEmpty() ? "none" : present));
    }
}
