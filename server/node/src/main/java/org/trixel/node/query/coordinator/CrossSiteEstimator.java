package org.trixel.node.query.coordinator;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trixel.catalog.Catalog;
import org.trixel.compute.match.reduce.StepWindows;
import org.trixel.job.group.Chunk;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.mesh.Trixel;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.model.work.YieldPoint;
import org.trixel.node.query.plan.CostEstimate;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.node.query.plan.OneSitePolicy;
import org.trixel.node.rpc.PeerNetwork;

/**
 * Estimates the bytes that a job would send between sites if this node coordinated it now. It applies the job's
 * {@link CostEstimate} to the live holders of a sample of its tiles. Thread-safe.
 */
final class CrossSiteEstimator {
    /** Enough tiles to tell what share of a job's work must go to other sites. */
    private static final int TILES_SAMPLED = 256;

    /** Each takes look-ups in the catalog. */
    private static final int COARSE_TILES_SAMPLED = 16;

    private final PeerNetwork network;
    private final Catalog catalog;

    CrossSiteEstimator(PeerNetwork network, Catalog catalog) {
        this.network = network;
        this.catalog = catalog;
    }

    /** What {@link #bytesOf} would give at worst. It lists no tiles. */
    double mostBytesOf(JobPlan plan) {
        CostEstimate estimate = plan.estimate();
        double nodes = catalog.view().federation().members().size();
        double trixels = 8L << 2 * plan.tiling().level();
        return Math.max((double) estimate.crossSiteBytes(1), (double) estimate.resultBytes() + estimate.haloBytes())
                + (estimate.summaryBytes() + estimate.partials().queryBytes()) * nodes
                + estimate.stepListBytes()
                        * trixels
                        * nodes
                        * nodes
                        * plan.job().joins().size();
    }

    long bytesOf(JobPlan plan) {
        CostEstimate estimate = plan.estimate();
        List<Tile> sample = sample(plan);
        String here = network.self().site();
        double remoteShare = shareOf(sample, tile -> !isAt(here, tile));
        double ofScans = estimate.crossSiteBytes(remoteShare) + queryBytes(plan, sample, remoteShare);
        if (!OneSitePolicy.appliesTo(plan)) {
            return (long) ofScans;
        }
        List<List<Tile>> trixels =
                sample.stream().map(tile -> scannedTogether(plan, tile)).toList();
        Predicate<String> isWhole =
                site -> trixels.stream().flatMap(List::stream).allMatch(tile -> isAt(site, tile));
        if (isWhole.test(here)) {
            return 0;
        }
        if (catalog.view().federation().sites().stream().anyMatch(isWhole)) {
            return estimate.resultBytes() + (long) (remoteShare * estimate.haloBytes());
        }
        double crossings = trixels.stream()
                .mapToDouble(tiles -> crossings(plan, tiles))
                .average()
                .orElse(0);
        return (long) (ofScans + crossings * estimate.summaryBytes() + stepListBytes(plan, sample));
    }

    /** The nodes that would be asked first for a tile. */
    List<Member> workers(Tile tile) {
        List<Member> live = liveHolders(tile);
        List<Member> near = live.stream().filter(network::isAtThisSite).toList();
        return near.isEmpty() ? live : near;
    }

    private static List<Tile> sample(JobPlan plan) {
        Random random = new Random(0);
        return Streams.stream(plan.tiles())
                .map(tile -> Map.entry(random.nextLong(), tile))
                .collect(Comparators.least(TILES_SAMPLED, Map.Entry.comparingByKey()))
                .stream()
                .map(Map.Entry::getValue)
                .toList();
    }

    /** Each node that scans for a chunk is told of all its open groups, however few of its tiles it has. */
    private double queryBytes(JobPlan plan, List<Tile> sample, double remoteShare) {
        double toOneNode = plan.estimate().partials().queryBytes();
        if (toOneNode == 0 || remoteShare == 0) {
            return 0;
        }
        long remoteNodes = sample.stream()
                .flatMap(tile -> workers(tile).stream())
                .filter(node -> !network.isAtThisSite(node))
                .distinct()
                .count();
        List<Chunk> chunks = plan.chunks();
        int tilesOfAChunk = Iterables.size(Iterables.limit(plan.tiles(chunks.get(chunks.size() / 2)), TILES_SAMPLED));
        return toOneNode * Math.min((double) remoteNodes, remoteShare * Math.max(1, tilesOfAChunk));
    }

