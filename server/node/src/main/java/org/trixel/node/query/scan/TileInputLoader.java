package org.trixel.node.query.scan;

import com.google.common.base.Predicates;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.compute.eval.BoundsFilter;
import org.trixel.compute.plain.JoinMatchers;
import org.trixel.compute.scan.PatchPruner;
import org.trixel.compute.task.TileInput;
import org.trixel.job.Job;
import org.trixel.job.expression.Expression;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.StampRule;
import org.trixel.job.join.Join;
import org.trixel.job.join.TimeEligibility;
import org.trixel.mesh.Box;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.TileSize;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.node.data.GatheredSupplements;
import org.trixel.node.data.HaloExchange;
import org.trixel.node.data.LocalPieces;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.node.query.scan.TilePieces.Wanted;
import org.trixel.piece.Patch;
import org.trixel.piece.Piece;
import org.trixel.piece.ReadPlan;
import org.trixel.piece.cut.HaloSupplements;

/**
 * Loads the input for scanning one tile: the driving patches that the tile owns, and each join's partner patches within
 * reach. It reads them through {@link TilePieces}. Partners come from the tile's own pieces, from its stored halo
 * supplements, or else from supplements that {@link HaloExchange} fetches for this job. A dataset whose tiles are of another
 * size is left to a {@link TileGatherer}.
 *
 * <p>The catalog says which pieces the tile has at the job's snapshot. If one of them is not on this node, loading
 * fails with {@link ErrorCode#DATA_UNAVAILABLE}, so a node never answers from part of a tile. The exception is a piece
 * of which the catalog shows that the job can see no cell. Not thread-safe.
 */
final class TileInputLoader {
    private static final int MAX_NEIGHBOURS_IN_PLACE = 32;

    private static final Predicate<IngestUnit> EVERY_UNIT = Predicates.alwaysTrue();

    /** What a tile may fetch before its scan begins. Dozens of scans may be waiting with that much in the page cache. */
    private static final long MAX_EARLY_BYTES = 16 << 20;

    private final JobPlan plan;
    private final Tile tile;
    /** That of the base trixel, so it may be far larger. */
    private final Tile timeless;

    private final TileSize size;
    private final LocalPieces pieces;
    private final Optional<SiteReads> site;
    private final TilePieces tilePieces;
    private final Optional<TileGatherer> gatherer;
    private final ReadPlan reads = new ReadPlan(MAX_EARLY_BYTES);

    /** The joins that {@link #within} has loaded, with their datasets. */
    private final Map<Join, Dataset> joinsLoaded = new LinkedHashMap<>();

    private boolean hasLoadedDriver;

    /** Fetches the cells that other tiles own within a halo of a target: see {@link HaloExchange}. */
    interface SupplementSource {
        Map<BatchId, List<GatheredSupplements.Part>> gather(HaloExchange.Target target);
    }

    /** As {@link SupplementSource}, for a target that is no tile of the scan. */
    interface NeighbourSource {
        GatheredSupplements gather(HaloExchange.Target target, Halo reach, BiPredicate<StoredBatch, Tile> isNeeded);
    }

    /** @param site lets it read some pieces that this node lacks */
    TileInputLoader(JobPlan plan, Tile tile, LocalPieces pieces, Optional<SiteReads> site) {
        this.plan = plan;
        this.tile = tile;
        this.timeless = Tile.timeless(plan.tilings().baseOf(tile).trixel());
        this.size = plan.tilings().sizeOf(tile);
        this.pieces = pieces;
        this.site = site;
        tilePieces = new TilePieces(plan, size, pieces, site, reads);
        gatherer = site.map(others -> new TileGatherer(plan, tile, tilePieces, others));
    }

    /** The driver's patches that the tile owns, of those that may have cells of a chunk. */
    List<Patch> driving(Chunk chunk) {
        hasLoadedDriver = true;
        TimeRange times = chunk.times().intersection(tile.period());
        // A tile that is listed for its first instant alone mostly has no step to give, and then needs no partners.
        Predicate<IngestUnit> units = chunk.grouping()
                                .time()
                                .span(chunk.firstPeriod(), chunk.endPeriod())
                                .end()
                        == tile.period().start()
                ? unit -> unit instanceof IngestUnit.Step step
                        && step.isStampedAtEnd()
                        && StampRule.ofStatistics(
                                                plan.job().driver().schema(),
                                                plan.job().formats().ofSnapshot())
                                        .timeOf(step, step.time())
                                < tile.period().start()
                : EVERY_UNIT;
        Dataset driver = plan.job().driver();
        Wanted wanted =
                new Wanted(units, chunk.box(), (batch, home) -> batch.mayShowCells(home, times, plan.snapshot()));
        return isGathered(driver)
                ? gatherer.orElseThrow().driving(times, wanted)
                : owned(driver, plan.batches(driver, times), wanted);
    }

