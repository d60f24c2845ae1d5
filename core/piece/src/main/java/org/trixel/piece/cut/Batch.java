package org.trixel.piece.cut;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.SortedMap;
import org.trixel.model.tile.OwnedTimes;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.UnitExtent;
import org.trixel.model.time.TimeRange;

/**
 * A part of an ingest, as a rule its whole time buckets, cut into one piece for each tile that it touches. The
 * {@link PieceCutter} makes batches, and the ingest replicates each while the next is cut. A batch may be far larger than
 * the heap, so its pieces are encoded one at a time. Close batches in their order, to free their scratch space.
 *
 * @param number counts the batches of an ingest from 0
 * @param planned each tile's piece
 * @param units the indexes in {@link PieceCutter#units} of the units that have cells here, ascending
 * @param unitExtents one for each of those
 * @param times holds the time of every cell and the bounds of every step; {@link TimeRange#ALWAYS} if timeless
 * @param ownedTimes one for each period in which the batch owns cells, earliest first
 * @param unitCells for each unit, the number that the pieces own, which leaves out halo copies and the second copy of long steps
 */
public record Batch(
        int number,
        SortedMap<Tile, PlannedPiece> planned,
        int[] units,
        List<UnitExtent> unitExtents,
        TimeRange times,
        List<OwnedTimes> ownedTimes,
        List<Long> unitCells,
        Runnable release)
        implements AutoCloseable {
    /** No piece reaches this. */
    public static final int MAX_PIECE_BYTES = 16 << 20;

    /** Nodes walk a batch's footprint, and a coarse grid over decades has a great many tiny pieces. */
    public static final int MAX_PIECES = 1 << 13;

    /**
     * A job loads the whole record of every batch at its times, and a record grows with its periods. So a track of
     * decades is many batches, of which a job of a day loads one.
     */
    public static final int MAX_PERIODS = 64;

    /**
     * The limit for each piece's header. With {@link #MAX_UNITS}, this bounds the heap that a node needs to verify a
     * parcel.
     */
    public static final int MAX_HEADER_BYTES = 512 << 10;

    public static final int MAX_UNITS = 1 << 17;

    /** A view, which encodes a piece whenever it is asked for. */
    public SortedMap<Tile, byte[]> pieces() {
        return Maps.transformValues(planned, PlannedPiece::encode);
    }

    @Override
    public void close() {
        release.run();
    }

    public long cells() {
        return unitCells.stream().mapToLong(Long::longValue).sum();
    }

    public boolean hasUnequalUnits() {
        return unitCells.stream().distinct().count() > 1;
    }
}
