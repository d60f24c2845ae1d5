package org.trixel.catalog.state;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.Schema;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.v1.BatchManifest;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.OwnedTimesProto;
import org.trixel.protocol.v1.Receipt;
import org.trixel.protocol.v1.TileSetProto;

/** Decides whether an ingest may commit, and turns its manifest into the records that are kept. */
final class ManifestCheck {
    /** These bound the heap for one batch, and the time for which one commit holds up the log on every node. */
    private static final long MOST_TILES_IN_BATCH = 1 << 18;

    private static final long MOST_TILES_NAMED = 1 << 25;

    private final Tiling tiling;
    private final ReceiptCheck receipts;

    ManifestCheck(Transition transition) {
        this.tiling = transition.map().tiling();
        this.receipts = new ReceiptCheck(transition);
    }

    /** The records lack only their version. */
    List<BatchRecord.Builder> check(IngestManifest manifest, Dataset dataset) {
        int unitCount = checkUnits(manifest, dataset);
        checkSize(manifest);
        Halo halo = ModelWire.decode(manifest.getHalo());
        if (!halo.covers(dataset.ingestHalo())) {
            throw new TrixelException(
                    ErrorCode.STALE_INGEST,
                    "The halo of dataset '%s' was widened to %s during the ingest. Ingest again.",
                    dataset.name(),
                    dataset.ingestHalo());
        }
        UUID ingest = UUID.fromString(manifest.getIngest());
        List<BatchRecord.Builder> records = new ArrayList<>();
        for (BatchManifest batch : manifest.getBatchesList()) {
            List<Tile> footprint = TileSetWire.decode(batch.getFootprint());
            footprint.forEach(tile -> checkTile(tile, dataset));
            records.add(record(batch, unitCount)
                    .setId(ModelWire.encode(new BatchId(ingest, records.size())))
                    .setDataset(dataset.id())
                    .setHalo(manifest.getHalo())
                    .setFootprint(TileSetWire.encode(footprint))
                    .addAllStandIns(receipts.check(footprint, batch.getReceiptsList())));
        }
        return records;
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
        return units.size();
    }

    private static void checkSize(IngestManifest manifest) {
        long named = 0;
        for (BatchManifest batch : manifest.getBatchesList()) {
            named += count(batch.getFootprint());
            for (Receipt receipt : batch.getReceiptsList()) {
                named += count(receipt.getTiles());
            }
        }
        if (named > MOST_TILES_NAMED) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The ingest made %d pieces and copies; one commit takes %d. Ingest fewer files at a time.",
                    named,
                    MOST_TILES_NAMED);
        }
    }

    private static long count(TileSetProto tiles) {
        long count = 0;
        for (TileSetProto.Period period : tiles.getPeriodsList()) {
            checkArgument(period.getRunsCount() % 2 == 0, "a run of tiles has no length");
            for (int run = 1; run < period.getRunsCount(); run += 2) {
                count += Math.clamp(period.getRuns(run), 0, MOST_TILES_IN_BATCH + 1);
            }
        }
        if (count > MOST_TILES_IN_BATCH) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "A batch of the ingest touches over %d tiles. Ingest fewer files at a time.",
                    MOST_TILES_IN_BATCH);
        }
        return count;
    }

    private void checkTile(Tile tile, Dataset dataset) {
        boolean hasLongSteps = tile.isTimeless() && dataset.schema().timing() == Schema.Timing.BOUNDED;
        TimeRange period = dataset.schema().isTimeless() || hasLongSteps
                ? TimeRange.ALWAYS
                : tiling.bucketOf(tile.period().start());
        checkArgument(
                tile.trixel().level() == tiling.level() && tile.period().equals(period),
                "%s is not a tile of %s",
                tile,
                tiling);
    }

    private static BatchRecord.Builder record(BatchManifest batch, int unitCount) {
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
        SortedSet<Integer> units = new TreeSet<>(batch.getUnitsList());
        checkArgument(
                !units.isEmpty() && units.first() >= 0 && units.last() < unitCount,
                "a batch must have units, and only those of its ingest");
        return BatchRecord.newBuilder()
                .setTimes(batch.getTimes())
                .addAllOwnedTimes(batch.getOwnedTimesList())
                .setCells(batch.getCells())
                .setBytes(batch.getBytes())
                .setLargestPiece(Math.clamp(batch.getLargestPiece(), 0, batch.getBytes()))
                .addAllUnits(units)
                .addAllHiddenAt(Collections.nCopies(units.size(), 0L));
    }
}
