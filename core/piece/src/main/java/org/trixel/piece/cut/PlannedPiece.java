package org.trixel.piece.cut;

/** A piece of a {@link Batch}, whose bytes are put together only when they are asked for. */
public interface PlannedPiece {
    /** At least its length. */
    long maxBytes();

    /** At least the length of its header. */
    int maxHeaderBytes();

    /** Keeps a core busy, and needs twice {@link #maxBytes} of memory. Any thread may call it until the batch is closed. */
    byte[] encode();
}
