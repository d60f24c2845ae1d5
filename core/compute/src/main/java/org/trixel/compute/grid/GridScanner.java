package org.trixel.compute.grid;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.cell.PartnerGrid;
import org.trixel.compute.cell.PartnerScratch;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.compute.eval.BoundsFilter;
import org.trixel.compute.plain.PlainScanner;
import org.trixel.compute.scan.GroupRouter;
import org.trixel.compute.scan.PatchPruner;
import org.trixel.compute.scan.PeriodFinder;
import org.trixel.compute.scan.PositionalValues;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.scan.TileScanner;
import org.trixel.compute.scan.VisitCursor;
import org.trixel.compute.task.RecentValues;
import org.trixel.compute.task.TileInput;
import org.trixel.job.Job;
import org.trixel.job.group.ValueAxis;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Patch;

/**
 * The fast path for a rectilinear driver whose partners are rectilinear grids too. It works on row bitmaps, a few steps of
 * one patch at a time: its {@link GridPipeline} clears the cells that fail {@code where}, and adds
 * the rest to their groups. Patches of the same footprint are scanned together, so that they share a
 * {@link GridLayout}. It leaves the same state as {@link PlainScanner}, which tests compare it with.
 */
public final class GridScanner implements TileScanner {
    /** Enough for a trixel of level 2 on a grid of a tenth of a degree. */
    public static final long LAYOUT_BYTES = 2 << 20;

    private static final Comparator<PatchFootprint> ROW_BY_ROW =
            Comparator.comparingInt(PatchFootprint::firstRow).thenComparingInt(PatchFootprint::firstColumn);

    private final Job job;
    private final ScanState state;
    private final PatchPruner patchPruner;
    private final BoundsFilter bounds;
    private final PeriodFinder periods;
    private final GroupRouter router;
    private final GridPipeline pipeline;
    /** Whether the time of a step can decide which layers it reads, and its category. */
    private final boolean selectsByTime;

    private final boolean categorisesByTime;

    private final VisitCursor visit;
    private final Supplier<PlainScanner> plain;
    private final Optional<QuantileSettler> settler;
    private final GridStep at;
    private final RectangleAxes axes;
    private final PartnerScratch partnerScratch = new PartnerScratch();
    private final PositionalValues.Programs positionalPrograms = new PositionalValues.Programs();
    /** Tiles of the same trixel have the same footprints. */
    private final RecentValues<PatchFootprint, GridLayout> layouts =
            new RecentValues<>(LAYOUT_BYTES, (_, layout) -> layout.bytesAllowed());

    /** For the tile in hand, by the very array of a patch's times. */
    private final IdentityHashMap<long[], StepMatches> schedules = new IdentityHashMap<>();

    private @Nullable Trixel trixel;
    private int period = PeriodFinder.OUTSIDE;
    private int category;

    public static boolean canScan(Job job) {
        return job.driver().schema().geometry() instanceof RectilinearGrid
                && job.joins().stream().allMatch(GridScanner::supports)
                && !job.hasRunningValues()
                && !job.formulas().readsCellCoordinates()
                && job.spaceGroups().followFromCentres()
                && VisitCursor.decidesLayersAndCategories(job);
    }

    private static boolean supports(Join join) {
        return switch (join.match()) {
            case Match.Cell _, Match.Window _, Match.Offset _ -> true;
            case Match.Nearest _, Match.Radius _ -> join.dataset().schema().geometry() instanceof RectilinearGrid;
            case Match.InTrixel _ -> false;
        };
    }

    public GridScanner(Job job, ScanState state) {
        this.job = job;
        this.state = state;
        patchPruner = new PatchPruner(state.chunk());
        bounds = BoundsFilter.ofDriver(job);
        periods = new PeriodFinder(state.chunk());
        router = new GroupRouter(state);
        pipeline = new GridPipeline(job, state, router);
        selectsByTime = job.formulas().selections().stream()
                .flatMap(selection -> selection.coordinates().stream())
                .anyMatch(VisitCursor::readsTime);
        categorisesByTime = job.grouping().by().keys().stream().anyMatch(VisitCursor::readsTime);
        axes = new RectangleAxes(job, state.chunk());
        visit = new VisitCursor(job, state.chunk());
        settler = QuantileSettler.of(state);
        at = new GridStep(job, visit);
        plain = Suppliers.memoize(() -> new PlainScanner(job, state));
    }

