package org.trixel.piece.verify;

import com.google.common.primitives.Ints;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.OwnedTimes;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.cut.Batch;

/**
 * Adds up the tiles, units, times, cells and bytes that the {@link PieceVerifier} finds in the pieces of one batch.
 * Once it has seen all the pieces, it says the same as their {@link Batch}. An addition that contradicts an earlier one, or passes a batch's limits, is refused with
 * {@link ErrorCode#INTERNAL}. Not thread-safe.
 */
public final class BatchContents {
    private final SortedSet<Tile> tiles = new TreeSet<>();
    private final SortedMap<Integer, IngestUnit> units = new TreeMap<>();
    private final Map<TimeRange, TimeRange> ownedTimes = new TreeMap<>(Comparator.comparingLong(TimeRange::start));
    private @Nullable TimeRange times;
    private long cells;
    private long bytes;
    private long largestPiece;

    public void addTile(Tile tile) {
        if (!tiles.add(tile)) {
            throw refusal("two pieces for " + tile);
        }
        if (tiles.size() > Batch.MAX_PIECES) {
            throw refusal("over " + Batch.MAX_PIECES + " pieces");
        }
    }

    public void addUnit(int index, IngestUnit unit) {
        IngestUnit known = units.putIfAbsent(index, unit);
        if (known != null && !known.equals(unit)) {
            throw refusal("both %s and %s as unit %d".formatted(known, unit, index));
        }
        if (units.size() > Batch.MAX_UNITS) {
            throw refusal("over " + Batch.MAX_UNITS + " units");
        }
    }

    public void addTimes(TimeRange more) {
        times = times == null ? more : times.span(more);
    }

    public void addOwnedTimes(OwnedTimes owned) {
        ownedTimes.merge(owned.period(), owned.times(), TimeRange::span);
    }

    public void addCells(long owned) {
        cells += owned;
    }

    public void addBytes(long all, long largest) {
        bytes += all;
        largestPiece = Math.max(largestPiece, largest);
    }

    public SortedSet<Tile> tiles() {
        return Collections.unmodifiableSortedSet(tiles);
    }

    /** By their indexes in the ingest. */
    public SortedMap<Integer, IngestUnit> units() {
        return Collections.unmodifiableSortedMap(units);
    }

    /** There must be a piece. */
    public TimeRange times() {
        return Objects.requireNonNull(times);
    }

    public List<OwnedTimes> ownedTimes() {
        return ownedTimes.entrySet().stream()
                .map(entry -> new OwnedTimes(entry.getKey(), entry.getValue()))
                .toList();
    }

    public long cells() {
        return cells;
    }

    public long bytes() {
        return bytes;
    }

    public long largestPiece() {
        return largestPiece;
    }

    void checkIsAllOf(Batch batch) {
        if (cells != batch.cells()) {
            throw refusal("%d cells in its pieces, of %d that were cut".formatted(cells, batch.cells()));
        }
        if (!List.copyOf(units.keySet()).equals(Ints.asList(batch.units()))
                || !batch.times().equals(times)
                || !ownedTimes().equals(batch.ownedTimes())) {
            throw refusal("other units or times in its pieces than were cut");
        }
    }

    private static TrixelException refusal(String what) {
        return new TrixelException(ErrorCode.INTERNAL, "A batch of the ingest has %s. %s", what, PieceVerifier.REMEDY);
    }
}
