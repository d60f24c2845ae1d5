package org.trixel.bench.catalog;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.stream.LongStream;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.placement.TileSplit;
import org.trixel.catalog.state.limits.ProposalCodec;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.ProofSet;
import org.trixel.catalog.v1.Proposal;
import org.trixel.catalog.v1.Registration;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.mesh.Box;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.OwnedTimes;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.v1.CompactionSource;
import org.trixel.protocol.v1.CompletenessProof;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.JobRecord;
import org.trixel.protocol.v1.Receipt;
import org.trixel.protocol.v1.TileSetProto;
import org.trixel.testing.catalog.UnreplicatedCatalog;

/**
 * Fills a catalog with decades of ingests, splits and jobs, through its ordinary commands. It does so for a federation
 * of one node, to spare checking 180 receipts for each ingest. The resulting rows are those of any federation that has
 * no hinted copies.
 */
final class CatalogHistory implements AutoCloseable {
    private static final Duration NO_WAIT = Duration.ZERO;
    private static final long MONTH_MILLIS = 32 * Calendar.DAY_MILLIS;
    private static final int SPLITS_AT_ONCE = 4000;
    private static final int JOBS_AT_ONCE = 100;
    private static final int JOBS_A_SECOND = 20;

    private record Ingest(DatasetFeed feed, long time) {}

    private final UnreplicatedCatalog catalog;
    private final List<DatasetFeed> feeds;
    private final Receipt signature;
    private final Random random = new Random(1);
    private long clockMillis;

    /** Goes on from the state in the folder, if there is one. */
    CatalogHistory(Path folder, Member node, List<DatasetFeed> feeds) {
        this.catalog = new UnreplicatedCatalog(folder, new Federation(List.of(node), DatasetFeed.TILING));
        this.feeds = feeds;
        this.signature = Receipt.newBuilder()
                .setNode(node.name())
                .setDisk(catalog.disk())
                .build();
    }

    void begin() {
        Registration.Builder start =
                Registration.newBuilder().setNode(signature.getNode()).setDisk(catalog.disk());
        catalog.write(Command.newBuilder().setRegister(start.setStarts(1)).build(), NO_WAIT);
        feeds.forEach(feed -> catalog.create(UUID.randomUUID(), feed.dataset(), NO_WAIT));
    }

    /** In order of time, so that each dataset's records lie scattered among the others'. */
    void ingestAll() {
        for (long from = start(); from < DatasetFeed.END; from += MONTH_MILLIS) {
            List<Proposal> month = ingestsIn(new TimeRange(from, from + MONTH_MILLIS)).parallelStream()
                    .map(ingest -> ProposalCodec.pack(
                            Command.newBuilder().setCommit(manifest(ingest)).build()))
                    .toList();
            for (Proposal commit : month) {
                catalog.setClock(clockMillis += MONTH_MILLIS / month.size());
                catalog.write(commit);
            }
            for (boolean more = true; more; ) {
                more = catalog.retention().collect(NO_WAIT);
            }
        }
    }

    /** Splits random tiles: most in four, and one in ten in sixteen. */
    void split(int count) {
        List<Tile> tiles = new ArrayList<>();
        for (TimeRange bucket : DatasetFeed.TILING.bucketsOver(new TimeRange(start(), DatasetFeed.END))) {
            TrixelCover.ofBox(Box.WORLD, DatasetFeed.TILING.level())
                    .forEach(trixel -> tiles.add(new Tile(trixel, bucket)));
        }
        Collections.shuffle(tiles, random);
        for (List<Tile> some : Lists.partition(tiles.subList(0, Math.min(count, tiles.size())), SPLITS_AT_ONCE)) {
            List<TileSplit> splits = some.stream().map(this::splitOf).toList();
            catalog.tileMapWriter().begin(catalog.view().tileMap(), Map.of(), splits, NO_WAIT);
            ProofSet proofs = ProofSet.newBuilder()
                    .setLogIndex(catalog.view().index())
                    .addProofs(CompletenessProof.newBuilder().setSignature(signature))
                    .build();
            catalog.tileMapWriter().switchOver(List.of(), splits, proofs, NO_WAIT);
            checkState(catalog.view().tileMap().pendingSplits().isEmpty(), "The splits were not switched");
        }
    }