    private boolean isGathered(Dataset dataset) {
        return dataset.tileSize() != size;
    }

    /** The partners that the tile owns at these times. No other tile gives the same ones. */
    List<Patch> ownedPartners(Join join, TimeRange times) {
        List<Patch> patches = owned(
                join.dataset(),
                plan.partnerBatches(join, tile, times),
                new Wanted(served(join, tile, times), Box.WORLD, plan.piecesNeeded(join, times)));
        reads.fetch(patches, fixedLayers(plan.job().joins().indexOf(join)), patch -> true);
        return patches;
    }

    /**
     * A join's patches within reach of the tile's cells at these times.
     *
     * @param dataset the join's, with its halos as they are now, which name the halo supplements that may be stored
     */
    List<Patch> within(Join join, Dataset dataset, TimeRange times, List<Patch> driving, SupplementSource supplements) {
        joinsLoaded.put(join, dataset);
        if (isGathered(dataset)) {
            return gatheredPartners(join, times, driving);
        }
        Halo reach = plan.reach(join);
        Tile home = homeIn(dataset);
        TimeRange reached = join.eligibility().stamps().timesOf(timesReached(dataset, times, reach));
        Predicate<IngestUnit> served = served(join, home, reached);
        Wanted wanted = new Wanted(
                join.eligibility().stamps() == StampRule.AS_STAMPED
                        ? served
                        : served.and(unit -> !liesJustBefore(join, unit)),
                placesOf(join),
                plan.piecesNeeded(join, reached));
        List<Patch> patches = new ArrayList<>();
        List<StoredBatch> withoutSupplement = new ArrayList<>();
        for (StoredBatch batch : plan.batches(dataset, reached)) {
            if (join.eligibility() instanceof TimeEligibility.Bounds) {
                longSteps(join, batch, reached).forEach(patches::add);
            }
            if (isInLeaves(batch, home)) {
                fromTimeless(join, batch, wanted).forEach(patches::add);
                continue;
            }
            if (batch.halo().covers(reach)) {
                tilePieces.stored(dataset, batch, home, wanted).forEach(patches::add);
                continue;
            }
            // A halo supplement holds the narrower halo's cells too, and no partner may be seen twice.
            tilePieces
                    .stored(dataset, batch, home, wanted)
                    .filter(Patch::isOwned)
                    .forEach(patches::add);
            storedSupplement(dataset, batch, home, reach)
                    .ifPresentOrElse(
                            key -> patches.addAll(
                                    tilePieces.visible(tilePieces.open(key, dataset, wanted), dataset, batch, wanted)),
                            () -> supplementInPlace(dataset, batch, home, reach, wanted)
                                    .ifPresentOrElse(patches::addAll, () -> withoutSupplement.add(batch)));
        }
        Map<BatchId, List<GatheredSupplements.Part>> fetched = withoutSupplement.isEmpty()
                ? Map.of()
                : supplements.gather(new HaloExchange.Target(home, withoutSupplement));
        patches.addAll(patchesOf(fetched, dataset, new HaloExchange.Target(home, withoutSupplement), reach, wanted));
        return patches;
    }

    private List<Patch> gatheredPartners(Join join, TimeRange times, List<Patch> driving) {
        TimeRange reached = join.eligibility().stamps().timesOf(timesReached(join.dataset(), times, plan.reach(join)));
        Wanted wanted = new Wanted(served(join, tile, reached), placesOf(join), plan.piecesNeeded(join, reached));
        List<Patch> patches = new ArrayList<>(gatherer.orElseThrow().partners(join, reached, driving, wanted));
        if (join.eligibility() instanceof TimeEligibility.Bounds) {
            plan.batches(join.dataset(), reached)
                    .forEach(batch -> longSteps(join, batch, reached).forEach(patches::add));
        }
        return patches;
    }

