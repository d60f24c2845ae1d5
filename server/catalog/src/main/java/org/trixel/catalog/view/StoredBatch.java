package org.trixel.catalog.view;

import java.util.List;
import org.trixel.model.dataset.Halo;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.OwnedTimes;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;

/** One batch of a committed ingest, or one that compaction made of several. Thread-safe. */
public interface StoredBatch {
    /** As it is committed, counting the leaves of split tiles. Tiles are expanded for one batch at a time. */
    int MAX_TILES = 1 << 18;

    BatchId id();

    /** The log index of the entry that made it. With its number, this is its place in the catalog. */
    long serial();

    /** That added its first unit. Those of a merged batch came with different versions. */
    long version();

    /** The halo that its pieces were cut with. */
    Halo halo();

    /** Holds every cell's time, and every step's bounds. */
    TimeRange times();

    /** One for each period in which it owns cells. */
    List<OwnedTimes> ownedTimes();

    long cells();

    /** The size of one copy of all its pieces. */
    long bytes();

    /** In bytes. For a merged batch, the sum of its sources'. */
    long largestPiece();

    /** An estimate of what this object keeps alive: from hundreds of bytes to megabytes. */
    int heapBytes();

    int unitCount();

    /** The units that a version, which the view must have reached, or any later one holds. Ascending. */
    List<Integer> unitsNeededFrom(long version);

    /** Every tile for which it has a piece, be it only of halo cells. */
    List<Tile> footprint();

    /** Whether a tile, or the one that it was split from, is in the footprint. It then has a piece, which may be empty. */
    boolean has(Tile tile);

    /** Whether a unit, named by its index in the ingest, is committed and neither replaced nor deleted at a snapshot, which the view must have reached. */
    boolean isVisible(int unit, long snapshot);

    /** Those who keep the piece of a tile, or of one around it, as a hinted copy. One may have handed it back since. */
    List<Member> handoffNodes(Tile tile);
}
