package org.trixel.catalog.state.limits;

/**
 * A log entry has something that this release does not know. Unlike a refusal, this is not the same on every node: one
 * that knows it applies it. So the node must stop, and may not skip it.
 */
public final class UnknownEntry extends RuntimeException {
    /** @param part such as "field 99 of Command" */
    public UnknownEntry(String part) {
        super(part);
    }
}
