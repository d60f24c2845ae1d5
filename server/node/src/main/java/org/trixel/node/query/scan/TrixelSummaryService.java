package org.trixel.node.query.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import com.google.protobuf.UnsafeByteOperations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.compute.match.reduce.StepWindows;
import org.trixel.compute.match.reduce.TrixelSummary;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.job.join.TimeEligibility;
import org.trixel.mesh.Trixel;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.node.data.LocalPieces;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.node.query.plan.JobPlanner;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.ProgressSigns;
import org.trixel.node.rpc.ScatterGather;
import org.trixel.node.rpc.TileReplicaLocator;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.JobShare;
import org.trixel.node.scheduler.memory.JobMemory;
import org.trixel.node.scheduler.memory.MemoryBudget;
import org.trixel.piece.Patch;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.rpc.DelayTimer;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.v1.Answer;
import org.trixel.protocol.v1.Answers;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.JobRecord;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.SummariseRequest;

/**
 * Serves {@code trixel} joins whose trixel is larger than the driving tile, and whose partners therefore lie in many
 * tiles on other nodes. It is a distributed pre-aggregation: a scan has a {@link Gatherer} ask a holder of each
 * tile that overlaps the trixel, and that holder's {@link #summarise} reduces the tile's partners to exact aggregate
 * states. They are cached, since all the driving tiles of a trixel and period need the same ones.
 *
 * <p>Summaries stay within a site, so the work moves to a site that has all of a trixel's tiles. Only if there is none
 * do they cross. If a grid is on either side of the join, they are totals for its steps.
 * One that is in effect cells crosses only as the halo of a job that exchanges halos.
 * Thread-safe.
 */
public final class TrixelSummaryService {
    /** Besides its content: its tile while that is asked for, and its reader. */
    private static final int BYTES_PER_SUMMARY = 256;

    private static final int BYTES_PER_STEP = 32;
    private static final int EXPECTED_BYTES = 1 << 20;

    /** A tile as it is listed, tracked, and named in a request at both ends. */
    private static final int BYTES_PER_SOURCE = 1024;

    private final DelayTimer signTimer = ProgressSigns.newTimer();
    private final PeerNetwork network;
    private final CatalogView catalog;
    private final JobPlanner plans;
    private final LocalPieces pieces;
    private final CpuScheduler cpu;
    private final MemoryBudget memory;

    /** @param job its reference: work that began from a wrong guess at the snapshot has the same id */
    private record Key(JobRecord job, String alias, Trixel trixel, TimeRange times, Optional<List<Long>> steps) {
        int bytes() {
            return 256
                    + job.getSerializedSize()
                    + BYTES_PER_STEP * steps.map(List::size).orElse(0);
        }

        boolean overlaps(Trixel other) {
            return trixel.contains(other) || other.contains(trixel);
        }

        boolean overlaps(Tile tile) {
            return overlaps(tile.trixel()) && times.overlaps(tile.period());
        }
    }

    /** All the tiles of a trixel and period need the same summaries. */
    private final Cache<Key, List<byte[]>> recent;

    public TrixelSummaryService(
            PeerNetwork network,
            CatalogView catalog,
            JobPlanner plans,
            LocalPieces pieces,
            CpuScheduler cpu,
            JobMemory memory) {
        this.network = network;
        this.catalog = catalog;
        this.plans = plans;
        this.pieces = pieces;
        this.cpu = cpu;
        this.memory = memory.preparation();
        recent = Caffeine.newBuilder()
                .maximumWeight(memory.cacheBytes())
                .<Key, List<byte[]>>weigher((key, parts) -> Ints.saturatedCast(key.bytes() + bytesOf(parts)))
                .expireAfterAccess(Duration.ofMinutes(1))
                .executor(Runnable::run)
                .build();
    }

    /** The join's trixel around a tile, if it is larger than the tile. */
    static Optional<Trixel> coarseTrixel(Join join, Tile tile) {
        return switch (join.match()) {
            case Match.InTrixel match ->
                match.level() < tile.trixel().level()
                        ? Optional.of(tile.trixel().ancestor(match.level()))
                        : Optional.empty();
            case Match.Cell _, Match.Nearest _, Match.Radius _, Match.Window _, Match.Offset _ -> Optional.empty();
        };
    }

    /** Gathers the summaries for one {@code Scan} call. Thread-safe. */
    final class Gatherer {
        private final JobPlan plan;
        private final boolean mayCrossSites;
        private final JobTrafficCounter traffic;

        /** Otherwise every driving tile of a trixel would ask again for all that there is of it. */
        private final Set<Key> incomplete = ConcurrentHashMap.newKeySet();

        Gatherer(JobPlan plan, boolean mayCrossSites, JobTrafficCounter traffic) {
            this.plan = plan;
            this.mayCrossSites = mayCrossSites;
            this.traffic = traffic;
        }

