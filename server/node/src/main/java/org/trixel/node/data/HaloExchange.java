package org.trixel.node.data;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterators;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.Schema;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.work.MemoryAccount;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.ReplicaLocator;
import org.trixel.node.rpc.ScatterGather;
import org.trixel.node.rpc.TileReplicaLocator;
import org.trixel.node.scheduler.memory.PieceTaskRunner;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;
import org.trixel.piece.cut.HaloSupplements;
import org.trixel.piece.cut.PieceSplitter;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.v1.Answer;
import org.trixel.protocol.v1.Answers;
import org.trixel.protocol.v1.ExtractRequest;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.PeersGrpc;

/**
 * Halo exchange: fetches the cells around a tile from the neighbouring tiles that own them. A piece already contains
 * the halo that its dataset had at the ingest, so this is needed only for cells beyond that, the <em>halo
 * supplement</em>. A scan fetches one for a job with {@code halo: exchange} and uses it once; repair fetches and stores
 * one when a dataset's halo is widened.
 *
 * <p>This class is both ends of the {@code Extract} call: {@link #gather} and {@link #gatherAll} ask the neighbours'
 * holders, and {@link #extract} answers from this node's pieces. Thread-safe.
 */
public final class HaloExchange {
    /** The limit on one tile's supplements. They are held in memory, and several tiles' are gathered at once. */
    public static final long MAX_SUPPLEMENT_BYTES = 64L << 20;

    private static final Logger LOG = LoggerFactory.getLogger(HaloExchange.class);

    /** A long reach in time may draw on millions of pieces, and each takes about a kilobyte while it is asked for. */
    private static final int MAX_SOURCES_AT_ONCE = 2048;

    private static final int MAX_OVERSIZED_KEPT = 4096;

    private static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(5);

    private final PeerNetwork network;
    private final CatalogView catalog;
    private final DatasetLookup datasets;
    private final LocalPieces pieces;
    private final PieceTaskRunner work;
    private final Path scratch;

    /** Supplements of a usable halo that repair found too large to store. Jobs read their cells {@link #inPlace}. */
    private final Cache<PieceKey, Boolean> oversized =
            CacheBuilder.newBuilder().maximumSize(MAX_OVERSIZED_KEPT).build();

    /** A tile, and the batches whose halo supplements it needs. */
    public record Target(Tile tile, List<StoredBatch> batches) {}

    /**
     * For whom supplements are gathered, and on what terms.
     *
     * @param isNeeded whether the job needs a batch's piece of a tile. It is asked only of those that no node has.
     */
    public record Asker(
            JobTrafficCounter traffic,
            BiPredicate<StoredBatch, Tile> isNeeded,
            HaloScratch scratch,
            boolean mayCrossSites) {}

    private record Source(StoredBatch batch, Tile tile, Tile target) {}

    record Extraction(PieceKey source, Tile target) {}

    public HaloExchange(
            PeerNetwork network,
            CatalogView catalog,
            DatasetLookup datasets,
            LocalPieces pieces,
            PieceTaskRunner work,
            Path scratch) {
        this.scratch = scratch;
        this.network = network;
        this.catalog = catalog;
        this.datasets = datasets;
        this.pieces = pieces;
        this.work = work;
    }

    /**
     * Returns the batch's base tiles that may own cells within the halo of a target. They include the base tile that
     * the target was split from, if any. If there are none, the target's supplement is empty.
     */
    public static Stream<Tile> sources(Dataset dataset, StoredBatch batch, Tile target, Halo halo, Tiling tiling) {
        Trixel base = tiling.baseOf(target).trixel();
        List<Trixel> ofBase = HaloSupplements.neighbours(dataset, base, halo);
        List<Trixel> neighbours = base.equals(target.trixel())
                ? ofBase
                : ofBase.stream()
                        .filter(trixel -> HaloSupplements.areNeighbours(dataset, trixel, target.trixel(), halo))
                        .toList();
        return batch.ownedTimes().stream()
                .filter(owned -> owned.mayReach(target.period(), halo))
                .flatMap(owned -> neighbours.stream().map(trixel -> new Tile(trixel, owned.period())))
                .filter(tile -> !tile.equals(target) && batch.has(tile));
    }