    void confirmJobs(long count) {
        SmallJobs jobs = new SmallJobs(feeds, random);
        for (long done = 0; done < count; done += JOBS_AT_ONCE) {
            Command.Confirm.Builder confirm = Command.Confirm.newBuilder();
            for (int job = 0; job < JOBS_AT_ONCE; job++) {
                confirm.addJobsBuilder()
                        .setRecord(JobRecord.newBuilder()
                                .setId(UUID.randomUUID().toString())
                                .setText(jobs.draw(SmallJobs.Kind.MAP))
                                .setHome(signature.getNode())
                                .addAllDatasets(List.of("hourly1", "hourly2")));
            }
            catalog.setClock(clockMillis += 1000 * JOBS_AT_ONCE / JOBS_A_SECOND);
            catalog.write(Command.newBuilder().setConfirm(confirm).build(), NO_WAIT);
        }
    }

    /** Compacts a dataset's batches into one for each bucket, as the compactor would have. */
    void compact(DatasetFeed feed) {
        CatalogView view = catalog.view();
        for (TimeRange bucket : DatasetFeed.TILING.bucketsOver(new TimeRange(feed.start(), DatasetFeed.END))) {
            List<StoredBatch> batches = view.batches(feed.dataset().id(), bucket, view.version());
            List<CompactionSource> sources = batches.stream()
                    .map(batch -> CompactionSource.newBuilder()
                            .setSerial(batch.serial())
                            .setId(ModelWire.encode(batch.id()))
                            .addUnits(0)
                            .build())
                    .toList();
            List<Tile> leaves = batches.stream()
                    .flatMap(batch -> batch.footprint().stream())
                    .distinct()
                    .flatMap(tile -> view.tileMap().leaves(tile).stream())
                    .toList();
            Receipt receipt =
                    signature.toBuilder().setTiles(TileSetWire.encode(leaves)).build();
            catalog.compactions().commit(UUID.randomUUID(), Optional.empty(), sources, List.of(receipt), NO_WAIT);
        }
    }

    @Override
    public void close() {
        catalog.close();
    }

    private long start() {
        return feeds.stream().mapToLong(DatasetFeed::start).min().orElseThrow();
    }

    private List<Ingest> ingestsIn(TimeRange month) {
        return feeds.stream()
                .flatMap(feed -> LongStream.range(
                                Math.max(0, Math.ceilDiv(month.start() - feed.start(), feed.stepMillis())),
                                Math.min(feed.ingests(), Math.ceilDiv(month.end() - feed.start(), feed.stepMillis())))
                        .mapToObj(step -> new Ingest(feed, feed.start() + step * feed.stepMillis())))
                .sorted((one, other) -> Long.compare(one.time(), other.time()))
                .toList();
    }

    private IngestManifest manifest(Ingest ingest) {
        DatasetFeed feed = ingest.feed();
        TimeRange times = feed.timesOf(ingest.time());
        TileSetProto footprint = TileSetWire.encode(feed.footprintOf(ingest.time()));
        IngestManifest.Builder manifest = IngestManifest.newBuilder()
                .setIngest(UUID.randomUUID().toString())
                .setDataset(feed.dataset().id().toString())
                .setHalo(ModelWire.encode(feed.dataset().halo()));
        if (feed.isSwath()) {
            manifest.addGranules(
                    "%s.A%s.061.hdf".formatted(feed.dataset().name(), Instant.ofEpochMilli(ingest.time())));
        } else {
            manifest.addSteps(ingest.time());
        }
        manifest.addBatchesBuilder()
                .setFootprint(footprint)
                .addUnits(0)
                .setTimes(ModelWire.encode(times))
                .addOwnedTimes(ModelWire.encode(new OwnedTimes(DatasetFeed.TILING.bucketOf(ingest.time()), times)))
                .setCells(feed.cellsAnIngest())
                .setBytes(feed.cellsAnIngest()
                        + Math.floorMod(manifest.getIngest().hashCode(), 1 << 20))
                .addReceipts(signature.toBuilder().setTiles(footprint));
        return manifest.build();
    }

    private TileSplit splitOf(Tile tile) {
        int levels = random.nextInt(10) == 0 ? 2 : 1;
        return new TileSplit(
                tile,
                levels,
                1,
                random.ints(1L << 2 * levels, 0, TileMap.SLOTS).boxed().toList(),
                true);
    }
}