        /** One summary from each tile that has partners in this trixel, for a tile's driving cells at these times. */
        List<byte[]> gather(Join join, Trixel trixel, Tile tile, List<Patch> driving, TimeRange drivingTimes) {
            Optional<List<Long>> steps = StepWindows.stepsOf(join, driving, drivingTimes);
            if (steps.filter(List::isEmpty).isPresent()) {
                return List.of();
            }
            TimeRange times = join.dataset().schema().isTimeless()
                    ? TimeRange.ALWAYS
                    : drivingTimes.widenedBy(plan.reach(join).millis());
            Key key = new Key(plan.reference(), join.alias(), trixel, times, steps);
            List<byte[]> cached = recent.getIfPresent(key);
            if (cached != null) {
                MemoryAccount.current().add(MemoryUse.HALOS, bytesOf(cached));
                return cached;
            }
            Optional<List<byte[]>> summaries =
                    incomplete.contains(key) ? Optional.empty() : fetch(plan, join, key, tile, mayCrossSites, traffic);
            if (summaries.isEmpty()) {
                incomplete.add(key);
                throw new TrixelException(
                        ErrorCode.DATA_UNAVAILABLE,
                        "Not all of trixel %s is at hand, for join '%s'.",
                        trixel.id(),
                        join.alias());
            }
            recent.put(key, summaries.get());
            return summaries.get();
        }
    }

    private static long bytesOf(List<byte[]> summaries) {
        return summaries.stream()
                .mapToLong(summary -> BYTES_PER_SUMMARY + summary.length)
                .sum();
    }

    /**
     * Unless it is long, a step whose bounds hold a driving time is owned in its batch's times, a few buckets away at
     * most.
     */
    private static TimeRange timesOfStepsAround(JobPlan plan, Join join, TimeRange drivingTimes) {
        return plan.batches(join.dataset(), drivingTimes).stream()
                .map(StoredBatch::times)
                .reduce(drivingTimes, TimeRange::span)
                .intersection(drivingTimes.widenedBy(IngestUnit.Step.MAX_BUCKETS_SPANNED
                        * plan.tilingOf(join.dataset()).bucketMillis()));
    }

    private static List<Tile> baseTiles(JobPlan plan, Join join, Key key) {
        List<Trixel> trixels = Trixel.all(plan.tilingOf(join.dataset()).level()).stream()
                .filter(key::overlaps)
                .toList();
        List<Tile> tiles = new ArrayList<>();
        boolean isByBounds = join.eligibility() instanceof TimeEligibility.Bounds;
        TimeRange times = isByBounds ? timesOfStepsAround(plan, join, key.times()) : key.times();
        for (Tile tile : plan.baseTiles(join.dataset(), trixels, times, _ -> true)) {
            MemoryAccount.current().add(MemoryUse.HALOS, BYTES_PER_SOURCE);
            tiles.add(tile);
        }
        if (isByBounds) {
            List<StoredBatch> batches = plan.batches(join.dataset(), key.times());
            trixels.stream()
                    .map(Tile::timeless)
                    .filter(tile -> batches.stream().anyMatch(batch -> batch.has(tile)))
                    .forEach(tiles::add);
        }
        return tiles;
    }

    /** Empty if some tile gave none. */
    private Optional<List<byte[]>> fetch(
            JobPlan plan, Join join, Key key, Tile driving, boolean mayCrossSites, JobTrafficCounter traffic) {
        // A step whose bounds hold these times may be owned by a leaf of another period.
        Predicate<Tile> isSource = join.eligibility() instanceof TimeEligibility.Bounds
                ? leaf -> key.overlaps(leaf.trixel())
                : key::overlaps;
        List<Tile> sources = baseTiles(plan, join, key);
        boolean hasNoWholeSite = mayCrossSites && !hasWholeSite(driving, sources, isSource);
        List<byte[]> summaries = new ArrayList<>();
        MemoryAccount account = MemoryAccount.current();
        ScatterGather.Task<Tile> task = (node, tiles, answers) -> {
            SummariseRequest request = SummariseRequest.newBuilder()
                    .setJob(plan.reference())
                    .setAlias(join.alias())
                    .setTrixel(key.trixel().id())
                    .setTimes(ModelWire.encode(key.times()))
                    .addAllTiles(tiles.stream().map(ModelWire::encode).toList())
                    .addAllDrivingSteps(key.steps().orElse(List.of()))
                    .setHasNoWholeSite(hasNoWholeSite)
                    .build();
            traffic.ask(node, PeersGrpc.getSummariseMethod(), request, frame -> {
                Answer answer = frame.hasHalo() ? frame.getHalo().getAnswers(0) : frame.getPartial();
                answers.accept(answer.getItemsList(), () -> {
                    account.add(
                            MemoryUse.HALOS,
                            BYTES_PER_SUMMARY + answer.getContent().size());
                    summaries.add(answer.getContent().toByteArray());
                });
            });
        };
        TileReplicaLocator<Tile> replicas =
                new TileReplicaLocator<>(catalog, tile -> tile, tile -> plan.partnerBatches(join, tile, key.times()));
        List<Tile> lacking = new ScatterGather<>(
                        network,
                        mayCrossSites ? replicas : replicas.only(network::isAtThisSite),
                        task,
                        new IdleTimeout(Duration.ZERO),
                        traffic::countRetry)
                .hedgedWithinSite()
                .dividedBy(tile -> catalog.tileMap().leaves(tile, isSource))
                .run(sources);
        return lacking.isEmpty() ? Optional.of(summaries) : Optional.empty();
    }

