package org.trixel.compute.reuse;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.List;
import org.trixel.compute.task.TileInput;

/** Several tiles that need no cells, as one piece of work. Adding one takes less time than getting a core does. */
public final class SummarisedTiles implements TileWork {
    private static final int MAX_TILES = 8;
    private static final long MAX_BYTES = 512 << 10;

    private final List<TileWork> tiles = new ArrayList<>();

    public SummarisedTiles(TileWork first) {
        checkArgument(offer(first), "The tile needs its cells");
    }

    public boolean hasRoom() {
        return tiles.size() < MAX_TILES && summaryBytesRead() < MAX_BYTES;
    }

    /** Returns false, and does not take it, if it needs cells. */
    public boolean offer(TileWork tile) {
        return !tile.needsCells() && tiles.add(tile);
    }

    @Override
    public boolean needsCells() {
        return false;
    }

    @Override
    public TileInput plan(TileInput whole) {
        throw new IllegalStateException("These tiles need no cells");
    }

    @Override
    public void addTo(LaneScans scans) {
        tiles.forEach(tile -> tile.addTo(scans));
    }

    @Override
    public long cellsReused() {
        return tiles.stream().mapToLong(TileWork::cellsReused).sum();
    }

    @Override
    public long summaryBytesRead() {
        return tiles.stream().mapToLong(TileWork::summaryBytesRead).sum();
    }
}
