package org.trixel.node.query.scan;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.job.join.Join;
import org.trixel.job.join.TimeEligibility;
import org.trixel.mesh.Box;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.node.data.SitePieces;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.node.query.scan.TilePieces.Wanted;
import org.trixel.piece.Patch;
import org.trixel.piece.cut.HaloSupplements;

/**
 * Gathers the cells in or near a scanned tile from the stored tiles that own them, which are read from this site. That
 * needs no halo, and serves datasets whose tiles are of another size, or timeless. Not thread-safe.
 */
final class TileGatherer {
    private record Source(StoredBatch batch, Tile leaf) {}

    private final JobPlan plan;
    private final Tile tile;
    private final TilePieces pieces;
    private final SiteReads site;
    private final Map<Join, NearbyTiles> nearbyTiles = new HashMap<>();

    TileGatherer(JobPlan plan, Tile tile, TilePieces pieces, SiteReads site) {
        this.plan = plan;
        this.tile = tile;
        this.pieces = pieces;
        this.site = site;
    }

    /** A cell may drive only once, so a stored tile that reaches beyond this one is cut. */
    List<Patch> driving(TimeRange times, Wanted wanted) {
        Dataset driver = plan.job().driver();
        NearbyTiles around = NearbyTiles.within(
                site.map(), tile.trixel(), 0, plan.tilingOf(driver).level());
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
                        pieces.stored(driver, source.batch(), source.leaf().intersection(tile), source.leaf(), wanted))
                .filter(Patch::isOwned)
                .toList();
    }

    /** A long tile's driving steps may be far apart, so it reads only the tiles that one of them reaches. */
    List<Patch> partners(Join join, TimeRange reached, List<Patch> driving, Wanted wanted) {
        Dataset dataset = join.dataset();
        Halo reach = plan.reach(join);
        RangeSet<Long> windows = TreeRangeSet.create();
        driving.stream()
                .flatMap(TileGatherer::timesOfSteps)
                .distinct()
                .map(stamps -> join.eligibility().stamps().timesOf(stamps.widenedBy(reach.millis())))
                .forEach(window -> windows.add(Range.closedOpen(window.start(), window.end())));
        Predicate<TimeRange> isReached =
                range -> range.overlaps(reached) && windows.intersects(Range.closedOpen(range.start(), range.end()));
        boolean isByBounds = join.eligibility() instanceof TimeEligibility.Bounds;
        NearbyTiles around = nearbyTilesOf(join);
        List<Source> sources = plan.batches(dataset, reached).stream()
                .flatMap(batch -> batch.ownedTimes().stream()
                        .filter(owned -> isReached.test(owned.times()))
                        .flatMap(owned -> around.leaves(batch, owned.period()))
                        // A step's bounds may reach far from the leaf that owns it.
                        .filter(leaf -> isByBounds || isReached.test(leaf.period()))
                        .map(leaf -> new Source(batch, leaf)))
                .toList();
        return gathered(join, sources, wanted);
    }

    /** The partners that a batch has in the timeless tiles nearby. */
    List<Patch> timeless(Join join, StoredBatch batch, Wanted wanted) {
        List<Source> sources = nearbyTilesOf(join)
                .leaves(batch, TimeRange.ALWAYS)
                .map(leaf -> new Source(batch, leaf))
                .toList();
        return gathered(join, sources, wanted);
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
                .flatMap(source -> pieces.stored(join.dataset(), source.batch(), source.leaf(), wanted))
                .filter(around::takes)
                .toList();
    }

    private NearbyTiles nearbyTilesOf(Join join) {
        return nearbyTiles.computeIfAbsent(
                join,
                _ -> NearbyTiles.within(
                        site.map(),
                        tile.trixel(),
                        HaloSupplements.millimetres(join.dataset(), plan.reach(join)),
                        plan.tilingOf(join.dataset()).level()));
    }

    /** One by one, each piece that this node lacks would wait for a call of its own. */
    private void openTogether(List<Source> sources) {
        site.prefetch(sources.stream()
                .filter(source -> pieces.isElsewhere(source.batch(), source.leaf()))
                .map(source -> new SitePieces.Wanted(source.batch(), source.leaf()))
                .toList());
    }
}
