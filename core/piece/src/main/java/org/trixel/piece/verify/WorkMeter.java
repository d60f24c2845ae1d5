package org.trixel.piece.verify;

import org.trixel.model.work.YieldPoint;

/**
 * Counts the bytes that a verification decodes, and offers the core to other work about every millisecond.
 */
final class WorkMeter {
    /** About a millisecond's work. */
    private static final long BYTES_BETWEEN_PAUSES = 1 << 20;

    private long decodedBytes;
    private long nextPause = BYTES_BETWEEN_PAUSES;

    /** Counts bytes that were decoded, or work that takes as long. */
    void spend(long bytes) {
        decodedBytes += bytes;
        if (decodedBytes >= nextPause) {
            nextPause = decodedBytes + BYTES_BETWEEN_PAUSES;
            YieldPoint.offer();
        }
    }
}
