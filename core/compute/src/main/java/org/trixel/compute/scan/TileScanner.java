package org.trixel.compute.scan;

import org.trixel.compute.task.TileInput;

/** Adds the driving cells of tiles to a {@link ScanState}. Every implementation leaves the same state. */
public interface TileScanner {
    void scan(TileInput tile);
}
