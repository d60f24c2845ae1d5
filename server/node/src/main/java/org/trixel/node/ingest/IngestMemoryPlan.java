package org.trixel.node.ingest;

import org.trixel.catalog.state.limits.DatasetCheck;
import org.trixel.model.dataset.Dataset;

/**
 * How a streamed ingest divides the memory that it reserves, in six equal shares: two for the cutter's steps and maps, one
 * for the batch that is being sent, two for a band as it is read and as it is encoded, and one for the manifest.
 */
record IngestMemoryPlan(long shareBytes) {
    private static final int SHARES = 6;

    /** Larger batches would make patches no longer in time. */
    private static final long MAX_SHARE_BYTES = 160L << 20;

    /** However few its cells, a coarse grid is copied to every tile that they touch, layer by layer. */
    private static final long MIN_SHARE_BYTES = 512 << 10;

    private static final long MIN_LAYER_BYTES = 64 << 10;

    /** A value, and a position with the indexes that sort it; twice, so that a band holds a whole step. */
    private static final int VALUE_BYTES = 2 * Double.BYTES;

    private static final int POSITION_BYTES = 2 * 32;

    /**
     * @param maxCells 0 if it is not known
     * @param copies how often the halo stores each cell, rounded down
     */
    static IngestMemoryPlan of(Dataset dataset, long maxCells, int copies, long maxBytes) {
        long layers = dataset.schema().layerCount();
        double wanted = maxCells == 0
                ? Double.POSITIVE_INFINITY
                : MIN_SHARE_BYTES
                        + layers * MIN_LAYER_BYTES
                        + (double) maxCells * (layers * VALUE_BYTES + POSITION_BYTES);
        // Twice the dataset, in all: an ingest keeps it alive even if it is dropped, and a source has its own schema.
        double forSchemas = 2.0 * DatasetCheck.heapBytes(dataset) / SHARES;
        return new IngestMemoryPlan(
                (long) Math.min(wanted * copies + forSchemas, Math.min(MAX_SHARE_BYTES, maxBytes / SHARES)));
    }

    long bytes() {
        return SHARES * shareBytes;
    }

    long batchBytes() {
        return shareBytes;
    }

    long bandBytes() {
        return shareBytes;
    }

    /** As it is sent. Its objects take several times as much. */
    long manifestBytes() {
        return shareBytes / 4;
    }
}
