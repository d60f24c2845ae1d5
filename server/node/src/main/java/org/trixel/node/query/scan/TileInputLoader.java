package org.trixel.node.query.scan;

import com.google.common.base.Predicates;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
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
import org.trixel.mesh.TrixelCover;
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
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;
import org.trixel.node.data.GatheredSupplements;
import org.trixel.node.data.HaloExchange;
import org.trixel.node.data.LocalPieces;
import org.trixel.node.data.SitePieces;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.piece.Patch;
import org.trixel.piece.Piece;
import org.trixel.piece.ReadPlan;
import org.trixel.piece.cut.HaloSupplements;
import org.trixel.piece.cut.PieceSplitter;

/**
 * Loads the input for scanning one tile: the driving patches that the tile owns, and each join's partner patches within
 * reach. It reads them through {@link LocalPieces}. Partners come from the tile's own pieces, from its stored halo
 * supplements, or else from supplements that {@link HaloExchange} fetches for this job. A dataset whose tiles are of another
 * size is <i>gathered</i> from the tiles that own its cells, which are read from this site.
 *
 * <p>The catalog says which pieces the tile has at the job's snapshot. If one of them is not on this node, loading
 * fails with {@link ErrorCode#DATA_UNAVAILABLE}, so a node never answers from part of a tile. The exception is a piece
 * of which the catalog shows that the job can see no cell. Not thread-safe.
 */
final class TileInputLoader {
    private static final int MAX_NEIGHBOURS_IN_PLACE = 32;

    private static final Predicate<IngestUnit> EVERY_UNIT = Predicates.alwaysTrue();

    /** A patch, its entry in the header, and its share of the steps. */
    private static final int BYTES_PER_PATCH = 520;

    /** What a tile may fetch before its scan begins. Dozens of scans may be waiting with that much in the page cache. */
    private static final long MAX_EARLY_BYTES = 16 << 20;

    private final JobPlan plan;
    private final Tile tile;
    /** That of the base trixel, so it may be far larger. */
    private final Tile timeless;

    private final TileSize size;
    private final Map<Join, NearbyTiles> nearbyTiles = new HashMap<>();

    private final LocalPieces pieces;
    private final Set<PieceKey> opened = new HashSet<>();
    private final ReadPlan reads = new ReadPlan(MAX_EARLY_BYTES);

    /** The joins that {@link #within} has loaded, with their datasets. */
    private final Map<Join, Dataset> joinsLoaded = new LinkedHashMap<>();

    private boolean hasLoadedDriver;
    private Optional<SiteReads> site = Optional.empty();
    private final MemoryAccount account = MemoryAccount.current();

    private record Wanted(Predicate<IngestUnit> units, Box places, BiPredicate<StoredBatch, Tile> pieces) {}

    private record Source(StoredBatch batch, Tile leaf) {}

    /** Fetches the cells that other tiles own within a halo of a target: see {@link HaloExchange}. */
    interface SupplementSource {
        Map<BatchId, List<GatheredSupplements.Part>> gather(HaloExchange.Target target);
    }

    /** As {@link SupplementSource}, for a target that is no tile of the scan. */
    interface NeighbourSource {
        GatheredSupplements gather(HaloExchange.Target target, Halo reach, BiPredicate<StoredBatch, Tile> isNeeded);
    }

    TileInputLoader(JobPlan plan, Tile tile, LocalPieces pieces) {
        this.plan = plan;
        this.tile = tile;
        this.timeless = Tile.timeless(plan.tilings().baseOf(tile).trixel());
        this.size = plan.tilings().sizeOf(tile);
        this.pieces = pieces;
    }

    /** Lets it read some pieces that this node lacks. */
    TileInputLoader alsoFrom(SiteReads others) {
        site = Optional.of(others);
        return this;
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
                        && StampRule.ofStatistics(plan.job().driver().schema().calendar())
                                        .timeOf(step, step.time())
                                < tile.period().start()
                : EVERY_UNIT;
        Dataset driver = plan.job().driver();
        Wanted wanted =
                new Wanted(units, chunk.box(), (batch, home) -> batch.mayShowCells(home, times, plan.snapshot()));
        return isGathered(driver) ? gatheredDriver(times, wanted) : owned(driver, plan.batches(driver, times), wanted);
    }

