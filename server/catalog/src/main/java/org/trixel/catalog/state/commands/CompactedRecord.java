package org.trixel.catalog.state.commands;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.trixel.catalog.state.limits.MeteredTiles;
import org.trixel.catalog.state.tables.BatchTable;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.model.tile.OwnedTimes;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.UnitExtent;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.v1.UnitExtentProto;

/**
 * Builds the record of a compacted batch from the records of its sources, for {@link CompactionCommands}. Each unit
 * keeps the version, times and count of cells that its own ingest gave it, and the version that hid it, so every
 * snapshot sees the same units as before.
 */
final class CompactedRecord {
    private final BatchRecord.Builder compacted;
    private final SortedSet<Tile> footprint = new TreeSet<>();
    private final Map<TimeRange, TimeRange> ownedTimes = new TreeMap<>(Comparator.comparingLong(TimeRange::start));

    CompactedRecord(BatchRecord like) {
        compacted = BatchRecord.newBuilder().setDataset(like.getDataset()).setHalo(like.getHalo());
    }

    /** @param places of the units that are kept, among the source's */
    void add(BatchRecord source, List<Integer> places, List<Tile> itsFootprint) {
        checkArgument(
                source.getDataset().equals(compacted.getDataset())
                        && source.getHalo().equals(compacted.getHalo()),
                "its batches differ in dataset or halo");
        checkArgument(!places.isEmpty(), "it keeps nothing of a batch");
        places.forEach(place -> addUnit(source, place, itsFootprint));
        footprint.addAll(itsFootprint);
        MeteredTiles.checkFitsBatch(footprint.size());
        source.getOwnedTimesList().stream()
                .map(ModelWire::decode)
                .forEach(owned -> ownedTimes.merge(owned.period(), owned.times(), TimeRange::span));
        compacted.setBytes(compacted.getBytes() + source.getBytes() * places.size() / source.getUnitsCount());
        compacted.setLargestPiece(compacted.getLargestPiece() + source.getLargestPiece());
    }

    List<Tile> footprint() {
        return List.copyOf(footprint);
    }

    /** It lacks its id, its serial and its handoff nodes. */
    BatchRecord.Builder toRecord() {
        List<BatchRecord.Origin> origins = compacted.getOriginsList();
        TimeRange times = origins.stream()
                .map(origin -> ModelWire.decode(origin.getTimes()))
                .reduce(TimeRange::span)
                .orElseThrow();
        return compacted
                .clone()
                .setVersion(origins.stream()
                        .mapToLong(BatchRecord.Origin::getVersion)
                        .min()
                        .orElseThrow())
                .setCells(
                        origins.stream().mapToLong(BatchRecord.Origin::getCells).sum())
                .setTimes(ModelWire.encode(times))
                .setFootprint(TileSetWire.encode(footprint))
                .addAllOwnedTimes(ownedTimes.entrySet().stream()
                        .filter(owned -> owned.getValue().overlaps(times))
                        .map(owned -> ModelWire.encode(
                                new OwnedTimes(owned.getKey(), owned.getValue().intersection(times))))
                        .toList());
    }

    private void addUnit(BatchRecord source, int place, List<Tile> itsFootprint) {
        compacted
                .addUnits(compacted.getUnitsCount())
                .addHiddenAt(source.getHiddenAt(place))
                .addOrigins(originOf(source, place))
                .addUnitExtents(extentOf(source, place, itsFootprint));
        if (source.getGranulesCount() > 0) {
            compacted.addGranules(source.getGranules(place));
        } else {
            compacted.addSteps(source.getSteps(place));
        }
    }

    private static UnitExtentProto extentOf(BatchRecord source, int place, List<Tile> itsFootprint) {
        if (source.getUnitExtentsCount() > 0) {
            return source.getUnitExtents(place);
        }
        boolean isLoneGranule = source.getGranulesCount() == 1;
        return ModelWire.encode(new UnitExtent(
                ModelWire.decode(originOf(source, place).getTimes()),
                isLoneGranule
                        ? itsFootprint.stream().map(Tile::trixel).distinct().toList()
                        : List.of()));
    }

    private static BatchRecord.Origin originOf(BatchRecord source, int place) {
        if (source.getOriginsCount() > 0) {
            return source.getOrigins(place);
        }
        int units = source.getUnitsCount();
        return BatchRecord.Origin.newBuilder()
                .setVersion(source.getVersion())
                .setTimes(source.getTimes())
                .setCells(BatchTable.cellsOf(source, place)
                        .orElse(source.getCells() / units + (place < source.getCells() % units ? 1 : 0)))
                .build();
    }
}
