package org.trixel.compute.reuse;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.trixel.compute.task.TileInput;

/**
 * The steps by which one tile is added to a lane's scan. The caller loads the tile only if it {@link #needsCells}, and
 * then has it {@link #plan} the reads. Next come {@link #addTo}, which needs a core, and {@link #save}, which needs the
 * disk. Not thread-safe.
 */
public interface TileWork {
    default boolean needsCells() {
        return true;
    }

    /** Takes the tile's cells, and returns those that it expects to read. It may read their zone maps. */
    TileInput plan(TileInput whole);

    void addTo(LaneScans scans);

    /** Stores the summaries that {@link #addTo} has made. */
    default void save() {}

    /** The chunk's driving cells that came from summaries of earlier jobs. */
    default long cellsReused() {
        return 0;
    }

    default long summaryBytesRead() {
        return 0;
    }

    /** Scans every cell, and leaves nothing. */
    final class Plain implements TileWork {
        private @Nullable TileInput input;

        @Override
        public TileInput plan(TileInput whole) {
            input = whole;
            return whole;
        }

        @Override
        public void addTo(LaneScans scans) {
            scans.total().add(requireNonNull(input));
        }
    }
}
