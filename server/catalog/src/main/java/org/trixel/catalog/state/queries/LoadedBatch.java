package org.trixel.catalog.state.queries;

import static org.trixel.catalog.state.tables.BatchTable.extentOf;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.state.tables.BatchTable;
import org.trixel.catalog.state.tables.TileRuns;
import org.trixel.catalog.state.tables.VersionGaps;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.OwnedTimes;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.ModelWire;

/**
 * A {@link StoredBatch} decoded from its catalog record. It needs no invalidation: when it is asked about a snapshot,
 * or under a tile map, that is newer than its record, it reads the record again if that may have changed. So it can be
 * cached, or held by a scan, for any time. Thread-safe.
 */
public final class LoadedBatch implements StoredBatch {
    static final int FIXED_HEAP_BYTES = 320;

    private static final int OWNED_TIMES_HEAP_BYTES = 96;

    private record HandoffNode(Member member, TileRuns tiles) {}

    /** The batch's hinted copies as of one index of the log. Only a change to the map, or a stand-in, adds to them. */
    private record HintedCopies(long index, List<HandoffNode> handoffNodes) {}

    /** For each unit, the version that hid it, or 0. It is complete up to one version, and may know of later ones. */
    private record Hidings(long completeThrough, long[] hiddenAt) {}

    private final StateView view;
    private final BatchId id;
    private final long serial;
    private final long version;
    private final Halo halo;
    private final TimeRange times;
    private final List<OwnedTimes> ownedTimes;
    private final long cells;
    private final long bytes;
    private final TileRuns footprint;
    private volatile HintedCopies hintedCopies;
    private final long largestPiece;
    private final boolean isPlaced;
    private final int[] units;
    /** For each unit, the version that added it. Empty unless compaction made the batch. */
    private final long[] addedAt;

    /** Likewise, its cells. */
    private final long[] unitCells;

    private volatile Hidings hidings;

    /** The version and the map's index must be the view's from before the record was read. */
    public LoadedBatch(StateView view, long completeThrough, long mapIndex, BatchRecord record) {
        this.view = view;
        this.id = ModelWire.decode(record.getId());
        this.serial = record.getSerial();
        this.version = record.getVersion();
        this.halo = ModelWire.decode(record.getHalo());
        this.times = ModelWire.decode(record.getTimes());
        this.ownedTimes =
                record.getOwnedTimesList().stream().map(ModelWire::decode).toList();
        this.cells = record.getCells();
        this.bytes = record.getBytes();
        this.footprint = new TileRuns(record.getFootprint());
        this.hintedCopies = hintedCopiesOf(record, mapIndex);
        this.units = Ints.toArray(record.getUnitsList());
        this.largestPiece = record.getLargestPiece();
        this.isPlaced = record.getIsPlaced();
        this.addedAt = record.getOriginsList().stream()
                .mapToLong(BatchRecord.Origin::getVersion)
                .toArray();
        this.unitCells = record.getOriginsList().stream()
                .mapToLong(BatchRecord.Origin::getCells)
                .toArray();
        this.hidings = new Hidings(completeThrough, Longs.toArray(record.getHiddenAtList()));
    }

    @Override
    public BatchId id() {
        return id;
    }

    @Override
    public long serial() {
        return serial;
    }

    @Override
    public long version() {
        return version;
    }

    @Override
    public Halo halo() {
        return halo;
    }

    @Override
    public TimeRange times() {
        return times;
    }

    @Override
    public List<OwnedTimes> ownedTimes() {
        return ownedTimes;
    }

    @Override
    public long cells() {
        return cells;
    }

    @Override
    public double shareAt(long snapshot) {
        IntStream visible = IntStream.range(0, units.length).filter(place -> isVisible(units[place], snapshot));
        return unitCells.length == 0 || cells == 0
                ? (double) visible.count() / units.length
                : (double) visible.mapToLong(place -> unitCells[place]).sum() / cells;
    }

    @Override
    public long bytes() {
        return bytes;
    }

    @Override
    public long largestPiece() {
        return largestPiece;
    }

    @Override
    public boolean isPlaced() {
        return isPlaced;
    }

    @Override
    public int unitCount() {
        return units.length;
    }

    @Override
    public List<Integer> unitsNeededFrom(long first) {
        long[] hiddenAt = hidingsThrough(first).hiddenAt();
        return IntStream.range(0, units.length)
                .filter(place -> hiddenAt[place] == 0 || hiddenAt[place] > first)
                .mapToObj(place -> units[place])
                .toList();
    }

    @Override
    public List<Tile> footprint() {
        return footprint.toList();
    }

    @Override
    public boolean has(Tile tile) {
        return footprint.contains(view.tileMap().tilings().baseOf(tile));
    }

    @Override
    public boolean isVisible(int unit, long snapshot) {
        int place = placeOf(unit);
        if (place < 0 || snapshot < (addedAt.length == 0 ? version : addedAt[place])) {
            return false;
        }
        long hiddenAt = hidingsThrough(snapshot).hiddenAt()[place];
        return hiddenAt == 0 || hiddenAt > snapshot;
    }

    /** A scan asks this of every step of every piece, and units are nearly always consecutive. */
    private int placeOf(int unit) {
        int guess = units.length == 0 ? -1 : unit - units[0];
        return guess >= 0 && guess < units.length && units[guess] == unit ? guess : Arrays.binarySearch(units, unit);
    }