    /** The tile, and the rest of any larger trixel by which it is joined. */
    private List<Tile> scannedTogether(JobPlan plan, Tile tile) {
        OptionalInt level = OneSitePolicy.coarsestLevel(plan);
        if (level.isEmpty()) {
            return List.of(tile);
        }
        YieldPoint.offer();
        return Trixel.all(plan.tiling().level()).stream()
                .filter(tile.trixel().ancestor(level.getAsInt())::contains)
                .map(trixel -> new Tile(trixel, plan.tiling().baseOf(tile).period()))
                .flatMap(base -> catalog.view().tileMap().leaves(base, _ -> true).stream())
                .toList();
    }

    /** How often the mean summary of one trixel's tiles crosses: once for each scanning node whose site lacks it. */
    private double crossings(JobPlan plan, List<Tile> tiles) {
        YieldPoint.offer();
        Map<String, Long> scannersBySite = tiles.stream()
                .filter(tile -> TrixelCover.mayTouch(tile.trixel(), plan.job().region()))
                .flatMap(tile -> workers(tile).stream())
                .distinct()
                .collect(Collectors.groupingBy(Member::site, Collectors.counting()));
        return scannersBySite.entrySet().stream()
                .mapToDouble(site -> site.getValue() * shareOf(tiles, tile -> !isAt(site.getKey(), tile)))
                .sum();
    }

    /** Every request for summaries of a swath lists the driving grid's steps in its bucket. */
    private double stepListBytes(JobPlan plan, List<Tile> sample) {
        long ofOneList = plan.estimate().stepListBytes();
        double lists = 0;
        for (Join join : plan.job().joins()) {
            if (ofOneList > 0
                    && StepWindows.suit(join)
                    && join.match() instanceof Match.InTrixel match
                    && match.level() < plan.tiling().level()) {
                List<Tile> coarse = sample.stream()
                        .map(tile -> new Tile(
                                tile.trixel().ancestor(match.level()),
                                plan.tiling().baseOf(tile).period()))
                        .distinct()
                        .toList();
                lists += coarse.stream().map(Tile::trixel).distinct().count()
                        * coarse.stream()
                                .limit(COARSE_TILES_SAMPLED)
                                .mapToLong(tile -> requestsBetweenSites(plan, join, tile))
                                .average()
                                .orElse(0);
            }
        }
        return lists * ofOneList;
    }

    /** Each node that scans in a join's trixel asks once each node that it picks for the tiles that its site lacks. */
    private long requestsBetweenSites(JobPlan plan, Join join, Tile coarse) {
        TimeRange times = coarse.period().intersection(plan.job().time());
        List<Tile> partners = leavesIn(
                plan,
                join.dataset(),
                coarse.trixel(),
                times.widenedBy(plan.reach(join).millis()));
        return leavesIn(plan, plan.job().driver(), coarse.trixel(), times).stream()
                .filter(tile -> TrixelCover.mayTouch(tile.trixel(), plan.job().region()))
                .flatMap(tile -> anyOf(workers(tile), tile))
                .distinct()
                .mapToLong(scanner -> partners.stream()
                        .filter(tile -> !isAt(scanner.site(), tile))
                        .flatMap(tile -> anyOf(liveHolders(tile), tile))
                        .distinct()
                        .count())
                .sum();
    }

    private List<Tile> leavesIn(JobPlan plan, Dataset dataset, Trixel coarse, TimeRange times) {
        YieldPoint.offer();
        List<Trixel> trixels = Trixel.all(plan.tiling().level()).stream()
                .filter(coarse::contains)
                .toList();
        return Streams.stream(plan.baseTiles(dataset, trixels, times, _ -> true))
                .flatMap(base -> catalog.view().tileMap().leaves(base, _ -> true).stream())
                .toList();
    }

    private static Stream<Member> anyOf(List<Member> nodes, Tile tile) {
        return nodes.isEmpty()
                ? Stream.empty()
                : Stream.of(nodes.get(Math.floorMod(tile.trixel().id(), nodes.size())));
    }

    private static double shareOf(List<Tile> tiles, Predicate<Tile> test) {
        return tiles.stream()
                .mapToInt(tile -> test.test(tile) ? 1 : 0)
                .average()
                .orElse(0);
    }

    private boolean isAt(String site, Tile tile) {
        return liveHolders(tile).stream().anyMatch(node -> node.site().equals(site));
    }

    private List<Member> liveHolders(Tile tile) {
        return catalog.view().tileMap().holders(tile).stream()
                .filter(node -> !network.isSuspect(node))
                .toList();
    }
}