    @Override
    public void scan(TileInput tile) {
        if (!tile.tile().trixel().equals(trixel)) {
            // Of no more use, and every collection would copy them.
            layouts.clear();
            trixel = tile.tile().trixel();
        }
        List<Patch> patches = patchPruner.patchesOf(tile);
        if (!findsAllLayers(patches)) {
            plain.get().scan(tile);
            return;
        }
        Map<PatchFootprint, List<Patch>> stacks = new LinkedHashMap<>();
        for (Patch patch : patches) {
            stacks.computeIfAbsent(new PatchFootprint((GridPatch) patch), _ -> new ArrayList<>())
                    .add(patch);
        }
        if (!stacks.isEmpty()) {
            List<PartnerGrid> partners = job.joins().stream()
                    .map(join -> new PartnerGrid(job, join, tile, partnerScratch))
                    .toList();
            settler.ifPresent(QuantileSettler::enterTile);
            List<Patch> declined = new ArrayList<>();
            List<PatchFootprint> footprints =
                    stacks.keySet().stream().sorted(ROW_BY_ROW).toList();
            for (int i = 0; i < footprints.size(); i++) {
                PatchFootprint footprint = footprints.get(i);
                List<Patch> stack = requireNonNull(stacks.get(footprint));
                if (!tryToScan(footprint, stack, partners)) {
                    declined.addAll(stack);
                }
                if (declined.isEmpty()
                        && (i + 1 == footprints.size() || ROW_BY_ROW.compare(footprint, footprints.get(i + 1)) < 0)) {
                    settler.ifPresent(
                            quantiles -> quantiles.leaveRectangle(footprint.firstRow(), footprint.firstColumn()));
                }
            }
            schedules.clear();
            at.leaveTile();
            partnerScratch.leaveTile();
            if (!declined.isEmpty()) {
                plain.get().scan(new TileInput(tile.tile(), declined, tile.partners(), tile.summaries()));
            }
            settler.ifPresent(QuantileSettler::leaveTile);
        }
    }

    /** Declines patches whose cells have too many partners, in space or in time. */
    private boolean tryToScan(PatchFootprint footprint, List<Patch> stack, List<PartnerGrid> partners) {
        for (Patch patch : stack) {
            if (matchesOf(patch, partners).areTooMany(job.joins())) {
                return false;
            }
        }
        GridLayout layout = layouts.get(footprint, this::layOut);
        if (layout.partners().areComplete()) {
            scan(layout, stack, partners);
        }
        return layout.partners().areComplete();
    }

    /** Filters and collectors read stored layers, and have no way to read a variable for which none is selected. */
    private boolean findsAllLayers(List<Patch> patches) {
        if (job.formulas().selections().isEmpty()) {
            return true;
        }
        boolean[] findsAll = {true};
        visit.forEachVisitAndStep(patches, () -> findsAll[0] &= visit.findsAllLayers());
        return findsAll[0];
    }

    private GridLayout layOut(PatchFootprint footprint) {
        YieldPoint.offer();
        return new GridLayout(state, footprint, axes, positionalPrograms);
    }

    /**
     * Patches of one footprint are taken in order of time, so that a period ingested an hour at a time is flushed once.
     */
    private void scan(GridLayout layout, List<Patch> stack, List<PartnerGrid> partners) {
        state.cellCounts().addOccupied(layout.localGroups().groups());
        stack.sort(Comparator.comparingLong(patch -> patch.times().start()));
        for (long[] section : layout.sections()) {
            at.enter(layout, section, partners);
            for (int number = 0; number < visit.visits(); number++) {
                // The first visit counts the cells, whatever its category.
                if (visit.moveToVisit(number) || number == 0) {
                    for (Patch patch : stack) {
                        YieldPoint.offer();
                        scan(patch, matchesOf(patch, partners), number == 0);
                    }
                }
            }
            changeGroups(PeriodFinder.OUTSIDE, 0);
        }
    }

    private StepMatches matchesOf(Patch patch, List<PartnerGrid> partners) {
        return schedules.computeIfAbsent(
                ((GridPatch) patch).stepTimes(), _ -> StepMatches.of(patch, periods, job.joins(), partners));
    }

    private void scan(Patch patch, StepMatches stepMatches, boolean countsCells) {
        at.enter(patch, stepMatches);
        boolean isRuledOut = bounds.rulesOut(patch);
        int[] periodOfStep = stepMatches.periods();
        for (int from = stepMatches.first(), to; from < stepMatches.end(); from = to) {
            to = from + 1;
            if (periodOfStep[from] != PeriodFinder.OUTSIDE) {
                int next = categoryAt(from);
                while (!selectsByTime
                        && to < stepMatches.end()
                        && periodOfStep[to] == periodOfStep[from]
                        && (!categorisesByTime || categoryAt(to) == next)) {
                    to++;
                }
                at.moveTo(from);
                if (countsCells) {
                    at.count(from, to, state.cellCounts());
                }
                if (next != ValueAxis.NONE && !isRuledOut) {
                    changeGroups(periodOfStep[from], next);
                    pipeline.add(at, from, to);
                }
            }
        }
    }

    private int categoryAt(int step) {
        at.moveTo(step);
        return visit.category();
    }

    private void changeGroups(int nextPeriod, int nextCategory) {
        if (nextPeriod != period || nextCategory != category) {
            pipeline.flush(at.layout());
            router.enter(at.layout().localGroups(), nextPeriod, nextCategory);
            period = nextPeriod;
            category = nextCategory;
        }
    }
}
