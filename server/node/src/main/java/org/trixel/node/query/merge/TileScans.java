package org.trixel.node.query.merge;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.protobuf.UnsafeByteOperations;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.compute.state.Carry;
import org.trixel.compute.task.TooManyGroups;
import org.trixel.job.group.Chunk;
import org.trixel.job.join.Join;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.TileSize;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.model.work.MemoryAccount;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.node.query.plan.SiteBoundWork;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.ReplicaLocator;
import org.trixel.node.rpc.ScatterGather;
import org.trixel.node.rpc.SparedVoters;
import org.trixel.node.rpc.StragglerDetector;
import org.trixel.node.rpc.TileReplicaLocator;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.v1.Answer;
import org.trixel.protocol.v1.ScanRequest;

/** A merger's calls to the holders of one chunk's tiles: whom it asks, and for what. Thread-safe. */
final class TileScans {
    /** Until some node has finished its part, the others are late only if the whole job runs slower than this. */
    private static final long MIN_CELLS_A_MILLISECOND = 2_000;

    /**
     * The property is for tests of which holder is asked first, whose answer a hedge could replace ({@code
     * journal/decisions/changed-tests-since-a0abe263.md}).
     */
    private static final boolean HEDGES = !Boolean.getBoolean("trixel.noHedgedScans");

    private final MergerResources node;
    private final MergeOrder order;
    private final JobPlan plan;
    private final Chunk chunk;
    private final boolean scansAtSite;
    private final JobTrafficCounter traffic;
    private final Optional<HeavyPartners> heavyPartners;

    TileScans(MergerResources node, MergeOrder order, Chunk chunk, JobTrafficCounter traffic) {
        this.node = node;
        this.order = order;
        this.chunk = chunk;
        this.traffic = traffic;
        plan = order.plan();
        heavyPartners = HeavyPartners.of(
                plan, chunk, node.catalog(), node.network().self().site());
        scansAtSite = order.staysAtSite() || SiteBoundWork.scansRawValues(plan);
    }

    Chunk chunk() {
        return chunk;
    }

    /** Prepares to have tiles scanned. Each is covered by exactly one of the partials that {@code use} is given. */
    ScatterGather<Tile> scanning(
            byte[] quantileQuery, List<Carry> carries, MemoryAccount account, BiConsumer<byte[], List<Tile>> use) {
        ScanRequest template = request()
                .setQuantileQuery(UnsafeByteOperations.unsafeWrap(quantileQuery))
                .build();
        return scanning(template, carries, account, use);
    }

    /** Likewise for a {@link CombineService}, which can add no group that a holder has finished. */
    ScatterGather<Tile> scanningStates(MemoryAccount account, BiConsumer<byte[], List<Tile>> use) {
        return scanning(request().setIsForCombiner(true).build(), List.of(), account, use);
    }

    Combiners combiners() {
        return new Combiners(node, order, chunk, traffic);
    }

    private ScatterGather<Tile> scanning(
            ScanRequest template, List<Carry> carries, MemoryAccount account, BiConsumer<byte[], List<Tile>> use) {
        return asking(template, carries, replicas(account), order.timeout(), use)
                .balancedBy(order.share().isSmall() ? node.smallJobRequests() : node.largeJobRequests(), Tile::hashCode)
                .sparing(spared());
    }

    private List<Member> spared() {
        String site = node.network().self().site();
        return order.share().isSmall()
                ? SparedVoters.at(site, node.catalog())
                : SparedVoters.fromLargeScansAt(site, node.catalog());
    }

    /** Prepares to ask, for so long, until some node can scan each tile. */
    ScatterGather<Tile> probing(Duration time) {
        return asking(request().setIsProbe(true).build(), List.of(), replicas(this::batchesOf), time, (_, _) -> {})
                .dividedBy(this::leavesOf);
    }

    /** A tile may have been split since it was listed, and then its holders let go of it. */
    List<Tile> leavesOf(Tile tile) {
        return heavyPartners.isPresent()
                ? heavyPartners.get().partsOf(tile)
                : node.catalog().tileMap().leaves(tile, chunk::mayTouch);
    }

    /** The leaves for which every node that may be asked is suspect. */
    List<Tile> withoutLiveHolder(List<Tile> tiles, MemoryAccount account) {
        PeerNetwork network = node.network();
        ReplicaLocator<Tile> replicas = replicas(account);
        return tiles.stream()
                .flatMap(tile -> leavesOf(tile).stream())
                .filter(leaf -> replicas.best(leaf, network, holder -> !network.isSuspect(holder))
                        .isEmpty())
                .toList();
    }

