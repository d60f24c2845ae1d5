package org.trixel.compute.rows;

import static java.util.Objects.requireNonNull;
import static org.trixel.piece.GridPatch.ROWS;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.compute.eval.BoundsFilter;
import org.trixel.compute.groups.GridGroups;
import org.trixel.compute.groups.GroupSink;
import org.trixel.compute.groups.QuantileSettler;
import org.trixel.compute.plain.PlainScanner;
import org.trixel.compute.scan.PatchPruner;
import org.trixel.compute.scan.PeriodFinder;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.scan.TileScanner;
import org.trixel.compute.scan.VisitCursor;
import org.trixel.compute.stencil.StencilFinder;
import org.trixel.compute.task.RecentValues;
import org.trixel.compute.task.TileInput;
import org.trixel.job.Job;
import org.trixel.job.expression.Expression;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Patch;
import org.trixel.piece.rows.Slots;

/**
 * The fast path for a rectilinear driver whose partners are rectilinear grids too. Every job is the same {@link Walk} down
 * each patch's lines: {@link Condition}s narrow a {@link Line}'s cells, {@link Collector}s add those to totals by column,
 * and the totals go to their groups where a band of rows ends. It leaves the same state as {@link PlainScanner}.
 */
public final class RowScanner implements TileScanner {
    /** Enough for a trixel of level 2 on a grid of a tenth of a degree. */
    public static final long LAYOUT_BYTES = 2 << 20;

    private static final Comparator<PatchFootprint> ROW_BY_ROW =
            Comparator.comparingInt(PatchFootprint::firstRow).thenComparingInt(PatchFootprint::firstColumn);

    @SuppressWarnings("ArrayRecordComponent") // Patches of one piece share the very same array.
    private record Times(long[] stamps, Slots slots) {}

    private final Job job;
    private final ScanState state;
    private final PatchPruner pruner;
    private final BoundsFilter bounds;
    private final PeriodFinder periods;
    private final VisitCursor visit;
    private final GridGroups groups;
    private final GroupSink sink;
    private final Optional<QuantileSettler> settler;
    private final Supplier<PlainScanner> plain;
    private final List<Partner> partners;
    private final List<Optional<StencilFinder>> finders;
    private final Walk walk = new Walk();
    private final Uniforms uniforms = new Uniforms();
    private final Operands operands;
    private final Condition[] conditions;
    private final Collector[] collectors;

    /** Tiles of the same trixel have the same footprints. */
    private final RecentValues<PatchFootprint, Layout> layouts =
            new RecentValues<>(LAYOUT_BYTES, (_, layout) -> layout.bytesHeld());

    private final Map<Times, Schedule> schedules = new HashMap<>();
    private @Nullable Trixel trixel;