    /**
     * The partners that {@link #within} leaves out: for a join by bounds, the steps that end where the tile begins. No
     * halo holds them, but a driving step that is stamped there with its own end is taken to lie in them.
     */
    List<Patch> endingAtStart(Join join, Dataset dataset, List<Patch> driving, NeighbourSource neighbours) {
        long start = driving.stream()
                .map(patch -> patch.unit(0))
                .filter(IngestUnit.Step.class::isInstance)
                .mapToLong(step -> join.eligibility().stamps().timeOf(step, ((IngestUnit.Step) step).time()) + 1)
                .min()
                .orElse(Long.MAX_VALUE);
        if (join.eligibility().stamps() == StampRule.AS_STAMPED
                || isGathered(dataset)
                || start > tile.period().start()) {
            return List.of();
        }
        TimeRange before = new TimeRange(start - 1, start);
        List<StoredBatch> batches = plan.batches(dataset, before);
        Predicate<IngestUnit> isStampedBefore = unit -> before.contains(((IngestUnit.Step) unit).time());
        List<Patch> patches = endingAtStart(join, dataset, before, 0, batches, isStampedBefore.negate(), neighbours);
        // A target is never given what it would own, so a stamp of 23:59:59.999 is fetched as the next instant's halo.
        List<StoredBatch> late = batches.stream()
                .filter(batch -> !batch.stepsIn(before, plan.snapshot()).isEmpty())
                .toList();
        patches.addAll(
                endingAtStart(join, dataset, new TimeRange(start, start + 1), 1, late, isStampedBefore, neighbours));
        return patches;
    }

    private List<Patch> endingAtStart(
            Join join,
            Dataset dataset,
            TimeRange instant,
            long haloMillis,
            List<StoredBatch> batches,
            Predicate<IngestUnit> units,
            NeighbourSource neighbours) {
        Halo reach = new Halo(plan.reach(join).millimetres(), haloMillis);
        var target = new HaloExchange.Target(new Tile(tile.trixel(), instant), batches);
        Wanted wanted = new Wanted(
                units.and(unit -> liesJustBefore(join, unit)),
                placesOf(join),
                plan.piecesNeeded(join, instant.widenedBy(haloMillis)));
        return patchesOf(neighbours.gather(target, reach, wanted.pieces()).parts(), dataset, target, reach, wanted);
    }

    /** Long steps are left to the timeless tiles. */
    private boolean liesJustBefore(Join join, IngestUnit unit) {
        return unit instanceof IngestUnit.Step step
                && step.bounds().end() <= tile.period().start()
                && !step.isLong(plan.tilings().of(join.dataset()).bucketMillis());
    }

    private List<Patch> patchesOf(
            Map<BatchId, List<GatheredSupplements.Part>> fetched,
            Dataset dataset,
            HaloExchange.Target target,
            Halo reach,
            Wanted wanted) {
        List<Patch> patches = new ArrayList<>();
        for (StoredBatch batch : target.batches()) {
            for (GatheredSupplements.Part part : fetched.getOrDefault(batch.id(), List.of())) {
                Piece supplement = HaloSupplements.lazily(
                        part.source(),
                        Piece.open(part.bytes()),
                        dataset,
                        target.tile(),
                        reach,
                        plan.tilings().of(dataset));
                patches.addAll(tilePieces.visible(supplement, dataset, batch, wanted));
            }
        }
        return patches;
    }

    /** Starts to fetch the blocks that a scan of this input will read, as far as headers and indexes tell. */
    void fetch(Chunk chunk, TileInput input) {
        Job job = plan.job();
        BoundsFilter filter = plan.boundsFilter(Expression.Value.DRIVER);
        List<Patch> driving = new PatchPruner(chunk).patchesOf(input);
        if (!reads.fetch(driving, fixedLayers(Expression.Value.DRIVER), patch -> !filter.rulesOut(patch))) {
            return;
        }
        joinsLoaded.forEach((join, dataset) -> {
            int number = job.joins().indexOf(join);
            BoundsFilter partnerFilter = plan.boundsFilter(number);
            Box places = JoinMatchers.reachAround(chunk.box(), join);
            // Steps that are joined by their bounds have been chosen already.
            TimeRange times = join.eligibility() instanceof TimeEligibility.Bounds
                    ? TimeRange.ALWAYS
                    : join.eligibility().stamps().timesOf(timesReached(dataset, chunk.times(), plan.reach(join)));
            reads.fetch(
                    input.partnersOf(join),
                    fixedLayers(number),
                    patch -> patch.extent().overlaps(places)
                            && patch.times().overlaps(times)
                            && !partnerFilter.rulesOut(patch));
        });
    }