    /** Whether the tile map gives some one site all these tiles, though its nodes may be down. */
    private boolean hasWholeSite(Tile driving, List<Tile> sources, Predicate<Tile> isSource) {
        TileMap map = catalog.tileMap();
        Set<String> sites = new HashSet<>(catalog.federation().sites());
        Stream.concat(Stream.of(driving), sources.stream())
                .flatMap(tile -> map.leaves(tile, isSource).stream())
                .forEach(leaf -> sites.retainAll(
                        map.holders(leaf).stream().map(Member::site).toList()));
        return !sites.isEmpty();
    }

    public void summarise(Member caller, SummariseRequest request, Consumer<JobFrame> replies) {
        JobTrafficCounter traffic =
                new JobTrafficCounter(network, request.getJob().getId());
        Consumer<JobFrame.Builder> out = traffic.replyingTo(caller, replies);
        JobPlan plan = plans.ofReference(request.getJob());
        JobShare share = plan.share(plan.estimate().cells());
        try (var _ = plans.hold(plan);
                var _ = ProgressSigns.toPeer(signTimer, () -> cpu.stepsOf(share), out)) {
            summarise(plan, caller, request, traffic, out);
        }
    }

    private void summarise(
            JobPlan plan,
            Member caller,
            SummariseRequest request,
            JobTrafficCounter traffic,
            Consumer<JobFrame.Builder> out) {
        Join join = plan.job().joins().stream()
                .filter(each -> each.alias().equals(request.getAlias()))
                .findFirst()
                .orElseThrow();
        TimeRange times = ModelWire.decode(request.getTimes());
        Trixel trixel = new Trixel(request.getTrixel());
        Optional<List<Long>> steps = Optional.of(request.getDrivingStepsList()).filter(all -> !all.isEmpty());
        JobShare share = plan.share(plan.estimate().cells());
        for (int item = 0; item < request.getTilesCount(); item++) {
            Tile tile = ModelWire.decode(request.getTiles(item));
            Answer.Builder answer = Answer.newBuilder().addItems(item);
            memory.computeWithAccount(
                            share,
                            EXPECTED_BYTES,
                            account -> cpu.compute(
                                    share,
                                    () -> account.call(() -> {
                                        TileInputLoader loader =
                                                new TileInputLoader(plan, tile, pieces, Optional.empty());
                                        var summary = loader.attempt(() -> TrixelSummary.of(
                                                join, trixel, loader.ownedPartners(join, times), steps));
                                        traffic.countRead(loader.bytesRead());
                                        return summary;
                                    })))
                    .flatMap(summary -> frameOf(summary, answer, plan, join, caller, request))
                    .ifPresent(out);
        }
    }

    /** Empty if the summary may not go to the caller. */
    private Optional<JobFrame.Builder> frameOf(
            TrixelSummary.Serialised summary,
            Answer.Builder answer,
            JobPlan plan,
            Join join,
            Member caller,
            SummariseRequest request) {
        answer.setContent(UnsafeByteOperations.unsafeWrap(summary.bytes()));
        if (summary.isReduced() || network.isAtThisSite(caller)) {
            return Optional.of(JobFrame.newBuilder().setPartial(answer));
        }
        if (plan.job().exchangesHalo(join)) {
            return Optional.of(
                    JobFrame.newBuilder().setHalo(Answers.newBuilder().addAnswers(answer)));
        }
        if (request.getHasNoWholeSite()) {
            throw new TrixelException(
                    ErrorCode.HALO_TOO_NARROW,
                    "No one site holds all of trixel %s, and join '%s' needs the cells of '%s' there one by one, at"
                            + " their own times. To let those cross between sites, add 'halo: exchange' to the job.",
                    request.getTrixel(),
                    join.alias(),
                    join.dataset().name());
        }
        return Optional.empty();
    }
}