    /** A step's bounds may reach far from the period that owns it. Nothing else reaches further than the halo. */
    private static boolean mayContribute(Dataset dataset, Tile source, Tile target, Halo halo) {
        return !target.contains(source)
                && HaloSupplements.areNeighbours(dataset, source.trixel(), target.trixel(), halo)
                && (dataset.schema().timing() == Schema.Timing.BOUNDED
                        || source.period().widenedBy(halo.millis()).overlaps(target.period()));
    }

    public HaloScratch newScratch() {
        return new HaloScratch(scratch, pieces::hasRoomInFolder);
    }

    /** The leaves from which a batch's supplement for a target is cut. */
    public static Stream<Tile> sourceLeaves(Dataset dataset, StoredBatch batch, Tile target, Halo halo, TileMap map) {
        return sources(dataset, batch, target, halo, map.tilings().of(dataset))
                .flatMap(base -> map.leaves(base, tile -> mayContribute(dataset, tile, target, halo)).stream());
    }

    /** From now on, and until this node restarts, jobs here get its cells whatever its size. */
    public void noteOversized(PieceKey supplement) {
        oversized.put(supplement, true);
    }

    public boolean isOversized(PieceKey supplement) {
        return oversized.getIfPresent(supplement) != null;
    }

    /** Whether a job within the dataset's halo needs a supplement that is too large to store. */
    public boolean isOversized(Dataset dataset, BatchId batch, Tile target, Halo reach) {
        return dataset.halo().covers(reach) && isOversized(new PieceKey(batch, target, dataset.halo()));
    }

