package org.trixel.piece.verify;

import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.work.YieldPoint;

/**
 * Guards against decompression bombs by bounding the bytes that the verification of one parcel may decode. The parcel's
 * size is no such bound, since a block may expand ten thousandfold. It also offers the core to other work about every
 * millisecond.
 */
final class WorkLimit {
    /** About a millisecond's work. */
    private static final long BYTES_BETWEEN_PAUSES = 1 << 20;

    private final long maxBytes;
    private long decodedBytes;
    private long nextPause = BYTES_BETWEEN_PAUSES;

    WorkLimit(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Counts bytes that were decoded, or work that takes as long. */
    void spend(long bytes) {
        decodedBytes += bytes;
        if (decodedBytes > maxBytes) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "A parcel of the ingest decodes to over %d MiB, too much for a node to verify. Ingest fewer files"
                            + " at a time, or unset TRIXEL_LOADER_TOKEN, so that the node cuts them.",
                    maxBytes >> 20);
        }
        if (decodedBytes >= nextPause) {
            nextPause = decodedBytes + BYTES_BETWEEN_PAUSES;
            YieldPoint.offer();
        }
    }
}