    /** Waits for what {@link #fetch} has started, so that the scan does not do so on a core. */
    void awaitFetched() {
        reads.await();
    }

    /** Of this node's pieces. */
    long bytesRead() {
        return reads.bytesRead();
    }

    /** Starts to fetch the headers of all this tile's pieces that the job reads. */
    void prefetchHeaders(Chunk chunk) {
        prefetchHeaders(plan.job().driver(), tile, chunk.times().intersection(tile.period()));
        for (Join join : plan.job().joins()) {
            if (TrixelSummaryService.coarseTrixel(join, tile).isEmpty()) {
                Dataset dataset = join.dataset();
                prefetchHeaders(dataset, homeIn(dataset), timesReached(dataset, chunk.times(), plan.reach(join)));
            }
        }
    }

    /**
     * Starts to fetch its blocks, of the datasets that another tile's loader has read. It waits for the headers, and gathers
     * no halo.
     */
    void prefetchBlocksLike(TileInputLoader other, Chunk chunk) {
        if (other.hasLoadedDriver) {
            List<Patch> driving = driving(chunk);
            Map<String, List<Patch>> partners = new HashMap<>();
            other.joinsLoaded.forEach((join, dataset) -> partners.put(
                    join.alias(),
                    driving.isEmpty() ? List.of() : within(join, dataset, chunk.times(), driving, _ -> Map.of())));
            fetch(chunk, new TileInput(tile, driving, partners, Map.of()));
        }
    }

    private void prefetchHeaders(Dataset dataset, Tile home, TimeRange times) {
        if (isGathered(dataset)) {
            return;
        }
        for (StoredBatch batch : plan.batches(dataset, times)) {
            if (batch.has(home)) {
                pieces.prefetchHeader(
                        new PieceKey(batch.id(), home), dataset.schema().layerCount());
            }
        }
    }

    /** A layer that each visit chooses is fetched only when it is first read. */
    private int[] fixedLayers(int join) {
        return plan.fixedLayers(join);
    }

    /** What {@link #within} would ask its source for now. It opens no piece. */
    HaloExchange.Target supplementsToFetch(Join join, Dataset dataset, TimeRange times) {
        Halo reach = plan.reach(join);
        Tile home = homeIn(dataset);
        return new HaloExchange.Target(
                home,
                plan.batches(dataset, timesReached(dataset, times, reach)).stream()
                        .filter(batch -> !isGathered(dataset)
                                && !batch.halo().covers(reach)
                                && !isInLeaves(batch, home)
                                && !isReadInPlace(dataset, batch, home, reach)
                                && storedSupplement(dataset, batch, home, reach).isEmpty())
                        .toList());
    }

    /** Whether some of what is to be fetched is a declared halo, which this node should have had. */
    boolean isStoredByHolders(Join join, Dataset dataset, HaloExchange.Target wanted) {
        Halo reach = plan.reach(join);
        return dataset.halo().covers(reach)
                && wanted.batches().stream()
                        .anyMatch(batch -> HaloExchange.sources(
                                                dataset,
                                                batch,
                                                wanted.tile(),
                                                reach,
                                                plan.tilings().of(dataset))
                                        .findAny()
                                        .isPresent()
                                && !isOversized(dataset, batch, wanted.tile(), reach));
    }

    private Tile homeIn(Dataset dataset) {
        return dataset.schema().isTimeless() ? timeless : tile;
    }

    private TimeRange timesReached(Dataset dataset, TimeRange times, Halo reach) {
        return dataset.schema().isTimeless()
                ? TimeRange.ALWAYS
                : times.intersection(tile.period()).widenedBy(reach.millis());
    }

    /**
     * Runs work that reads this tile. Empty if a piece is missing or corrupt, which leaves the tile to another node.
     */
    <T> Optional<T> attempt(Supplier<T> work) {
        try {
            return Optional.of(work.get());
        } catch (TrixelException e) {
            leaveToOthers(e);
            return Optional.empty();
        }
    }

    /** See {@link TilePieces#leaveToOthers}. */
    void leaveToOthers(TrixelException e) {
        tilePieces.leaveToOthers(e);
    }

