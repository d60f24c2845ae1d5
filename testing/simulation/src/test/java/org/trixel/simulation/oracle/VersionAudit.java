package org.trixel.simulation.oracle;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.result.JobId;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.Patch;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;
import org.trixel.protocol.v1.JobRecord;
import org.trixel.simulation.machine.Cluster;
import org.trixel.simulation.world.World;

/**
 * Checks that every version that must still be readable has exactly the model's cells. Whenever batches come or go, it
 * reads those versions straight from the disks, through the catalog's lists of batches. {@link DiskAudit} checks that
 * the batches have enough copies; this class checks that they are the right batches.
 */
public final class VersionAudit {
    private final Cluster cluster;
    private final World world;
    private final CatalogView catalog;
    private final Copies copies;
    private final History history;
    private final Promises promises;
    /** Each batch's cells, as they were on the disks when it was made. */
    private final Map<BatchId, List<Stored>> contents = new HashMap<>();

    private long horizon;

    private record Stored(int unit, int value, boolean isTimeless) {}

    public VersionAudit(Cluster cluster, History history, Promises promises) {
        this.cluster = cluster;
        this.history = history;
        this.promises = promises;
        world = cluster.world();
        catalog = cluster.log().view();
        copies = new Copies(cluster);
    }

    public void check(Command entry) {
        for (JobRecord job : promises.keptJobs()) {
            world.check(catalog.job(new JobId(job.getId())).isPresent(), "Job %s was forgotten too soon", job.getId());
        }
        if (entry.hasConfirm() || entry.hasRenew() || entry.hasRegister()) {
            return;
        }
        if (noteBatches(entry) || catalog.horizon() != horizon || entry.hasDelete()) {
            horizon = catalog.horizon();
            checkOffered();
            promises.keptJobs().forEach(this::checkJob);
        }
    }

    /** Returns whether any has come or gone. */
    private boolean noteBatches(Command entry) {
        Set<BatchId> gone = new HashSet<>(contents.keySet());
        boolean isAnyNew = false;
        for (CatalogView.Ingest ingest : copies.ingests()) {
            for (StoredBatch batch : ingest.batches()) {
                if (!gone.remove(batch.id())) {
                    contents.put(
                            batch.id(),
                            batch.footprint().stream()
                                    .flatMap(tile -> read(Archive.ofId(ingest.dataset()), batch, tile))
                                    .toList());
                    isAnyNew = true;
                }
            }
        }
        gone.forEach(_ -> world.count("batch removed by " + entry.getKindCase()));
        return contents.keySet().removeAll(gone) || isAnyNew;
    }

    private void checkOffered() {
        for (Dataset dataset : catalog.datasets()) {
            LongStream.rangeClosed(history.lastDropOf(Archive.ofId(dataset.id())), history.newest())
                    .filter(promises::offers)
                    .forEach(version -> checkVersion(dataset.id(), version));
        }
    }

    private void checkJob(JobRecord job) {
        for (String text : job.getDatasetsList()) {
            DatasetId dataset = DatasetId.parse(text);
            checkVersion(dataset, job.getSnapshot());
            if (history.lastDropOf(Archive.ofId(dataset)) > job.getSnapshot()) {
                world.count("dropped dataset kept for a job");
            }
        }
        if (!promises.offers(job.getSnapshot())) {
            world.count("expired version kept for a job");
        }
    }

    private void checkVersion(DatasetId dataset, long version) {
        world.check(
                (version >= horizon || promises.wasTagged(version))
                        && catalog.datasetById(dataset).isPresent(),
                "Collected too soon: version %d of %s",
                version,
                dataset);
        Archive archive = Archive.ofId(dataset);
        // Negative for the cells in timeless tiles, where long steps have a second copy.
        List<Integer> stored = catalog.batches(dataset, TimeRange.ALWAYS, version).stream()
                .flatMap(batch -> requireNonNull(contents.get(batch.id())).stream()
                        .filter(cell -> batch.isVisible(cell.unit(), version)))
                .map(cell -> cell.isTimeless() ? -cell.value() : cell.value())
                .sorted()
                .toList();
        long bucketMillis = catalog.federation()
                .tilings()
                .of(catalog.datasetById(dataset).orElseThrow())
                .bucketMillis();
        List<Integer> right = history.cells(archive, version).stream()
                .flatMap(cell -> archive == Archive.LAND
                        ? Stream.of(-cell.value())
                        : cell.isLong(bucketMillis) ? Stream.of(cell.value(), -cell.value()) : Stream.of(cell.value()))
                .sorted()
                .toList();
        world.check(
                stored.equals(right), "Wrong cells: version %d of %s has %s, not %s", version, dataset, stored, right);
    }

    private Stream<Stored> read(Archive archive, StoredBatch batch, Tile tile) {
        Optional<byte[]> bytes = cluster.machines().stream()
                .flatMap(machine -> machine.disk().readIntact(new PieceKey(batch.id(), tile)).stream())
                .findFirst();
        if (bytes.isPresent()) {
            return Piece.open(PieceBytes.of(bytes.get())).patches(archive.dataset(), _ -> true).stream()
                    .filter(Patch::isOwned)
                    .flatMap(patch -> read(patch, tile).stream());
        }
        world.check(catalog.tileMap().isSplit(tile), "No disk has %s of %s", tile, batch.id());
        return catalog.tileMap().splitOf(tile).stream()
                .flatMap(split -> split.children().stream())
                .flatMap(child -> read(archive, batch, child));
    }

    private static List<Stored> read(Patch patch, Tile tile) {
        List<Stored> cells = new ArrayList<>();
        double[] values = new double[patch.cellCount()];
        for (int step = 0; step < patch.stepCount(); step++) {
            patch.layer(0).decode(step, values);
            for (double value : values) {
                cells.add(new Stored(patch.unitIndex(step), (int) value, tile.isTimeless()));
            }
        }
        return cells;
    }

    /** What is left to collect, once every job has been forgotten and every old version has expired. */
    public Optional<String> anyGarbage() {
        return copies.ingests().stream()
                .flatMap(ingest -> Streams.stream(ingest.batches())
                        .filter(batch -> catalog.datasets().stream()
                                        .noneMatch(dataset -> dataset.id().equals(ingest.dataset()))
                                || batch.unitsNeededFrom(catalog.version()).isEmpty()))
                .map(batch -> batch.id() + " is not collected")
                .findFirst();
    }
}
