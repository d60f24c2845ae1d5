package org.trixel.node.query.merge;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import org.trixel.job.group.Chunk;
import org.trixel.model.federation.Feature;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.node.query.coordinator.ResultPath;
import org.trixel.node.query.plan.CostEstimate;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.node.query.plan.OneSitePolicy;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.ReplicaLocator;
import org.trixel.node.rpc.ScatterGather;
import org.trixel.node.rpc.StragglerDetector;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.v1.ScanRequest;

/**
 * An aggregation tree of one more level, for a long job that has only one chunk, and so only one merger. That divides the
 * tiles into <em>slices</em>, and gives each to a <em>combiner</em> at any idle site ({@link CombineService}), which sends
 * one partial for all of it. See {@code journal/decisions/combiners.md}.
 */
record Combiners(MergerResources node, MergeOrder order, Chunk chunk, JobTrafficCounter traffic) {

    /** The job itself may be one. */
    static final int MAX_LARGE_JOBS_IF_IDLE = 1;

    /** An exact sum of values of all magnitudes has a state of nearly this many times the usual size. */
    private static final int MAX_ERROR = 20;

    private static final int BYTES_A_TILE = 32;

    /**
     * Returns the tiles that are left to the merger. Each of the others is covered by exactly one of the partials that
     * {@code use} is given. Only for a merge of one pass.
     */
    List<Tile> combine(List<Tile> tiles, BiConsumer<byte[], List<Tile>> use) {
        if (!pay()) {
            return tiles;
        }
        PeerNetwork network = node.network();
        List<Member> combiners = node.catalog().federation().sites().stream()
                .flatMap(site -> network.fittestOf(network.peersAt(site)).stream())
                .toList();
        if (tiles.isEmpty() || combiners.size() < 2 || !fitInLimit(combiners.size(), tiles.size())) {
            return tiles;
        }
        // A slice of few trixels has few of a map's groups.
        List<List<Tile>> slices = Lists.partition(
                tiles.stream()
                        .sorted(Comparator.comparingLong(tile -> tile.trixel().id()))
                        .toList(),
                Math.ceilDiv(tiles.size(), combiners.size()));
        ScatterGather.Task<List<Tile>> task = (combiner, asked, answers) -> {
            for (int item = 0; item < asked.size(); item++) {
                List<Integer> index = List.of(item);
                List<Tile> slice = asked.get(item);
                traffic.combine(combiner, requestFor(slice), frame -> {
                    byte[] partial = frame.getPartial().getContent().toByteArray();
                    answers.accept(index, () -> use.accept(partial, slice));
                });
            }
        };
        return new ScatterGather<>(
                        network,
                        ReplicaLocator.anyOf(combiners),
                        task,
                        new IdleTimeout(Duration.ZERO),
                        traffic::countOvertaken)
                .spreadIf(true).hedgedBy(new StragglerDetector(ChronoUnit.FOREVER.getDuration())).run(slices).stream()
                        .flatMap(List::stream)
                        .toList();
    }

    /** Never for a submitted job, which must be able to finish at a whole site when its limit is used up. */
    private boolean pay() {
        JobPlan plan = order.plan();
        int siteNodes = node.catalog()
                .federation()
                .membersAt(node.network().self().site())
                .size();
        return plan.chunks().size() == 1
                && ResultPath.gainsFor(plan.estimate(), node.cpu().cores() * Math.max(1, siteNodes))
                                .remoteShare()
                        > 0
                && Feature.COMBINERS.isIn(node.catalog().format())
                && !chunk.isSparse()
                && !order.staysAtSite()
                && !plan.record().getDetached()
                && plan.stage().isEmpty()
                && plan.estimate().haloBytes() == 0
                && !OneSitePolicy.appliesTo(plan)
                && node.cpu().largeJobsUnderWay() <= MAX_LARGE_JOBS_IF_IDLE;
    }

    /** It must never be what takes a job past its limit, though every slice may have every group. */
    private boolean fitInLimit(int slices, int tiles) {
        CostEstimate estimate = order.plan().estimate();
        double most = MAX_ERROR * (slices + 1) * estimate.partials().partialBytes() + (double) BYTES_A_TILE * tiles;
        return traffic.crossSiteBytes() + most <= node.limits().crossSiteBytes() / 2.0;
    }

    private ScanRequest requestFor(List<Tile> slice) {
        return ScanRequest.newBuilder()
                .setJob(order.plan().reference())
                .addAllChunk(Longs.asList(chunk.toLongs()))
                .addAllTiles(Lists.transform(slice, ModelWire::encode))
                .build();
    }
}
