package org.trixel.node.query.merge;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.placement.TimelessPlacement;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.job.Job;
import org.trixel.job.expression.Expression;
import org.trixel.job.group.Chunk;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.job.join.TimeEligibility;
import org.trixel.mesh.Trixel;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.TileSize;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.node.rpc.ReplicaLocator;

/**
 * Moves the smaller side of a join. A trixel's buckets lie all over a site, and each needs the same placed timeless tile.
 * Where that tile outweighs a bucket's other cells, its holders scan every bucket, and read those cells from their site.
 * If it is split, the bucket is scanned in the same parts. The sizes are estimates, and decide only where a scan runs
 * ({@code journal/decisions/heavy-partners.md}). Thread-safe.
 */
final class HeavyPartners {
    /** About what a node's cache of pages holds. It reads a partner of this size only once, however many buckets it scans. */
    private static final double MAX_CACHED_BYTES = 1 << 30;

    private final JobPlan plan;
    private final Chunk chunk;
    private final CatalogView catalog;
    private final Map<Trixel, Double> maskBytes = new HashMap<>();
    private final Map<TimeRange, Set<Trixel>> heavyByBucket = new ConcurrentHashMap<>();

    /** Most buckets have the same heavy trixels. */
    private final Map<Set<Trixel>, Set<Trixel>> distinct = new ConcurrentHashMap<>();

    private final double buckets;
    private final int siteNodes;

    private HeavyPartners(JobPlan plan, Chunk chunk, CatalogView catalog, String site) {
        this.plan = plan;
        this.chunk = chunk;
        this.catalog = catalog;
        siteNodes = Math.max(1, catalog.federation().membersAt(site).size());
        buckets = Math.ceil(
                (double) plan.job().time().length() / plan.tilings().base().bucketMillis());
        for (Join join : plan.job().joins()) {
            if (join.dataset().schema().isTimeless()) {
                add(maskBytes, join, TimeRange.ALWAYS, TimeRange.ALWAYS, batch -> batch.isPlaced() ? 1 : 0);
            }
        }
    }

    /** Empty if the chunk is best scanned by its driver's holders, as nearly all are. */
    static Optional<HeavyPartners> of(JobPlan plan, Chunk chunk, CatalogView catalog, String site) {
        Job job = plan.job();
        boolean canMove = !job.driver().schema().isTimeless()
                && !job.hasRunningValues()
                && plan.inputs().isEmpty()
                && job.joins().stream().noneMatch(join -> join.match() instanceof Match.InTrixel)
                && job.joins().stream().anyMatch(join -> isPlaced(join, chunk, catalog));
        return canMove
                ? Optional.of(new HeavyPartners(plan, chunk, catalog, site)).filter(heavy -> heavy.pays(site))
                : Optional.empty();
    }

    /** How many times a bucket's bytes a partner must have. A method, so that the simulation can replace it. */
    public static double margin() {
        return 2;
    }

    /** Judged by the first batch, so that a join with short steps costs one look-up. */
    private static boolean isPlaced(Join join, Chunk chunk, CatalogView catalog) {
        Dataset dataset = join.dataset();
        AtomicBoolean isPlaced = new AtomicBoolean();
        if ((dataset.schema().isTimeless() || join.eligibility() instanceof TimeEligibility.Bounds)
                && TimelessPlacement.appliesTo(dataset.schema(), catalog.format())) {
            catalog.visitBatches(dataset.id(), chunk.times(), batch -> {
                isPlaced.set(batch.isPlaced() && batch.footprint().stream().anyMatch(Tile::isTimeless));
                return false;
            });
        }
        return isPlaced.get();
    }

    /** Not if it would halve the nodes that share the job, while their caches could hold the partners. */
    private boolean pays(String site) {
        TimeRange first = plan.tilings().base().bucketOf(chunk.times().start());
        Map<Trixel, Double> partners = partnerBytes(first);
        TileMap map = catalog.tileMap();
        long holders = partners.keySet().stream()
                .flatMap(trixel -> map.leaves(Tile.timeless(trixel), leaf -> isInRegion(leaf.trixel())).stream())
                .flatMap(leaf -> map.holders(leaf).stream())
                .filter(holder -> holder.site().equals(site))
                .distinct()
                .count();
        return !fitsCaches(partners) || 2 * holders >= Math.min(siteNodes, buckets * partners.size());
    }

    /** Divides a tile so that each part lies within one leaf and, if its partners are heavy, within one of theirs. */
    List<Tile> partsOf(Tile tile) {
        TileMap map = catalog.tileMap();
        Stream<Tile> parts = map.leavesOver(tile).stream()
                .map(leaf -> new Tile(finer(leaf, tile), leaf.period().intersection(tile.period())));
        return (isHeavy(tile)
                        ? parts.flatMap(part -> map.leavesOver(Tile.timeless(part.trixel())).stream()
                                .map(leaf -> new Tile(finer(leaf, part), part.period())))
                        : parts)
                .filter(part -> part.equals(tile) || chunk.mayTouch(part))
                .toList();
    }