    /**
     * Returns a supplement's parts without gathering them. Each is cut from a neighbour's piece as it is read, so only
     * headers take memory. Empty if a piece cannot be had.
     */
    public Optional<List<Piece>> inPlace(
            Dataset dataset, StoredBatch batch, Tile target, Halo reach, Function<Tile, Piece> open) {
        TileMap map = catalog.tileMap();
        try {
            return Optional.of(sourceLeaves(dataset, batch, target, reach, map)
                    .map(leaf -> HaloSupplements.lazilyFrom(
                            leaf,
                            open.apply(leaf),
                            dataset,
                            target,
                            reach,
                            map.tilings().of(dataset)))
                    .toList());
        } catch (TrixelException e) {
            if (e.code() != ErrorCode.DATA_UNAVAILABLE) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /**
     * As {@link #gatherAll}, for a job. If the supplements are too large to hold together but lie within the dataset's
     * halo, it fails with {@link ErrorCode#DATA_UNAVAILABLE}, so that the scan is retried: repair is storing them here,
     * and another holder may have them already.
     */
    public Map<Tile, GatheredSupplements> gather(Dataset dataset, List<Target> targets, Halo halo, Asker asker) {
        try {
            return gatherAll(dataset, targets, halo, asker, (batch, tile) -> isOversized(dataset, batch, tile, halo));
        } catch (TrixelException e) {
            if (e.code() == ErrorCode.LIMIT_EXCEEDED && dataset.halo().covers(halo)) {
                throw new TrixelException(
                                ErrorCode.DATA_UNAVAILABLE,
                                "This node has yet to store the halo supplements of %s.",
                                targets.getFirst().tile())
                        .causedBy(e);
            }
            throw e;
        }
    }

    /** An upper estimate of the heap that a target's supplements take: the whole of every piece that they draw on. */
    public long maxHeapBytes(Dataset dataset, Target target, Halo halo) {
        Tiling tiling = catalog.tileMap().tilings().of(dataset);
        return target.batches().stream()
                .mapToLong(batch ->
                        sources(dataset, batch, target.tile(), halo, tiling).count()
                                * (batch.largestPiece() + GatheredSupplements.BYTES_PER_PART))
                .sum();
    }

    /**
     * Gathers the supplements of several targets, whose tiles must differ, in shared calls. The result has an entry for
     * every target. A target whose cells are unavailable is marked incomplete, and does not fail the others.
     */
    public Map<Tile, GatheredSupplements> gatherAll(
            Dataset dataset,
            List<Target> targets,
            Halo halo,
            JobTrafficCounter jobTrafficCounter,
            boolean mayCrossSites) {
        return gatherAll(
                dataset,
                targets,
                halo,
                new Asker(jobTrafficCounter, (_, _) -> true, HaloScratch.NONE, mayCrossSites),
                (_, _) -> false);
    }

    private Map<Tile, GatheredSupplements> gatherAll(
            Dataset dataset, List<Target> targets, Halo halo, Asker asker, BiPredicate<BatchId, Tile> isUnlimited) {
        Map<Tile, GatheredSupplements> supplements = new HashMap<>();
        targets.forEach(target -> supplements.put(
                target.tile(),
                new GatheredSupplements(
                        dataset,
                        target.tile(),
                        halo,
                        batch -> isUnlimited.test(batch, target.tile()),
                        asker.scratch())));
        Tiling tiling = catalog.tileMap().tilings().of(dataset);
        Iterator<Source> sources = Iterators.concat(Iterators.transform(
                targets.iterator(),
                target -> target.batches().stream()
                        .flatMap(batch -> sources(dataset, batch, target.tile(), halo, tiling)
                                .map(tile -> new Source(batch, tile, target.tile())))
                        .iterator()));
        Function<Source, GatheredSupplements> gatheredFor = source -> requireNonNull(supplements.get(source.target()));
        MemoryAccount account = MemoryAccount.current();
        ScatterGather.Task<Source> task = (node, items, answers) -> {
            Map<Integer, GatheredSupplements.Arrival> arriving = new HashMap<>();
            ExtractRequest request =
                    request(dataset, halo, items, asker.traffic().job());
            asker.traffic().ask(node, PeersGrpc.getExtractMethod(), request, frame -> {
                for (Answer answer : frame.getHalo().getAnswersList()) {
                    Source source = items.get(answer.getItems(0));
                    GatheredSupplements gathered = gatheredFor.apply(source);
                    GatheredSupplements.Arrival arrival = arriving.computeIfAbsent(
                            answer.getItems(0),
                            _ -> gathered.new Arrival(source.batch().id(), source.tile(), account));
                    if (answer.getHasMore()) {
                        arrival.add(answer.getContent());
                    } else {
                        answers.accept(answer.getItemsList(), () -> arrival.finish(answer));
                    }
                }
            });
        };

        Iterator<Source> needed =
                Iterators.filter(sources, source -> gatheredFor.apply(source).isComplete());
        Iterators.partition(needed, MAX_SOURCES_AT_ONCE)
                .forEachRemaining(page -> askForAll(page, task, dataset, halo, asker).stream()
                        .filter(missing -> asker.isNeeded().test(missing.batch(), missing.tile()))
                        .forEach(missing -> gatheredFor.apply(missing).noteMissing(missing.tile())));
        return supplements;
    }

    /** Returns the sources that no node has. */
    private List<Source> askForAll(
            List<Source> sources, ScatterGather.Task<Source> task, Dataset dataset, Halo halo, Asker asker) {
        ReplicaLocator<Source> all = new TileReplicaLocator<>(catalog, Source::tile, source -> List.of(source.batch()));
        ReplicaLocator<Source> replicas = asker.mayCrossSites() ? all : all.only(network::isAtThisSite);
        return new ScatterGather<>(network, replicas, task, new IdleTimeout(Duration.ZERO), asker.traffic()::countRetry)
                .hedgedIf(!asker.traffic().job().isEmpty())
                .dividedBy(source ->
                        catalog
                                .tileMap()
                                .leaves(source.tile(), tile -> mayContribute(dataset, tile, source.target(), halo))
                                .stream()
                                .map(leaf -> new Source(source.batch(), leaf, source.target()))
                                .toList())
                .run(sources);
    }

    private static ExtractRequest request(Dataset dataset, Halo halo, List<Source> sources, String job) {
        ExtractRequest.Builder request = ExtractRequest.newBuilder()
                .setDataset(dataset.id().toString())
                .setHalo(ModelWire.encode(halo))
                .setJob(job)
                .setAcceptsParts(true);
        Tile previous = null;
        for (Source source : sources) {
            if (!source.target().equals(previous)) {
                previous = source.target();
                request.addTargetsBuilder().setTile(ModelWire.encode(previous));
            }
            request.getTargetsBuilder(request.getTargetsCount() - 1)
                    .addSources(ModelWire.encode(new PieceKey(source.batch().id(), source.tile())));
        }
        return request.build();
    }

    /**
     * Serves {@code Extract}: answers for each source piece that this node can read. An answer has no content if none
     * of the piece's cells are in reach.
     */
    public void extract(Member caller, ExtractRequest request, Consumer<JobFrame> replies) {
        Consumer<JobFrame.Builder> out = new JobTrafficCounter(network, request.getJob()).replyingTo(caller, replies);
        Dataset dataset = datasets.requireById(DatasetId.parse(request.getDataset()), CATALOG_TIMEOUT);
        Halo halo = ModelWire.decode(request.getHalo());
        Tiling tiling = catalog.tileMap().tilings().of(dataset);
        List<Extraction> items = request.getTargetsList().stream()
                .flatMap(target -> target.getSourcesList().stream()
                        .map(source -> new Extraction(ModelWire.decode(source), ModelWire.decode(target.getTile()))))
                .toList();
        boolean isForJob = !request.getJob().isEmpty();

        ReplyBatcher<Answer> answers = new ReplyBatcher<>(ready ->
                out.accept(JobFrame.newBuilder().setHalo(Answers.newBuilder().addAllAnswers(ready))));
        if (isForJob && !network.isAtThisSite(caller)) {
            new ExactHalos(pieces, work, dataset, halo, tiling).send(items, request.getAcceptsParts(), answers::add);
        } else {
            work.runEach(
                    items.size(),
                    item -> tryToExtract(items.get(item), dataset, halo, tiling, isForJob),
                    (supplement, item) -> supplement.ifPresent(bytes -> answers.add(Answer.newBuilder()
                            .addItems(item)
                            .setContent(UnsafeByteOperations.unsafeWrap(bytes))
                            .build())));
        }
        answers.flush();
    }

    /** A piece that the disk cannot read is left to another holder, and does not end the answers for the others. */
    private Optional<byte[]> tryToExtract(
            Extraction item, Dataset dataset, Halo halo, Tiling tiling, boolean isForJob) {
        try {
            return extractOrLeaveUncut(item, dataset, halo, tiling, isForJob);
        } catch (TrixelException e) {
            if (e.code() != ErrorCode.IO_FAILURE || Thread.currentThread().isInterrupted()) {
                throw e;
            }
            LOG.warn("Cannot read {} for a halo: {}", item.source(), e.getMessage());
            return Optional.empty();
        }
    }

    /**
     * If an uncut piece would give too large a part, a job gets the piece itself, which repair could not store. Repair gets an uncut piece
     * without cells, which tells it to store nothing.
     */
    private Optional<byte[]> extractOrLeaveUncut(
            Extraction item, Dataset dataset, Halo halo, Tiling tiling, boolean isForJob) {
        try {
            return pieces.read(
                    item.source(),
                    source -> HaloSupplements.extractWithoutGrowth(
                                    PieceSplitter.lazily(item.source().tile(), source, dataset, Halo.NONE, tiling),
                                    dataset,
                                    item.target(),
                                    halo,
                                    tiling)
                            .orElse(new byte[0]));
        } catch (TrixelException e) {
            if (e.code() != ErrorCode.LIMIT_EXCEEDED || (!isForJob && !Feature.UNCUT_MARKS.isIn(catalog.format()))) {
                throw e;
            }
            Optional<byte[]> stored = pieces.readCharged(item.source());
            if (stored.isPresent() && !Piece.open(PieceBytes.of(stored.get())).isUncut()) {
                throw e;
            }
            return isForJob ? stored : stored.map(_ -> Piece.markUncut(Piece.concatenate(List.of())));
        }
    }
}
