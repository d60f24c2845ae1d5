package org.trixel.node.ingest;

import com.google.common.primitives.Doubles;
import org.trixel.catalog.state.limits.DatasetCheck;
import org.trixel.model.dataset.Dataset;

/**
 * How much heap a streamed ingest reserves before it accepts any cells, and how it divides that. There are six equal
 * shares: two for the cutter's steps and maps, one for the batch that is being sent, two for a band of rows as it is
 * read and as it is encoded, and one for the manifest.
 */
record IngestMemoryPlan(long shareBytes) {
    private static final int SHARES = 6;

    /** More would only keep frames on the heap that can as well wait in the scratch space. */
    private static final long MAX_SHARE_BYTES = 160L << 20;

    /** However few its cells, a coarse grid is copied to every tile that they touch, layer by layer. */
    private static final long MIN_SHARE_BYTES = 512 << 10;

    private static final long MIN_LAYER_BYTES = 64 << 10;

    /** A feed sends an hour of each of its datasets at once, and they should not wait for each other's commits. */
    private static final int SIDE_BY_SIDE = 6;

    /** With this much, and a byte for each value, an ingest has the same batches as with more. The rest is spooled. */
    private static final long MIN_SPOOLING_SHARE_BYTES = 5 << 20;

    /** A value, and a position with the indexes that sort it; twice, so that a band holds a whole step. */
    private static final int VALUE_BYTES = 2 * Double.BYTES;

    private static final int POSITION_BYTES = 2 * 32;

    /**
     * Sizes the shares for an ingest.
     *
     * @param maxCells the cells that the client declared, or 0 if it did not
     * @param copies how often the halo stores each cell, rounded down
     * @param maxBytes the limit on all shares together
     */
    static IngestMemoryPlan of(Dataset dataset, long maxCells, int copies, long maxBytes) {
        long layers = dataset.schema().layerCount();
        double wanted = maxCells == 0
                ? Double.POSITIVE_INFINITY
                : MIN_SHARE_BYTES
                        + layers * MIN_LAYER_BYTES
                        + (double) maxCells * (layers * VALUE_BYTES + POSITION_BYTES);
        double enough = maxCells == 0
                ? Double.POSITIVE_INFINITY
                : Doubles.max(
                        (double) maxBytes / SHARES / SIDE_BY_SIDE,
                        (double) MIN_SPOOLING_SHARE_BYTES + layers * MIN_LAYER_BYTES,
                        (double) maxCells * layers);
        // Twice the dataset, in all: an ingest keeps it alive even if it is dropped, and a source has its own schema.
        double forSchemas = 2.0 * DatasetCheck.heapBytes(dataset) / SHARES;
        return new IngestMemoryPlan((long) Math.min(
                Math.min(wanted, enough) * copies + forSchemas, (double) Math.min(MAX_SHARE_BYTES, maxBytes / SHARES)));
    }

    /** How many ingests of unknown size fit in so many bytes, if they fit more than one. */
    static long largeIngestsIn(long maxBytes) {
        return maxBytes / (SHARES * MAX_SHARE_BYTES);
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

    /** The limit on the manifest's serialised size. Its objects take several times as much. */
    long manifestBytes() {
        return shareBytes / 4;
    }
}