    /** A cell may drive only once, so a stored tile that reaches beyond this one is cut. */
    private List<Patch> gatheredDriver(TimeRange times, Wanted wanted) {
        Dataset driver = plan.job().driver();
        NearbyTiles around = NearbyTiles.within(
                site.orElseThrow().map(),
                tile.trixel(),
                0,
                plan.tilingOf(driver).level());
        List<Source> sources = plan.batches(driver, times).stream()
                .flatMap(batch -> batch.ownedTimes().stream()
                        .filter(owned -> owned.times().overlaps(times))
                        .flatMap(owned -> around.leaves(batch, owned.period()))
                        .filter(leaf -> leaf.overlaps(tile)
                                && leaf.period().overlaps(times)
                                && TrixelCover.mayTouch(leaf.trixel(), wanted.places()))
                        .map(leaf -> new Source(batch, leaf)))
                .toList();
        openTogether(sources);
        return sources.stream()
                .flatMap(source ->
                        stored(driver, source.batch(), source.leaf().intersection(tile), source.leaf(), wanted))
                .filter(Patch::isOwned)
                .toList();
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
                stored(dataset, batch, home, wanted).forEach(patches::add);
                continue;
            }
            // A halo supplement holds the narrower halo's cells too, and no partner may be seen twice.
            stored(dataset, batch, home, wanted).filter(Patch::isOwned).forEach(patches::add);
            storedSupplement(dataset, batch, home, reach)
                    .ifPresentOrElse(
                            key -> patches.addAll(visible(open(key, dataset, wanted), dataset, batch, wanted)),
                            () -> supplementInPlace(dataset, batch, home, reach, wanted)
                                    .ifPresentOrElse(patches::addAll, () -> withoutSupplement.add(batch)));
        }
        Map<BatchId, List<GatheredSupplements.Part>> fetched = withoutSupplement.isEmpty()
                ? Map.of()
                : supplements.gather(new HaloExchange.Target(home, withoutSupplement));
        patches.addAll(patchesOf(fetched, dataset, new HaloExchange.Target(home, withoutSupplement), reach, wanted));
        return patches;
    }

    /** A long tile's driving steps may be far apart, so it reads only the tiles that one of them reaches. */
    private List<Patch> gatheredPartners(Join join, TimeRange times, List<Patch> driving) {
        Dataset dataset = join.dataset();
        Halo reach = plan.reach(join);
        TimeRange reached = join.eligibility().stamps().timesOf(timesReached(dataset, times, reach));
        RangeSet<Long> windows = TreeRangeSet.create();
        driving.stream()
                .flatMap(TileInputLoader::timesOfSteps)
                .distinct()
                .map(stamps -> join.eligibility().stamps().timesOf(stamps.widenedBy(reach.millis())))
                .forEach(window -> windows.add(Range.closedOpen(window.start(), window.end())));
        Predicate<TimeRange> isReached =
                range -> range.overlaps(reached) && windows.intersects(Range.closedOpen(range.start(), range.end()));
        boolean isByBounds = join.eligibility() instanceof TimeEligibility.Bounds;
        NearbyTiles around = nearbyTilesOf(join);
        List<StoredBatch> batches = plan.batches(dataset, reached);
        List<Source> sources = batches.stream()
                .flatMap(batch -> batch.ownedTimes().stream()
                        .filter(owned -> isReached.test(owned.times()))
                        .flatMap(owned -> around.leaves(batch, owned.period()))
                        // A step's bounds may reach far from the leaf that owns it.
                        .filter(leaf -> isByBounds || isReached.test(leaf.period()))
                        .map(leaf -> new Source(batch, leaf)))
                .toList();
        Wanted wanted = new Wanted(served(join, tile, reached), placesOf(join), plan.piecesNeeded(join, reached));
        List<Patch> patches = new ArrayList<>(gathered(join, sources, wanted));
        if (isByBounds) {
            batches.forEach(batch -> longSteps(join, batch, reached).forEach(patches::add));
        }
        return patches;
    }

    private static Stream<TimeRange> timesOfSteps(Patch patch) {
        return IntStream.range(0, patch.stepCount())
                .mapToObj(step -> patch.unit(step) instanceof IngestUnit.Step unit
                        ? new TimeRange(unit.time(), unit.time() + 1)
                        : patch.times());
    }

    private List<Patch> gathered(Join join, List<Source> all, Wanted wanted) {
        NearbyTiles around = nearbyTilesOf(join);
        long millimetres = HaloSupplements.millimetres(join.dataset(), Halo.NONE);
        List<Source> sources = wanted.places().equals(Box.WORLD)
                ? all
                : all.stream()
                        .filter(source -> TrixelCover.mayBeWithin(source.leaf().trixel(), wanted.places(), millimetres))
                        .toList();
        openTogether(sources);
        return sources.stream()
                .flatMap(source -> stored(join.dataset(), source.batch(), source.leaf(), wanted))
                .filter(around::takes)
                .toList();
    }

    private NearbyTiles nearbyTilesOf(Join join) {
        return nearbyTiles.computeIfAbsent(
                join,
                _ -> NearbyTiles.within(
                        site.orElseThrow().map(),
                        tile.trixel(),
                        HaloSupplements.millimetres(join.dataset(), plan.reach(join)),
                        plan.tilingOf(join.dataset()).level()));
    }

    /** One by one, each piece that this node lacks would wait for a call of its own. */
    private void openTogether(List<Source> sources) {
        site.orElseThrow()
                .prefetch(sources.stream()
                        .filter(source -> mayRead(source.batch(), source.leaf())
                                && !pieces.has(new PieceKey(source.batch().id(), source.leaf())))
                        .map(source -> new SitePieces.Wanted(source.batch(), source.leaf()))
                        .toList());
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
                patches.addAll(visible(supplement, dataset, batch, wanted));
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

    /** Takes a failure of work that read this tile, and throws it again unless a piece is missing or corrupt. */
    void leaveToOthers(TrixelException e) {
        if (e.code() != ErrorCode.CANCELLED) {
            opened.forEach(pieces::forget);
        }
        if (e.code() == ErrorCode.CORRUPT_DATA) {
            // Finds the corrupt piece, so that it is copied again.
            opened.forEach(pieces::verify);
            site.ifPresent(SiteReads::doubtAll);
        } else if (e.code() != ErrorCode.DATA_UNAVAILABLE) {
            throw e;
        }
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
                return stored(join.dataset(), batch, homes.getFirst(), wanted);
            }
        }
        List<Source> sources = nearbyTilesOf(join)
                .leaves(batch, TimeRange.ALWAYS)
                .map(leaf -> new Source(batch, leaf))
                .toList();
        return gathered(join, sources, wanted).stream();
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
                .flatMap(batch -> stored(dataset, batch, tile, wanted))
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
                .inPlace(dataset, batch, home, reach, source -> openAtSite(dataset, batch, source, wanted))
                .map(parts -> parts.stream()
                        .flatMap(part -> visible(part, dataset, batch, wanted).stream())
                        .toList());
    }

    private Piece openAtSite(Dataset dataset, StoredBatch batch, Tile source, Wanted wanted) {
        PieceKey key = new PieceKey(batch.id(), source);
        return pieces.has(key)
                ? open(key, dataset, wanted)
                : Piece.openWithin(site.orElseThrow().open(batch, source), dataset, wanted.places())
                        .readBy(reads);
    }

    private Stream<Patch> stored(Dataset dataset, StoredBatch batch, Tile home, Wanted wanted) {
        return stored(
                dataset,
                batch,
                home,
                mayRead(batch, home) ? site.orElseThrow().map().around(home) : home,
                wanted);
    }

    /** What a tile's piece would have, from that of a stored tile around it. */
    private Stream<Patch> stored(Dataset dataset, StoredBatch batch, Tile part, Tile home, Wanted wanted) {
        if (!batch.has(home)) {
            return Stream.empty();
        }
        try {
            return visible(pieceOf(dataset, batch, part, home, wanted), dataset, batch, wanted).stream();
        } catch (TrixelException e) {
            boolean isLost = e.code() == ErrorCode.DATA_UNAVAILABLE || e.code() == ErrorCode.CORRUPT_DATA;
            if (isLost && !wanted.pieces().test(batch, home)) {
                return Stream.empty();
            }
            throw e;
        }
    }

    private Piece pieceOf(Dataset dataset, StoredBatch batch, Tile part, Tile home, Wanted wanted) {
        Piece piece = mayRead(batch, home)
                ? openAtSite(dataset, batch, home, wanted)
                : open(new PieceKey(batch.id(), home), dataset, wanted);
        return part.equals(home)
                ? PieceSplitter.lazily(
                        home, piece, dataset, batch.halo(), plan.tilings().of(dataset))
                : PieceSplitter.lazilyTo(
                        part, piece, dataset, batch.halo(), plan.tilings().of(dataset));
    }

    /** Whether this node need not have the piece itself. */
    private boolean mayRead(StoredBatch batch, Tile home) {
        return site.isPresent()
                && (home.isTimeless()
                        ? batch.isPlaced()
                        : site.get().readsTimed() || plan.tilings().sizeOf(home) != size);
    }

    /** Swaths are not narrowed, since the maps of their nearest partners serve jobs of any region. */
    private Box placesOf(Join join) {
        return join.dataset().schema().geometry() instanceof RectilinearGrid
                ? JoinMatchers.reachAround(plan.job().region(), join)
                : Box.WORLD;
    }

    /**
     * A tile of a fine grid has millions of patches. So one header is in hand at a time, and only those in reach are
     * kept.
     */
    private List<Patch> visible(Piece piece, Dataset dataset, StoredBatch batch, Wanted wanted) {
        YieldPoint.offer();
        long headerBytes = piece.bytesHeld();
        // Its patches, until those out of reach are dropped, take up to half as much as the header.
        account.raiseTo(MemoryUse.HEADER, 3 * headerBytes / 2);
        List<Patch> all = piece.patches(dataset, unit -> batch.isVisible(unit, plan.snapshot()), wanted.units());
        List<Patch> kept = wanted.places().equals(Box.WORLD)
                ? all
                : all.stream()
                        .filter(patch -> patch.extent().overlaps(wanted.places()))
                        .toList();
        account.add(MemoryUse.PATCHES, kept.size() * Math.max(BYTES_PER_PATCH, headerBytes / Math.max(1, all.size())));
        return kept;
    }

    private Piece open(PieceKey key, Dataset dataset, Wanted wanted) {
        opened.add(key);
        return pieces.openCached(key, bytes -> Piece.openWithin(bytes, dataset, wanted.places()))
                .readBy(reads);
    }
}
