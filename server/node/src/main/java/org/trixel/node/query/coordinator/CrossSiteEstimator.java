package org.trixel.node.query.coordinator;

import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.compute.match.reduce.StepWindows;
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
import org.trixel.node.query.plan.SiteBoundWork;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.Empty;

/**
 * Estimates the bytes that a job would send between sites if this node coordinated it now. It applies the job's
 * {@link CostEstimate} to the live holders of a sample of its tiles. Thread-safe.
 */
final class CrossSiteEstimator {
    /** Enough tiles to tell what share of a job's work must go to other sites. */
    private static final int TILES_SAMPLED = 256;

    /** Each takes look-ups in the catalog. */
    private static final int BUCKETS_SAMPLED = 16;

    /** Of one bucket, to count its steps. Each takes a read of its record. */
    private static final int BATCHES_SAMPLED = 32;

    /** Split tiles, and a small region's few, send more partials than a count of base tiles suggests. */
    private static final int MARGIN_FOR_SPLITS = 2;

    private final PeerNetwork network;
    private final CatalogView catalog;

    CrossSiteEstimator(PeerNetwork network, CatalogView catalog) {
        this.network = network;
        this.catalog = catalog;
    }

    /** What {@link #bytesOf} would give at worst. It lists no tiles. */
    double mostBytesOf(JobPlan plan) {
        if (!plan.inputs().isEmpty()) {
            return plan.estimate().resultBytes() + scatteredBytes(plan, 1);
        }
        CostEstimate estimate = plan.estimate();
        double nodes = catalog.federation().members().size();
        double trixels = 8L << 2 * plan.tiling().level();
        double buckets = RemoteScans.bucketsInRange(plan);
        double ofScans = new RemoteScans(plan, trixels * buckets, buckets, 1, nodes).bytes();
        return Math.max(MARGIN_FOR_SPLITS * ofScans, (double) estimate.resultBytes() + estimate.haloBytes())
                + estimate.summaryBytes() * nodes
                + estimate.stepListBytes()
                        * trixels
                        * nodes
                        * nodes
                        * plan.job().joins().size();
    }

    long bytesOf(JobPlan plan) {
        if (!plan.inputs().isEmpty()) {
            return bytesWithStages(plan);
        }
        CostEstimate estimate = plan.estimate();
        List<Tile> sample = sample(plan);
        String here = network.self().site();
        double remoteShare = shareOf(sample, tile -> !isAt(here, tile));
        double ofScans =
                remoteShare == 0 ? 0 : remoteScans(plan, sample, remoteShare).bytes();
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
        if (catalog.federation().sites().stream().anyMatch(isWhole)) {
            return estimate.resultBytes() + (long) (remoteShare * estimate.haloBytes());
        }
        double crossings = trixels.stream()
                .mapToDouble(tiles -> crossings(plan, tiles))
                .average()
                .orElse(0);
        return (long) (ofScans + crossings * estimate.summaryBytes() + stepListBytes(plan, sample));
    }

    /** By the tile map, whichever nodes are up. */
    boolean areOnlyOtherSitesWhole() {
        Set<String> whole = catalog.tileMap().wholeSites();
        return !whole.isEmpty() && !whole.contains(network.self().site());
    }

    /** Judged by a sample of the job's tiles, and their live holders. */
    Optional<String> otherSiteWithAllOf(JobPlan plan) {
        List<Tile> sample = sample(plan);
        return catalog.federation().sites().stream()
                .filter(site -> !site.equals(network.self().site()))
                .filter(site -> sample.stream().allMatch(tile -> isAt(site, tile)))
                .findFirst();
    }

    /** Pings this site's nodes, so that an estimate does not count on one that has died unnoticed. */
    void checkHolders(Duration time) {
        List<Member> others = catalog.federation().membersAt(network.self().site()).stream()
                .filter(node -> !node.equals(network.self()) && !network.isSuspect(node))
                .toList();
        TaskGroup.tryEach(
                others, time, node -> network.call(node, ClientsGrpc.getPingMethod(), Empty.getDefaultInstance()));
    }

    /** A site that has every tile computes all the stages. Otherwise partials cross, and so do the stages' cells. */
    private long bytesWithStages(JobPlan plan) {
        List<Tile> sample = storedSample(plan.withInputs());
        Predicate<String> isWhole = site -> sample.stream().allMatch(tile -> isAt(site, tile));
        if (isWhole.test(network.self().site())) {
            return 0;
        }
        if (catalog.federation().sites().stream().anyMatch(isWhole)) {
            return plan.estimate().resultBytes();
        }
        String here = network.self().site();
        Set<String> able = SiteBoundWork.of(plan).sitesIn(catalog.tileMap());
        String merging = able.contains(here) ? here : able.stream().findFirst().orElse(here);
        return (long) scatteredBytes(plan, shareOf(sample, tile -> !isAt(merging, tile)))
                + (merging.equals(here) ? 0 : plan.estimate().resultBytes());
    }

    private static double scatteredBytes(JobPlan plan, double remoteShare) {
        return plan.withInputs().stream()
                .filter(JobPlan::readsStoredCells)
                .mapToDouble(each -> each.estimate().crossSiteBytes(remoteShare)
                        + remoteShare
                                * each.inputs().stream()
                                        .mapToDouble(input ->
                                                (double) input.estimate().resultBytes())
                                        .sum())
                .sum();
    }