    /** Never a submitted job, which must be able to finish at a whole site when its limit is used up. */
    boolean isWorthSpreading() {
        int siteNodes = node.catalog()
                .federation()
                .membersAt(node.network().self().site())
                .size();
        return order.share().isSmall()
                && !plan.record().getDetached()
                && plan.inputs().isEmpty()
                && !plan.job().hasRunningValues()
                && MultiSiteScanPolicy.pays(
                        plan.estimate(),
                        plan.job().driver().schema().geometry() instanceof RectilinearGrid,
                        Lists.transform(plan.job().joins(), Join::match),
                        node.cpu().cores() * Math.max(1, siteNodes),
                        node.limits());
    }

    private ScatterGather<Tile> asking(
            ScanRequest template,
            List<Carry> carries,
            ReplicaLocator<Tile> replicas,
            Duration timeout,
            BiConsumer<byte[], List<Tile>> use) {
        ScatterGather.Task<Tile> task = (holder, tiles, answers) ->
                ask(holder, withCarries(template, carries, tiles), tiles, answers::noteSign, answer -> {
                    List<Integer> items = answer.getItemsList();
                    byte[] partial = answer.getContent().toByteArray();
                    answers.accept(items, () -> {
                        traffic.countReused(answer.getCellsReused());
                        use.accept(partial, Lists.transform(items, tiles::get));
                    });
                });
        Duration lateAfter = Duration.ofMillis(plan.estimate().cells() / MIN_CELLS_A_MILLISECOND);
        ScatterGather<Tile> scans = new ScatterGather<>(
                        node.network(), replicas, task, new IdleTimeout(timeout), traffic::countRetry)
                .whenOvertaken(traffic::countOvertaken);
        return HEDGES
                ? scans.hedgedBy(new StragglerDetector(lateAfter, order.share().isSmall(), node.cpu()::isOverloaded))
                : scans;
    }

    private static ScanRequest withCarries(ScanRequest template, List<Carry> carries, List<Tile> tiles) {
        return template.toBuilder()
                .addAllCarries(carries.stream()
                        .filter(carry -> tiles.stream().anyMatch(tile -> carry.overlaps(tile.trixel())))
                        .map(carry -> UnsafeByteOperations.unsafeWrap(carry.bytes()))
                        .toList())
                .build();
    }

    private void ask(
            Member holder, ScanRequest template, List<Tile> tiles, Runnable onSign, Consumer<Answer> partials) {
        ScanRequest request = template.toBuilder()
                .addAllTiles(tiles.stream().map(ModelWire::encode).toList())
                .build();
        traffic.scan(holder, request, frame -> {
            node.smallJobRequests().reported(holder, frame.getScansUnderWay());
            node.largeJobRequests().reported(holder, frame.getScansUnderWay());
            if (frame.hasProgress()) {
                onSign.run();
                return;
            }
            if (frame.hasTooManyGroups()) {
                throw new TooManyGroups(plan.job().groupsPerChunk());
            }
            partials.accept(frame.getPartial());
        });
    }

    private ScanRequest.Builder request() {
        return ScanRequest.newBuilder()
                .setJob(plan.reference())
                .addAllChunk(Longs.asList(chunk.toLongs()))
                .setReadsFromSite(heavyPartners.isPresent())
                .setStayAtSite(order.staysAtSite())
                .setJobCells(plan.estimate().cells());
    }

    private ReplicaLocator<Tile> replicas(MemoryAccount account) {
        return replicas(tile -> account.call(() -> batchesOf(tile)));
    }

    private ReplicaLocator<Tile> replicas(Function<Tile, List<StoredBatch>> batchesOf) {
        if (!plan.readsStoredCells()) {
            return ReplicaLocator.anyOf(
                    node.catalog().federation().membersAt(node.network().self().site()));
        }
        ReplicaLocator<Tile> own = new TileReplicaLocator<>(node.catalog(), tile -> tile, batchesOf);
        ReplicaLocator<Tile> all = heavyPartners
                .map(heavy -> heavy.before(own, node.network()::isSuspect))
                .orElse(own);
        return scansAtSite ? all.only(node.network()::isAtThisSite) : all;
    }

    private List<StoredBatch> batchesOf(Tile tile) {
        TileSize size = plan.tilings().sizeOf(tile);
        Dataset held = Stream.concat(
                        Stream.of(plan.job().driver()),
                        plan.job().joins().stream().map(Join::dataset))
                .filter(dataset -> dataset.tileSize() == size)
                .findFirst()
                .orElse(plan.job().driver());
        return plan.batches(held, tile.period());
    }
}