    /** A join by bounds takes long steps from timeless tiles alone, though they are in their own buckets too. */
    private Predicate<IngestUnit> served(Join join, Tile from, TimeRange times) {
        return join.eligibility() instanceof TimeEligibility.Bounds
                ? unit -> unit instanceof IngestUnit.Step step
                        && step.bounds().overlaps(times)
                        && step.isLong(plan.tilings().of(join.dataset()).bucketMillis()) == from.isTimeless()
                : EVERY_UNIT;
    }

    private Stream<Patch> longSteps(Join join, StoredBatch batch, TimeRange times) {
        return fromTimeless(
                join, batch, new Wanted(served(join, timeless, times), placesOf(join), plan.piecesNeeded(join, times)));
    }

    /**
     * Every node can read all timeless tiles. So if no one piece has all the partners, it takes from each neighbour the
     * cells that that owns, and needs no halo.
     */
    private Stream<Patch> fromTimeless(Join join, StoredBatch batch, Wanted wanted) {
        if (join.dataset().tileSize() != TileSize.BASE) {
            return Stream.empty();
        }
        if (size == TileSize.BASE && batch.halo().covers(plan.reach(join))) {
            List<Tile> homes = isInLeaves(batch, timeless)
                    ? site.orElseThrow().map().leavesOver(Tile.timeless(tile.trixel()))
                    : List.of(timeless);
            if (homes.size() == 1) {
                return tilePieces.stored(join.dataset(), batch, homes.getFirst(), wanted);
            }
        }
        return gatherer.orElseThrow().timeless(join, batch, wanted).stream();
    }

    /** A batch that lies on every node stays whole there, even if its timeless tile is split. */
    private boolean isInLeaves(StoredBatch batch, Tile base) {
        return base.isTimeless()
                && batch.isPlaced()
                && site.isPresent()
                && site.get().map().isSplit(base);
    }

    private List<Patch> owned(Dataset dataset, List<StoredBatch> batches, Wanted wanted) {
        return batches.stream()
                .flatMap(batch -> tilePieces.stored(dataset, batch, tile, wanted))
                .filter(Patch::isOwned)
                .toList();
    }

    private Optional<PieceKey> storedSupplement(Dataset dataset, StoredBatch batch, Tile home, Halo reach) {
        return Stream.of(dataset.halo(), dataset.ingestHalo())
                .filter(halo -> halo.covers(reach))
                .map(halo -> new PieceKey(batch.id(), home, halo))
                .filter(pieces::has)
                .findFirst();
    }

    private boolean isOversized(Dataset dataset, StoredBatch batch, Tile home, Halo reach) {
        return site.isPresent() && site.get().halos().isOversized(dataset, batch.id(), home, reach);
    }

    /** An exchange cuts and checks every layer of a grid, so it is spared if this node holds the few neighbours itself. */
    private boolean isReadInPlace(Dataset dataset, StoredBatch batch, Tile home, Halo reach) {
        if (isOversized(dataset, batch, home, reach)) {
            return true;
        }
        if (site.isEmpty()
                || dataset.halo().covers(reach)
                || !(dataset.schema().geometry() instanceof RectilinearGrid)) {
            return false;
        }
        List<Tile> sources = HaloExchange.sourceLeaves(
                        dataset, batch, home, reach, site.get().map())
                .limit(MAX_NEIGHBOURS_IN_PLACE + 1)
                .toList();
        return sources.size() <= MAX_NEIGHBOURS_IN_PLACE
                && sources.stream().allMatch(source -> pieces.has(new PieceKey(batch.id(), source)));
    }

    /** Reads it from the neighbours' own pieces. Empty if it is not to be read so, or this site lacks one of them. */
    private Optional<List<Patch>> supplementInPlace(
            Dataset dataset, StoredBatch batch, Tile home, Halo reach, Wanted wanted) {
        if (!isReadInPlace(dataset, batch, home, reach)) {
            return Optional.empty();
        }
        return site.orElseThrow()
                .halos()
                .inPlace(dataset, batch, home, reach, source -> tilePieces.openAtSite(dataset, batch, source, wanted))
                .map(parts -> parts.stream()
                        .flatMap(part -> tilePieces.visible(part, dataset, batch, wanted).stream())
                        .toList());
    }

    /** Swaths are not narrowed, since the maps of their nearest partners serve jobs of any region. */
    private Box placesOf(Join join) {
        return join.dataset().schema().geometry() instanceof RectilinearGrid
                ? JoinMatchers.reachAround(plan.job().region(), join)
                : Box.WORLD;
    }
}
