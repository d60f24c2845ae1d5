package org.trixel.formats.read.cf;

/** The file is sound, but lacks a variable that was asked for. */
public final class AbsentVariable extends RuntimeException {
    AbsentVariable(String name, String present) {
        super("has no variable '%s'. It has: %s".formatted(name, present.isEmpty() ? "none" : present));
    }
}
