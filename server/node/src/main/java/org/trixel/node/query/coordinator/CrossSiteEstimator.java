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
import org.trixel.catalog.Catalog;
import org.trixel.job.group.Chunk;
import org.trixel.mesh.Trixel;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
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

    private final PeerNetwork network;
    private final Catalog catalog;

    CrossSiteEstimator(PeerNetwork network, Catalog catalog) {
        this.network = network;
        this.catalog = catalog;
    }

    /** What {@link #bytesOf} would give at worst. It lists no tiles. */
    double mostBytesOf(JobPlan plan) {
        CostEstimate estimate = plan.estimate();
        return Math.max((double) estimate.crossSiteBytes(1), (double) estimate.resultBytes() + estimate.haloBytes())
                + (estimate.summaryBytes() + estimate.partials().queryBytes())
                        * catalog.view().federation().members().size();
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
        return (long) (ofScans + crossings * estimate.summaryBytes());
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
