package org.trixel.piece;

import org.trixel.mesh.Box;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.codec.BlockBounds;
import org.trixel.piece.codec.BlockBuffer;

/**
 * Up to {@link #MAX_CELLS} neighbouring cells of one {@link Piece}, at up to {@link #MAX_STEPS} steps, stored by column
 * like a row group in Parquet. Scans go through a piece patch by patch. They can skip a patch by its {@link #extent}
 * and {@link #times}, and they read and checksum only the layers that they need. Used by one thread at a time.
 */
public sealed interface Patch permits GridPatch, PointPatch {
    int MAX_CELLS = 2048;
    int MAX_STEPS = 32;

    /** Whether the tile holds these cells' centres and times. Only owned cells drive a job; the rest are its halo. */
    boolean isOwned();

    /** The number of cells at each step. */
    int cellCount();

    /** In microdegrees. */
    int latitude(int cell);

    /** In microdegrees, wrapped into [-180, 180) degrees. */
    int longitude(int cell);

    /** Holds every cell's centre. Known without reading any position or value. */
    Box extent();

    /** Holds every cell's time, at every step. Known without reading any position or value. */
    TimeRange times();

    /** A patch of a swath has one step. */
    int stepCount();

    /** Steps are in order of time. */
    IngestUnit unit(int step);

    /** The index of a step's unit among the units of its ingest. */
    int unitIndex(int step);

    long time(int step, int cell);

    /** Holds for a layer's values at every step. It reads an index, but no block. */
    default BlockBounds bounds(int layer) {
        return BlockBounds.UNKNOWN;
    }

    /** Reads a layer and verifies its checksum; throws {@link ErrorCode#CORRUPT_DATA} if it is corrupt. */
    default Layer layer(int layer) {
        return layer(layer, new BlockBuffer());
    }

    /** Reads a layer into a buffer. It is valid only until the buffer takes another block. */
    Layer layer(int layer, BlockBuffer buffer);
}
