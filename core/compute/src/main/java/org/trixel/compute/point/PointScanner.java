package org.trixel.compute.point;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.trixel.compute.eval.BoundsFilter;
import org.trixel.compute.eval.ExpressionInputs;
import org.trixel.compute.eval.ExpressionProgram;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.compute.plain.PlainScanner;
import org.trixel.compute.scan.GroupRouter;
import org.trixel.compute.scan.LocalGroups;
import org.trixel.compute.scan.PatchPruner;
import org.trixel.compute.scan.PeriodFinder;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.scan.TileScanner;
import org.trixel.compute.task.TileInput;
import org.trixel.job.Job;
import org.trixel.job.expression.Aggregate;
import org.trixel.job.expression.Expression;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.Patch;
import org.trixel.piece.PointBuffer;
import org.trixel.piece.PointPatch;

/**
 * The fast path for a driver that is a swath or a curvilinear grid, if every join has a {@link PartnerLinker}. It takes
 * a patch at a time through a few tight loops, on bitmaps of its cells: {@link PointGrouping} finds their groups,
 * {@link PatchPartners} their partners, {@link PointFilter} tests {@code where}, and {@link LocalGroupTotals} adds the
 * values.
 *
 * <p>It hands to {@link PlainScanner} the patches that do not suit it: those that span many periods or steps, or whose
 * partners are widely scattered. It declines loops, time fields, groups by value and aggregates of pairs.
 */
public final class PointScanner implements TileScanner {
    private final Job job;
    private final ScanState state;
    private final PatchPruner patchPruner;
    private final BoundsFilter bounds;
    private final PeriodFinder periods;
    private final PointGrouping placement;
    private final PatchPartners[] joins;
    private final PointStep at;
    private final PointFilter filter;
    private final ExpressionProgram arguments;
    private final List<GroupRouter.Feed> feeds;
    private final LocalGroupTotals totals;
    private final Supplier<PlainScanner> plain;
    private final PointBuffer points = new PointBuffer();
    private final long[] placed = CellBitmaps.empty();
    private final long[] kept = CellBitmaps.empty();
    private final int[] listed = new int[RowBitmaps.LIST_LENGTH];

    public static boolean canScan(Job job) {
        return !(job.driver().schema().geometry() instanceof RectilinearGrid)
                && job.joins().stream().allMatch(join -> PartnerLinker.canLink(job, join))
                && !job.hasRunningValues()
                && job.spaceGroups().followFromCentres()
                && job.formulas().loops().visits() == 1
                && job.formulas().selections().isEmpty()
                && job.grouping().by().axes().isEmpty()
                && job.aggregates().stream().noneMatch(Aggregate.OfPairs.class::isInstance)
                && ExpressionInputs.of(job.formulas().perVisit().toList()).areStoredOrPositional();
    }

    public PointScanner(Job job, ScanState state) {
        this.job = job;
        this.state = state;
        patchPruner = new PatchPruner(state.chunk());
        bounds = BoundsFilter.ofDriver(job);
        periods = new PeriodFinder(state.chunk());
        placement = new PointGrouping(state.chunk());
        joins = job.joins().stream().map(PatchPartners::new).toArray(PatchPartners[]::new);
        at = new PointStep(job.driver().schema().layerCount(), joins);
        filter = new PointFilter(job.where());
        arguments = ExpressionProgram.withPositionalInputs(
                state.targets().stream().map(ScanState.Target::argument).toList());
        feeds = GroupRouter.Feed.of(state.targets(), arguments);
        totals = new LocalGroupTotals(new GroupRouter(state));
        plain = Suppliers.memoize(() -> new PlainScanner(job, state));
    }

    @Override
    public void scan(TileInput tile) {
        List<Patch> patches = patchPruner.patchesOf(tile);
        if (patches.isEmpty()) {
            return;
        }
        Arrays.stream(joins).forEach(join -> join.enter(job, tile));
        List<Patch> left = new ArrayList<>();
        for (Patch patch : patches) {
            YieldPoint.offer();
            if (!scan((PointPatch) patch)) {
                left.add(patch);
            }
        }
        Arrays.stream(joins).forEach(PatchPartners::leaveTile);
        if (!left.isEmpty()) {
            plain.get().scan(new TileInput(tile.tile(), left, tile.partners(), tile.summaries()));
        }
    }

    /** Returns false, with nothing added, if the patch does not suit. */
    private boolean scan(PointPatch patch) {
        patch.locate(points);
        LocalGroups localGroups = placement.place(patch, points, placed);
        if (RowBitmaps.isEmpty(placed)) {
            return true;
        }
        List<PatchSlice> slices = job.driver().schema().geometry() instanceof Geometry.Swath
                ? PatchSlice.ofSwath(patch, points, placed, periods, joins)
                : PatchSlice.ofSteps(patch, placed, periods, joins);
        if (slices == null) {
            return false;
        }
        for (PatchPartners join : joins) {
            if (!join.link(patch, points)) {
                return false;
            }
        }
        state.cellCounts().addOccupied(localGroups.groups());
        at.enter(patch, points);
        boolean isRuledOut = bounds.rulesOut(patch);
        for (PatchSlice slice : slices) {
            count(slice);
            if (!isRuledOut) {
                scan(slice, localGroups);
            }
        }
        return true;
    }

    private void count(PatchSlice slice) {
        at.moveTo(slice);
        System.arraycopy(slice.cells(), 0, kept, 0, kept.length);
        state.cellCounts().addScanned(RowBitmaps.count(kept));
        for (int join = 0; join < joins.length; join++) {
            state.cellCounts().addUnmatched(join, joins[join].unmatchedAmong(kept));
        }
    }

    private void scan(PatchSlice slice, LocalGroups localGroups) {
        filter.narrow(at, kept);
        int count = RowBitmaps.count(kept);
        boolean isEvaluated = false;
        for (int target = 0; count > 0 && target < feeds.size(); target++) {
            if (addStored(state.targets().get(target), slice, localGroups, count)) {
                continue;
            }
            if (!isEvaluated) {
                RowBitmaps.listPlaces(kept, listed, 0);
                at.evaluate(arguments, listed, count);
                isEvaluated = true;
            }
            totals.add(feeds.get(target), localGroups, slice.period(), listed, count);
        }
    }

    private boolean addStored(ScanState.Target target, PatchSlice slice, LocalGroups localGroups, int count) {
        return target.argument() instanceof Expression.Value value
                && value.join() == Expression.Value.DRIVER
                && totals.addStored(
                        target.state(),
                        localGroups,
                        slice.period(),
                        at.layer(value.layer()),
                        slice.step(),
                        kept,
                        count);
    }
}