    @Override
    public boolean mayShowCells(Tile tile, TimeRange wanted, long snapshot) {
        BatchRecord record = view.record(serial, id.number());
        boolean hasSteps = record.getStepsCount() > 0 && !times.equals(TimeRange.ALWAYS);
        return visiblePlaces(record, tile, snapshot)
                .anyMatch(place -> hasSteps
                        ? wanted.contains(record.getSteps(place))
                        : wanted.overlaps(extentOf(record, place).times()));
    }

    @Override
    public boolean mayShowBounds(Tile tile, TimeRange wanted, long snapshot) {
        BatchRecord record = view.record(serial, id.number());
        return visiblePlaces(record, tile, snapshot)
                .anyMatch(place -> wanted.overlaps(extentOf(record, place).times()));
    }

    @Override
    public List<Long> stepsIn(TimeRange wanted, long snapshot) {
        BatchRecord record = recordToList();
        return IntStream.range(0, record.getStepsCount())
                .filter(place -> wanted.contains(record.getSteps(place)) && isVisible(units[place], snapshot))
                .mapToObj(record::getSteps)
                .toList();
    }

    @Override
    public List<IngestUnit.Step> boundedStepsIn(TimeRange wanted, long snapshot) {
        BatchRecord record = recordToList();
        return IntStream.range(0, record.getStepsCount())
                .filter(place -> wanted.contains(record.getSteps(place)) && isVisible(units[place], snapshot))
                .mapToObj(place -> {
                    long time = record.getSteps(place);
                    return new IngestUnit.Step(time, extentOf(record, place).boundsOf(time));
                })
                .toList();
    }

    @Override
    public List<Unit> unitsAt(long snapshot) {
        BatchRecord record = recordToList();
        return IntStream.range(0, units.length)
                .filter(place -> isVisible(units[place], snapshot))
                .mapToObj(place -> new Unit(
                        record.getStepsCount() > 0 ? OptionalLong.of(record.getSteps(place)) : OptionalLong.empty(),
                        record.getGranulesCount() > 0 ? record.getGranules(place) : "",
                        extentOf(record, place),
                        BatchTable.cellsOf(record, place).orElse((cells + place) / units.length),
                        VersionGaps.atOrAfter(view.head(), addedAt.length == 0 ? version : addedAt[place])))
                .toList();
    }

    /** Its units are in a compacted batch by now, if the record has gone. Clients repeat a call that fails so. */
    private BatchRecord recordToList() {
        return view.findRecord(serial, id.number())
                .orElseThrow(() -> new TrixelException(
                        ErrorCode.OVERLOADED, "The dataset was compacted while its steps were listed. Try again."));
    }

    /** The places, among the batch's units, of the visible ones that may have cells in a tile or its halo. */
    private IntStream visiblePlaces(BatchRecord record, Tile tile, long snapshot) {
        Tile base = view.tileMap().tilings().baseOf(tile);
        return IntStream.range(0, units.length)
                .filter(place -> isVisible(units[place], snapshot)
                        && extentOf(record, place).mayBeIn(base, halo));
    }

    @Override
    public List<Member> handoffNodes(Tile tile) {
        TileMap map = view.tileMap();
        long addedAt = Math.max(map.index(), view.lastStandIn());
        if (hintedCopies.index() < addedAt) {
            hintedCopies = hintedCopiesOf(
                    view.findRecord(serial, id.number()).orElse(BatchRecord.getDefaultInstance()), addedAt);
        }
        return hintedCopies.handoffNodes().stream()
                .filter(handoffNode -> handoffNode.tiles().contains(tile)
                        || map.lineage(tile).stream().anyMatch(handoffNode.tiles()::contains))
                .map(HandoffNode::member)
                .toList();
    }

    private HintedCopies hintedCopiesOf(BatchRecord record, long index) {
        return new HintedCopies(
                index,
                record.getHandoffNodesList().stream()
                        .map(handoffNode -> new HandoffNode(
                                view.member(handoffNode.getNode()), new TileRuns(handoffNode.getTiles())))
                        .toList());
    }

    @Override
    public String toString() {
        return "batch %d of version %d".formatted(id.number(), version);
    }

    @Override
    public int heapBytes() {
        return FIXED_HEAP_BYTES
                + units.length * (Integer.BYTES + Long.BYTES)
                + 2 * addedAt.length * Long.BYTES
                + ownedTimes.size() * OWNED_TIMES_HEAP_BYTES
                + footprint.heapBytes()
                + hintedCopies.handoffNodes().stream()
                        .mapToInt(handoffNode -> handoffNode.tiles().heapBytes())
                        .sum();
    }

    private Hidings hidingsThrough(long snapshot) {
        Hidings known = hidings;
        if (snapshot > known.completeThrough()) {
            Head head = view.headAt(snapshot);
            long[] hiddenAt = head.getLastHiding() > known.completeThrough()
                    ? Longs.toArray(view.record(serial, id.number()).getHiddenAtList())
                    : known.hiddenAt();
            known = new Hidings(head.getVersion(), hiddenAt);
            hidings = known;
        }
        return known;
    }
}
