package org.trixel.catalog.view;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Halo;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.OwnedTimes;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.UnitExtent;
import org.trixel.model.time.TimeRange;

/**
 * The catalog's record of one batch: a part of a committed ingest that was cut at once, or the result of compacting
 * several. A batch has one piece for each tile of its {@link #footprint}, so scans and repair learn from it which
 * pieces must exist. It also says which of its units (time steps or granules) are visible at a snapshot. Thread-safe.
 */
public interface StoredBatch {
    /**
     * The most tiles that a batch may have as it is committed, counting the leaves of split tiles. Tiles are expanded
     * for one batch at a time.
     */
    int MAX_TILES = 1 << 18;

    BatchId id();

    /** The log index of the entry that made it. With its number, this is its place in the catalog. */
    long serial();

    /** The version that added its first unit. The units of a compacted batch came with different versions. It is {@link Long#MAX_VALUE} if the batch was only staged when it was read. */
    long version();

    /** The halo that its pieces were cut with. */
    Halo halo();

    /** A range that holds every cell's time, and every step's bounds. */
    TimeRange times();

    /** The times of the cells that it owns, which are those outside halos, for each period that has any. */
    List<OwnedTimes> ownedTimes();

    long cells();

    /** The part of its cells that a snapshot sees, from 0 to 1. */
    double shareAt(long snapshot);

    /** The size of one copy of all its pieces. */
    long bytes();

    /** The size of its largest piece, in bytes. For a compacted batch, the sum of its sources' largest. */
    long largestPiece();

    /** An estimate of what this object keeps alive: from hundreds of bytes to megabytes. */
    int heapBytes();

    int unitCount();

    /** Whether its timeless tiles, if it has any, lie on their holders and not on every node. */
    boolean isPlaced();

    /** The units that a version, which the view must have reached, or any later one holds. Ascending. */
    List<Integer> unitsNeededFrom(long version);

    /** Every tile for which it has a piece, be it only of halo cells. */
    List<Tile> footprint();

    /**
     * Whether a tile, or the one that it was split from, is in the footprint. It then has a piece, which may be empty.
     */
    boolean has(Tile tile);

    /**
     * Whether a unit, named by its index in the ingest, is committed and neither replaced nor deleted at a snapshot,
     * which the view must have reached.
     */
    boolean isVisible(int unit, long snapshot);

    /**
     * Whether its piece of a tile may have a cell at these times that is visible at a snapshot. It reads the whole
     * record again, so it is for the rare case that the piece cannot be had.
     */
    boolean mayShowCells(Tile tile, TimeRange times, long snapshot);

    /** As {@link #mayShowCells}, but a step counts if its bounds overlap the times. */
    boolean mayShowBounds(Tile tile, TimeRange times, long snapshot);

    /** The times, among these, of its steps that are visible at a snapshot. It reads the whole record again. */
    List<Long> stepsIn(TimeRange times, long snapshot);

    /**
     * As {@link #stepsIn}, with the steps' bounds, for a dataset that has them. The catalog keeps only the span of a step's
     * time and bounds, so bounds that do not hold the time reach to it here, and a last millisecond after it is lost.
     */
    List<IngestUnit.Step> boundedStepsIn(TimeRange times, long snapshot);

    /** Its units that are visible at a snapshot. It reads the whole record again. */
    List<Unit> unitsAt(long snapshot);

    /**
     * A batch's part of one step, or else of one granule.
     *
     * @param cells before format 8, an equal share of the batch that it was ingested in
     * @param version that of that ingest
     */
    record Unit(OptionalLong step, String granule, UnitExtent extent, long cells, long version) {
        /** Holds its cells' times, and a step's bounds. */
        public TimeRange times() {
            return extent.times();
        }

        /** Empty for a granule. */
        public Optional<IngestUnit.Step> asStep() {
            return step.stream()
                    .mapToObj(stamp -> new IngestUnit.Step(stamp, extent.boundsOf(stamp)))
                    .findAny();
        }

        /** As {@link IngestUnit#key}. */
        public long key() {
            return step.orElseGet(() -> new IngestUnit.Granule(granule).key());
        }
    }

    /**
     * The nodes that keep the piece of a tile, or of a tile around it, as a hinted copy. One may have handed it off
     * since.
     */
    List<Member> handoffNodes(Tile tile);
}
