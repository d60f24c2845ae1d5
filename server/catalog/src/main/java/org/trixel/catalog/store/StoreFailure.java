package org.trixel.catalog.store;

/**
 * An I/O error or corruption in this node's own catalog files. Unlike the refusal of a command, it is local: other
 * nodes will not meet it, so it must never become the outcome of a log entry.
 */
public final class StoreFailure extends RuntimeException {
    public StoreFailure(Exception cause) {
        super(cause.getMessage(), cause);
    }
}
