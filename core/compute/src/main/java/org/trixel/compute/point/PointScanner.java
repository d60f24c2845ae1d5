package org.trixel.compute.point;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.trixel.compute.eval.Program;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.compute.plain.PlainScanner;
import org.trixel.compute.scan.Members;
import org.trixel.compute.scan.PeriodFinder;
import org.trixel.compute.scan.Router;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.scan.Scope;
import org.trixel.compute.scan.TileScanner;
import org.trixel.compute.task.TileInput;
import org.trixel.job.Job;
import org.trixel.job.expression.Expression;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.work.Pause;
import org.trixel.piece.Patch;
import org.trixel.piece.PointBuffer;
import org.trixel.piece.PointPatch;

/**
 * The fast scan for a driver of points, whose joins all have a {@link Linker}. It takes a patch at a time through a few
 * tight loops, on bitmaps of its cells. {@link PlainScanner} is its twin, and is left the patches that do not suit it:
 * those that span many periods or steps, or whose partners lie all over.
 */
public final class PointScanner implements TileScanner {
    private final Job job;
    private final ScanState state;
    private final Scope scope;
    private final PeriodFinder periods;
    private final PointPlacement placement;
    private final Partners[] joins;
    private final PointStep at;
    private final PointFilter filter;
    private final Program arguments;
    private final List<Router.Feed> feeds;
    private final MemberTotals totals;
    private final Supplier<PlainScanner> plain;
    private final PointBuffer points = new PointBuffer();
    private final long[] placed = CellBitmaps.empty();
    private final long[] kept = CellBitmaps.empty();
    private final int[] listed = new int[RowBitmaps.LIST_LENGTH];

    public static boolean canScan(Job job) {
        return !(job.driver().schema().geometry() instanceof RectilinearGrid)
                && job.joins().stream().allMatch(join -> Linker.canLink(job, join));
    }

    public PointScanner(Job job, ScanState state) {
        this.job = job;
        this.state = state;
        scope = new Scope(state.chunk());
        periods = new PeriodFinder(state.chunk());
        placement = new PointPlacement(state.chunk());
        joins = job.joins().stream().map(Partners::new).toArray(Partners[]::new);
        at = new PointStep(job.driver().schema().layerCount(), joins);
        filter = new PointFilter(job.where());
        arguments = Program.withPositionalInputs(
                state.targets().stream().map(ScanState.Target::argument).toList());
        feeds = Router.Feed.of(state.targets(), arguments);
        totals = new MemberTotals(new Router(state));
        plain = Suppliers.memoize(() -> new PlainScanner(job, state));
    }

    @Override
    public void scan(TileInput tile) {
        List<Patch> patches = scope.patchesOf(tile);
        if (patches.isEmpty()) {
            return;
        }
        Arrays.stream(joins).forEach(join -> join.enter(job, tile));
        List<Patch> left = new ArrayList<>();
        for (Patch patch : patches) {
            Pause.offer();
            if (!scan((PointPatch) patch)) {
                left.add(patch);
            }
        }
        Arrays.stream(joins).forEach(Partners::leaveTile);
        if (!left.isEmpty()) {
            plain.get().scan(new TileInput(tile.tile(), left, tile.partners(), tile.summaries()));
        }
    }

    /** Returns false, with nothing added, if the patch does not suit. */
    private boolean scan(PointPatch patch) {
        patch.locate(points);
        Members members = placement.place(patch, points, placed);
        if (RowBitmaps.isEmpty(placed)) {
            return true;
        }
        List<Slice> slices = job.driver().schema().geometry() instanceof Geometry.Swath
                ? Slice.ofSwath(patch, points, placed, periods, joins)
                : Slice.ofSteps(patch, placed, periods, joins);
        if (slices == null) {
            return false;
        }
        for (Partners join : joins) {
            if (!join.link(patch, points)) {
                return false;
            }
        }
        at.enter(patch, points);
        for (Slice slice : slices) {
            scan(slice, members);
        }
        return true;
    }

    private void scan(Slice slice, Members members) {
        at.moveTo(slice);
        System.arraycopy(slice.cells(), 0, kept, 0, kept.length);
        state.tally().addScanned(RowBitmaps.count(kept));
        for (int join = 0; join < joins.length; join++) {
            state.tally().addUnmatched(join, joins[join].unmatchedAmong(kept));
        }
        filter.narrow(at, kept);
        int count = RowBitmaps.count(kept);
        boolean isEvaluated = false;
        for (int target = 0; count > 0 && target < feeds.size(); target++) {
            if (addStored(state.targets().get(target), slice, members, count)) {
                continue;
            }
            if (!isEvaluated) {
                RowBitmaps.listPlaces(kept, listed, 0);
                at.evaluate(arguments, listed, count);
                isEvaluated = true;
            }
            totals.add(feeds.get(target), members, slice.period(), listed, count);
        }
    }

    private boolean addStored(ScanState.Target target, Slice slice, Members members, int count) {
        return target.argument() instanceof Expression.Value value
                && value.join() == Expression.Value.DRIVER
                && totals.addStored(
                        target.state(), members, slice.period(), at.layer(value.layer()), slice.step(), kept, count);
    }
}