    private static List<Tile> storedSample(List<JobPlan> plans) {
        return plans.stream()
                .filter(JobPlan::readsStoredCells)
                .flatMap(each -> sample(each).stream())
                .toList();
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

    private RemoteScans remoteScans(JobPlan plan, List<Tile> sample, double remoteShare) {
        long remoteNodes = sample.stream()
                .flatMap(tile -> workers(tile).stream())
                .filter(node -> !network.isAtThisSite(node))
                .distinct()
                .count();
        return new RemoteScans(
                plan,
                (double) Streams.stream(plan.tiles()).count(),
                (double) Math.max(1, drivingBuckets(plan)),
                remoteShare,
                (double) remoteNodes);
    }

    /** The tile, and the rest of any larger trixel by which it is joined. */
    private List<Tile> scannedTogether(JobPlan plan, Tile tile) {
        OptionalInt level = OneSitePolicy.coarsestLevel(plan);
        if (level.isEmpty() || level.getAsInt() >= plan.tiling().level()) {
            return List.of(tile);
        }
        YieldPoint.offer();
        return Trixel.all(plan.tiling().level()).stream()
                .filter(tile.trixel().ancestor(level.getAsInt())::contains)
                .map(trixel -> new Tile(trixel, plan.tiling().baseOf(tile).period()))
                .flatMap(base -> catalog.tileMap().leaves(base, _ -> true).stream())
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

    /**
     * Every request for summaries of a swath lists the driving grid's steps in its bucket. A bucket outside the sample
     * counts as the mean of those in it, leaving out the largest, since one may have nearly all the steps or partners.
     */
    private double stepListBytes(JobPlan plan, List<Tile> sample) {
        if (plan.estimate().stepListBytes() == 0 || sample.isEmpty()) {
            return 0;
        }
        double[] sampled = sample.stream()
                .map(tile -> plan.tiling().baseOf(tile).period())
                .distinct()
                .limit(BUCKETS_SAMPLED)
                .mapToDouble(bucket ->
                        stepListBytes(plan, bucket.intersection(plan.job().time())))
                .sorted()
                .toArray();
        double usual = Arrays.stream(sampled, 0, sampled.length - 1).average().orElse(sampled[0]);
        return Arrays.stream(sampled).sum() + usual * Math.max(0, drivingBuckets(plan) - sampled.length);
    }

    /** @param times in one bucket */
    private double stepListBytes(JobPlan plan, TimeRange times) {
        long requests = 0;
        for (Join join : plan.job().joins()) {
            if (StepWindows.suit(join)
                    && join.match() instanceof Match.InTrixel match
                    && match.level() < plan.tiling().level()) {
                Map<Trixel, List<Tile>> driving =
                        leavesByTrixel(plan, plan.job().driver(), match.level(), times);
                TimeRange reached = times.widenedBy(plan.reach(join).millis());
                requests += leavesByTrixel(plan, join.dataset(), match.level(), reached).entrySet().stream()
                        .mapToLong(partners -> requestsBetweenSites(
                                plan, driving.getOrDefault(partners.getKey(), List.of()), partners.getValue()))
                        .sum();
            }
        }
        return requests == 0 ? 0 : requests * listedSteps(plan, times) * CostEstimate.BYTES_PER_STEP;
    }

    private static long drivingBuckets(JobPlan plan) {
        long buckets = 0;
        TimeRange last = TimeRange.ALWAYS;
        for (Tile tile : plan.tiles()) {
            TimeRange bucket = plan.tiling().baseOf(tile).period();
            buckets += bucket.equals(last) ? 0 : 1;
            last = bucket;
        }
        return buckets;
    }

    /** The catalog's statistics would not do, since they spread a batch's steps evenly over all its buckets. */
    private static double listedSteps(JobPlan plan, TimeRange times) {
        List<StoredBatch> batches = plan.batches(plan.job().driver(), times);
        long sampled = batches.stream()
                .limit(BATCHES_SAMPLED)
                .flatMap(batch -> batch.stepsIn(times, plan.snapshot()).stream())
                .distinct()
                .limit(StepWindows.MAX_STEPS + 1)
                .count();
        double steps = sampled * Math.max(1, (double) batches.size() / BATCHES_SAMPLED);
        return steps > StepWindows.MAX_STEPS ? 0 : steps;
    }

    /** Each node that scans in a join's trixel asks once each node that it picks for the tiles that its site lacks. */
    private long requestsBetweenSites(JobPlan plan, List<Tile> driving, List<Tile> partners) {
        YieldPoint.offer();
        return driving.stream()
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

    private Map<Trixel, List<Tile>> leavesByTrixel(JobPlan plan, Dataset dataset, int level, TimeRange times) {
        YieldPoint.offer();
        return Streams.stream(plan.baseTiles(
                        dataset, Trixel.all(plan.tilingOf(dataset).level()), times, _ -> true))
                .flatMap(base -> catalog.tileMap().leaves(base, _ -> true).stream())
                .collect(Collectors.groupingBy(tile ->
                        tile.trixel().ancestor(Math.min(level, tile.trixel().level()))));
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
        return catalog.tileMap().holders(tile).stream()
                .filter(node -> !network.isSuspect(node))
                .toList();
    }
}
