package org.trixel.catalog.state.commands;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.trixel.catalog.placement.TimelessPlacement;
import org.trixel.catalog.state.limits.MeteredTiles;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.catalog.v1.HeadOrBuilder;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.TileSize;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.tile.Tilings;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.BatchManifest;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.OwnedTimesProto;
import org.trixel.protocol.v1.Receipt;
import org.trixel.protocol.v1.UnitExtentProto;

/**
 * Validates an ingest's manifest, the list of its units, batches and receipts, as {@link CommitCommands} applies its
 * commit. The units and tiles must suit the dataset, the halo must still be wide enough, and the receipts must pass
 * {@link ReceiptCheck}. The result is the record that the catalog keeps for each batch.
 */
final class ManifestCheck {
    private final HeadOrBuilder head;
    private final Tilings tilings;
    private final MeteredTiles tiles;
    private final Supplier<ReceiptCheck> receipts;

    ManifestCheck(StateTransition transition) {
        this.tilings = transition.map().tilings();
        this.tiles = transition.tiles();
        this.head = transition.head();
        this.receipts = Suppliers.memoize(() -> new ReceiptCheck(transition));
    }

    /** Returns a record for each batch. The caller adds its version and its serial. */
    List<BatchRecord.Builder> check(IngestManifest manifest, Dataset dataset) {
        int unitCount = checkUnits(manifest, dataset);
        Halo halo = ModelWire.decode(manifest.getHalo());
        if (!halo.covers(dataset.ingestHalo())) {
            throw new TrixelException(
                    ErrorCode.STALE_INGEST,
                    "The halo of dataset '%s' was widened to %s during the ingest. Ingest again.",
                    dataset.name(),
                    dataset.ingestHalo());
        }
        boolean isChecked = manifest.getCopiesCheckedAt() != 0;
        if (isChecked && manifest.getCopiesCheckedAt() < Math.max(head.getMapIndex(), head.getNodesChangedAt())) {
            throw new TrixelException(
                    ErrorCode.STALE_INGEST,
                    "The nodes have changed since the ingest's copies were counted. Ingest again.");
        }
        UUID ingest = UUID.fromString(manifest.getIngest());
        List<BatchRecord.Builder> records = new ArrayList<>();
        for (BatchManifest batch : manifest.getBatchesList()) {
            List<Tile> footprint = tiles.decode(batch.getFootprint());
            footprint.forEach(tile -> checkTile(tile, dataset));
            records.add(record(batch, manifest, unitCount)
                    .setId(ModelWire.encode(new BatchId(ingest, records.size())))
                    .setDataset(dataset.id().toString())
                    .setHalo(manifest.getHalo())
                    .setIsPlaced(TimelessPlacement.appliesTo(dataset.schema(), head.getFormat()))
                    .setFootprint(tiles.encode(footprint))
                    .addAllHandoffNodes(
                            isChecked
                                    ? Lists.transform(batch.getReceiptsList(), ManifestCheck::handoffNode)
                                    : receipts.get().check(footprint, batch.getReceiptsList())));
        }
        return records;
    }

    private static BatchRecord.HandoffNode handoffNode(Receipt hinted) {
        return BatchRecord.HandoffNode.newBuilder()
                .setNode(hinted.getNode())
                .setTiles(hinted.getTiles())
                .build();
    }