    public static boolean canScan(Job job) {
        return job.driver().schema().geometry() instanceof RectilinearGrid
                && job.joins().stream().allMatch(RowScanner::supports)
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

    public RowScanner(Job job, ScanState state) {
        this.job = job;
        this.state = state;
        pruner = new PatchPruner(state.chunk());
        bounds = BoundsFilter.ofDriver(job);
        periods = new PeriodFinder(state.chunk());
        visit = new VisitCursor(job, state.chunk());
        groups = new GridGroups(job, state);
        settler = QuantileSettler.of(state);
        sink = new GroupSink(state);
        plain = Suppliers.memoize(() -> new PlainScanner(job, state));
        partners = job.joins().stream().map(Partner::new).toList();
        RectilinearGrid grid = (RectilinearGrid) job.driver().schema().geometry();
        finders = job.joins().stream().map(join -> StencilFinder.of(grid, join)).toList();
        operands = new Operands(walk, partners);
        Formula.Leaves leaves = new DrivingLeaves(walk, operands, uniforms);
        List<Expression> parts = job.where().map(Expression::conjuncts).orElse(List.of());
        parts.stream().filter(Expression::isUniform).forEach(uniforms::addCondition);
        // The driver is then decoded at fewer slots.
        conditions = parts.stream()
                .filter(part -> !part.isUniform())
                .sorted(Comparator.comparing(RowScanner::readsDriver))
                .map(part -> Condition.of(part, walk, leaves, partners))
                .toArray(Condition[]::new);
        collectors = Collector.of(state, walk, leaves).toArray(Collector[]::new);
    }

    private static boolean readsDriver(Expression condition) {
        return condition.contains(
                part -> part instanceof Expression.Value value && value.join() == Expression.Value.DRIVER);
    }

    @Override
    public void scan(TileInput tile) {
        if (!tile.tile().trixel().equals(trixel)) {
            // Of no more use, and every collection would copy them.
            layouts.clear();
            trixel = tile.tile().trixel();
        }
        List<Patch> patches = pruner.patchesOf(tile);
        if (patches.isEmpty()) {
            return;
        }
        partners.forEach(partner -> partner.enter(tile));
        Map<PatchFootprint, List<GridPatch>> stacks = new LinkedHashMap<>();
        for (Patch each : patches) {
            GridPatch patch = (GridPatch) each;
            stacks.computeIfAbsent(new PatchFootprint(patch), _ -> new ArrayList<>())
                    .add(patch);
            var _ = scheduleOf(patch);
        }
        List<Patch> declined = new ArrayList<>();
        settler.ifPresent(QuantileSettler::enterTile);
        List<PatchFootprint> footprints =
                stacks.keySet().stream().sorted(ROW_BY_ROW).toList();
        for (int i = 0; i < footprints.size(); i++) {
            PatchFootprint footprint = footprints.get(i);
            List<GridPatch> stack = requireNonNull(stacks.get(footprint));
            if (!tryToScan(footprint, stack)) {
                declined.addAll(stack);
            }
            boolean isLast = i + 1 == footprints.size() || ROW_BY_ROW.compare(footprint, footprints.get(i + 1)) != 0;
            if (isLast && declined.isEmpty() && settler.isPresent()) {
                settler.get().leaveRectangle(footprint.firstRow(), footprint.firstColumn());
            }
        }
        schedules.clear();
        operands.leaveTile();
        partners.forEach(Partner::leave);
        walk.leave();
        if (!declined.isEmpty()) {
            plain.get().scan(new TileInput(tile.tile(), declined, tile.partners(), tile.summaries()));
        }
        settler.ifPresent(QuantileSettler::leaveTile);
    }

    private Schedule scheduleOf(GridPatch patch) {
        return schedules.computeIfAbsent(
                new Times(patch.stepTimes(), patch.slots()), _ -> new Schedule(patch, periods, partners));
    }

    /** Declines patches whose cells have too many partners, in space or in time. */
    private boolean tryToScan(PatchFootprint footprint, List<GridPatch> stack) {
        for (GridPatch patch : stack) {
            if (scheduleOf(patch).reducesTooMany()) {
                return false;
            }
        }
        YieldPoint.offer();
        Layout layout = layouts.get(
                footprint,
                _ -> new Layout(job, footprint, groups.of(footprint.firstRow(), footprint.firstColumn(), 1), finders));
        if (layout.cellCount == 0 || layout.reaches.size() < partners.size()) {
            return layout.cellCount == 0;
        }
        for (int row = 0; job.notesOccupiedRegions() && row < ROWS; row++) {
            sink.noteOccupied(layout.groups.runsOf(row), new long[] {layout.cells[row]});
        }
        for (GridPatch patch : stack) {
            Schedule schedule = scheduleOf(patch);
            schedule.count(layout, state.cellCounts());
            for (int number = bounds.rulesOut(patch) ? visit.visits() : 0; number < visit.visits(); number++) {
                for (Pass pass : visit.moveToVisit(number) ? schedule.passes(visit, uniforms) : List.<Pass>of()) {
                    YieldPoint.offer();
                    walk.enter(patch, layout, pass);
                    walkDown(layout, pass);
                }
            }
        }
        return true;
    }

    private void walkDown(Layout layout, Pass pass) {
        Line line = walk.line;
        PartnerCondition carried =
                conditions.length > 0 && conditions[0].forWalk() instanceof PartnerCondition first ? first : null;
        boolean isPending = false;
        for (int number = 0, row = 0; row < ROWS; number++) {
            boolean keeps = carried == null
                    ? line.moveTo(number, layout.cells, pass.wanted) && select(line, 0)
                    : line.moveTo(number, layout.cells, pass.wanted, carried) && select(line, 1);
            int live = keeps ? line.live[0] | line.live[1] | line.live[2] | line.live[3] : 0;
            for (int first = row, end = row + line.fold; row < end; row++) {
                boolean endsBand = layout.groups.endsAt(row);
                if (endsBand || row == end - 1) {
                    if ((live & line.slotsOf(first, row + 1)) != 0) {
                        add(first, row + 1);
                        isPending = true;
                    }
                    first = row + 1;
                }
                if (endsBand && isPending) {
                    flush();
                    isPending = false;
                }
            }
        }
    }

    private boolean select(Line line, int first) {
        for (int i = first; i < conditions.length; i++) {
            if (!line.narrow(conditions[i].passing())) {
                return false;
            }
        }
        for (Collector collector : collectors) {
            collector.load();
        }
        return true;
    }

    private void add(int firstRow, int endRow) {
        walk.chooseRows(firstRow, endRow);
        for (Collector collector : collectors) {
            collector.add();
        }
    }

    private void flush() {
        for (Collector collector : collectors) {
            collector.flush();
        }
    }
}
