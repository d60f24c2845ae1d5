package org.trixel.piece.simd;

/** How far the vector loops have taken over from their scalar fallbacks in this process, as {@code status} shows it. */
public enum VectorUse {
    /** No loop has run often enough to be worth warming up, so the Vector API has not been tried. */
    NOT_NEEDED_YET,
    /** Some loops are being warmed up, and none has taken over so far. */
    WARMING_UP,
    /** Vector loops have taken over. Others may still be warming up, or not be needed yet. */
    IN_USE,
    /** Some vector loops have taken over, and the JIT failed to optimise others. */
    PARTLY_IN_USE,
    /** The Vector API cannot be loaded, the processor's vectors are too narrow, or the JIT optimised no vector loop. */
    UNAVAILABLE,
    /** The property {@code trixel.vectors} says {@code never}. */
    OFF
}