    private static int checkUnits(IngestManifest manifest, Dataset dataset) {
        boolean swath = dataset.schema().geometry() instanceof Geometry.Swath;
        List<?> units = swath ? manifest.getGranulesList() : manifest.getStepsList();
        checkArgument(
                units.size() == manifest.getGranulesCount() + manifest.getStepsCount(),
                "a swath's units are granules, and a grid's are steps");
        checkArgument(ImmutableSet.copyOf(units).size() == units.size(), "it has a unit twice");
        checkArgument(manifest.getStepsList().stream().allMatch(TimeRange.ALWAYS::contains), "a step is out of range");
        checkArgument(
                !dataset.schema().isTimeless() || units.equals(List.of(0L)),
                "a timeless dataset has the single step 0");
        checkArgument(
                manifest.getExperimentsCount() == 0
                        || (manifest.getExperimentsCount() == manifest.getStepsCount()
                                && !dataset.schema().isTimeless()),
                "it must have an experiment for each time step, or none");
        checkArgument(
                (manifest.getUnitDescriptionsCount() == 0 || manifest.getUnitDescriptionsCount() == units.size())
                        && manifest.getUnitDescriptionsList().stream()
                                .allMatch(number -> number >= 0 && number <= manifest.getDescriptionsCount()),
                "it must have one of its descriptions for each unit, or none");
        return units.size();
    }

    private void checkTile(Tile tile, Dataset dataset) {
        Tiling tiling = tilings.of(dataset);
        boolean hasLongSteps = tile.isTimeless()
                && dataset.schema().timing() == Schema.Timing.BOUNDED
                && dataset.tileSize() == TileSize.BASE;
        TimeRange period = dataset.schema().isTimeless() || hasLongSteps
                ? TimeRange.ALWAYS
                : tiling.bucketOf(tile.period().start());
        checkArgument(
                tile.trixel().level() == tiling.level() && tile.period().equals(period),
                "%s is not a tile of %s",
                tile,
                tiling);
    }

    private static BatchRecord.Builder record(BatchManifest batch, IngestManifest manifest, int unitCount) {
        int firstUnit = manifest.getFirstUnit();
        TimeRange times = ModelWire.decode(batch.getTimes());
        checkArgument(
                times.start() < times.end() && TimeRange.ALWAYS.span(times).equals(TimeRange.ALWAYS),
                "a batch has the times %s",
                times);
        checkArgument(batch.getCells() >= 0 && batch.getBytes() >= 0, "a batch has a negative size");
        for (OwnedTimesProto owned : batch.getOwnedTimesList()) {
            checkArgument(
                    times.span(ModelWire.decode(owned).times()).equals(times), "a batch owns cells outside its times");
        }
        int[] units = IntStream.range(0, batch.getUnitsCount())
                .map(batch::getUnits)
                .sorted()
                .toArray();
        checkArgument(
                units.length > 0
                        && firstUnit >= 0
                        && units[0] >= firstUnit
                        && units[units.length - 1] - firstUnit < unitCount,
                "a batch must have units, and only those of its ingest");
        checkArgument(
                batch.getUnitExtentsCount() == 0
                        || (batch.getUnitExtentsCount() == units.length
                                && Comparators.isInStrictOrder(batch.getUnitsList(), Comparator.naturalOrder())),
                "a batch with extents must have one for each unit, and its units in order");
        for (UnitExtentProto extent : batch.getUnitExtentsList()) {
            checkArgument(times.contains(ModelWire.decode(extent).times()), "a unit lies outside its batch's times");
            checkArgument(
                    extent.getCells() >= 0 && extent.getCells() <= batch.getCells(),
                    "a unit has more cells than its batch, or fewer than none");
        }
        BatchRecord.Builder record = BatchRecord.newBuilder()
                .addAllUnitExtents(batch.getUnitExtentsList())
                .setTimes(batch.getTimes())
                .addAllOwnedTimes(batch.getOwnedTimesList())
                .setCells(batch.getCells())
                .setBytes(batch.getBytes())
                .setLargestPiece(Math.clamp(batch.getLargestPiece(), 0, batch.getBytes()));
        for (int place = 0; place < units.length; place++) {
            if (place == 0 || units[place] != units[place - 1]) {
                record.addUnits(units[place]).addHiddenAt(0);
                if (manifest.getGranulesCount() > 0) {
                    record.addGranules(manifest.getGranules(units[place] - firstUnit));
                } else {
                    record.addSteps(manifest.getSteps(units[place] - firstUnit));
                }
            }
        }
        return record;
    }
}