    /**
     * Gives a tile to the holders of its heavy partners. Any other node would have to read those, so the driver's holders
     * are asked only at a site where none is up, and hinted copies may serve.
     */
    ReplicaLocator<Tile> before(ReplicaLocator<Tile> ofDriver, Predicate<Member> isSuspect) {
        return new ReplicaLocator<>() {
            @Override
            public List<Member> holders(Tile part) {
                TileMap map = catalog.tileMap();
                List<Member> own = ofDriver.holders(map.around(part));
                return isHeavy(part)
                        ? map.holders(map.around(Tile.timeless(part.trixel()))).stream()
                                .filter(node -> own.stream()
                                        .anyMatch(holder -> holder.site().equals(node.site())))
                                .toList()
                        : own;
            }

            @Override
            public Collection<Member> handoffNodes(Tile part) {
                Tile leaf = catalog.tileMap().around(part);
                return isHeavy(part)
                        ? Stream.concat(ofDriver.holders(leaf).stream(), ofDriver.handoffNodes(leaf).stream())
                                .filter(node -> holders(part).stream()
                                        .filter(holder -> holder.site().equals(node.site()))
                                        .allMatch(isSuspect))
                                .distinct()
                                .toList()
                        : ofDriver.handoffNodes(leaf);
            }
        };
    }

    private boolean isHeavy(Tile tile) {
        if (plan.tilings().sizeOf(tile) != TileSize.BASE) {
            return false;
        }
        Tile base = plan.tilings().baseOf(tile);
        if (!heavyByBucket.containsKey(base.period())) {
            heavyByBucket.putIfAbsent(base.period(), heavyTrixels(base.period()));
        }
        return requireNonNull(heavyByBucket.get(base.period())).contains(base.trixel());
    }

    private Set<Trixel> heavyTrixels(TimeRange bucket) {
        Map<Trixel, Double> timed = new HashMap<>();
        add(timed, Expression.Value.DRIVER, plan.job().driver(), bucket, bucket, _ -> 1);
        for (Join join : plan.job().joins()) {
            if (!join.dataset().schema().isTimeless()) {
                // Only a tile's own holders have its halo supplements.
                add(
                        timed,
                        join,
                        bucket,
                        bucket,
                        batch -> !batch.halo().covers(plan.reach(join))
                                ? Double.POSITIVE_INFINITY
                                : hasLongSteps(join, batch) ? 0 : 1);
            }
        }
        Map<Trixel, Double> partners = partnerBytes(bucket);
        boolean isReadOnce = !maskBytes.isEmpty() && fitsCaches(partners);
        double factor = margin() * (isReadOnce ? Math.max(1, buckets / siteNodes) : 1);
        return distinct.computeIfAbsent(
                Set.copyOf(Maps.filterEntries(
                                partners,
                                partner -> partner.getValue() > factor * timed.getOrDefault(partner.getKey(), 0.0))
                        .keySet()),
                same -> same);
    }

    private Map<Trixel, Double> partnerBytes(TimeRange bucket) {
        Map<Trixel, Double> bytes = new HashMap<>(maskBytes);
        for (Join join : plan.job().joins()) {
            if (join.eligibility() instanceof TimeEligibility.Bounds) {
                add(
                        bytes,
                        join,
                        bucket,
                        TimeRange.ALWAYS,
                        batch -> batch.isPlaced() ? 1.0 / Math.max(1, batch.unitCount()) : 0);
            }
        }
        bytes.keySet().removeIf(trixel -> !isInRegion(trixel));
        return bytes;
    }

    private void add(
            Map<Trixel, Double> bytes,
            Join join,
            TimeRange times,
            TimeRange period,
            ToDoubleFunction<StoredBatch> share) {
        add(bytes, plan.job().joins().indexOf(join), join.dataset(), times, period, share);
    }

    /** Adds a share of what the job reads of the batches of some times, in the tiles of one period. */
    private void add(
            Map<Trixel, Double> bytes,
            int join,
            Dataset dataset,
            TimeRange times,
            TimeRange period,
            ToDoubleFunction<StoredBatch> share) {
        int layers = Math.max(1, dataset.schema().layerCount());
        double layersRead = Math.clamp(plan.job().formulas().valuesOf(join).size(), 1, layers);
        catalog.visitBatches(dataset.id(), times, batch -> {
            List<Tile> footprint = batch.footprint();
            double each = share.applyAsDouble(batch) * batch.bytes() / footprint.size() * layersRead / layers;
            footprint.stream()
                    .filter(tile -> tile.period().equals(period))
                    .forEach(tile -> bytes.merge(tile.trixel(), each, Double::sum));
            return true;
        });
    }

    private boolean isInRegion(Trixel trixel) {
        return TrixelCover.mayTouch(trixel, plan.job().region());
    }

    private static boolean hasLongSteps(Join join, StoredBatch batch) {
        return join.eligibility() instanceof TimeEligibility.Bounds
                && batch.footprint().stream().anyMatch(Tile::isTimeless);
    }

    private static boolean fitsCaches(Map<Trixel, Double> bytes) {
        return bytes.values().stream().mapToDouble(Double::doubleValue).sum() <= MAX_CACHED_BYTES;
    }

    private static Trixel finer(Tile one, Tile other) {
        return one.trixel().level() > other.trixel().level() ? one.trixel() : other.trixel();
    }
}
