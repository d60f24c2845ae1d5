package org.trixel.compute.scan;

import org.trixel.compute.task.TileInput;

/**
 * Runs a job's joins, filter and aggregation over the driving cells of one tile at a time, and adds the outcome to a
 * {@link ScanState}. {@code ChunkScan} picks the implementation. Every implementation leaves the same state.
 */
public interface TileScanner {
    void scan(TileInput tile);
}
