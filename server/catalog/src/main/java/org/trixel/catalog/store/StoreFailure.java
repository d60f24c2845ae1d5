package org.trixel.catalog.store;

/** This node's disk failed it. Unlike a refusal, it says nothing of a command, and other nodes will not see the same. */
public final class StoreFailure extends RuntimeException {
    public StoreFailure(Exception cause) {
        super(cause.getMessage(), cause);
    }
}
