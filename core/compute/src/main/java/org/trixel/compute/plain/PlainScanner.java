package org.trixel.compute.plain;

import com.google.common.base.Suppliers;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.eval.ExpressionProgram;
import org.trixel.compute.match.JoinMatcher;
import org.trixel.compute.scan.CellCentres;
import org.trixel.compute.scan.DriverLayers;
import org.trixel.compute.scan.GroupRouter;
import org.trixel.compute.scan.LocalGroups;
import org.trixel.compute.scan.PatchGrouping;
import org.trixel.compute.scan.PatchPruner;
import org.trixel.compute.scan.PeriodFinder;
import org.trixel.compute.scan.PositionalValues;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.scan.TileScanner;
import org.trixel.compute.task.TileInput;
import org.trixel.job.Job;
import org.trixel.job.expression.Expression;
import org.trixel.job.join.Join;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.Patch;

/**
 * The general path: scans any job on any geometry, without short cuts. For each step of each patch it lists the cells
 * in the chunk, finds their partners with a {@link JoinMatcher}, evaluates {@code where} for them all, and adds the
 * values of those that pass to their groups.
 *
 * <p>It runs the jobs and patches that {@code GridScanner} and {@code PointScanner} do not support, and tests use it as
 * the oracle for both.
 */
public final class PlainScanner implements TileScanner {
    private static final long INFINITY_BITS = Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);

    private final Job job;
    private final ScanState state;
    private final PatchPruner patchPruner;
    private final PeriodFinder periods;
    private final GroupRouter router;
    private final @Nullable ExpressionProgram where;
    private final ExpressionProgram arguments;
    private final List<GroupRouter.Feed> feeds;
    private final PositionalValues.Programs positionalPrograms = new PositionalValues.Programs();
    private final DriverLayers layers = new DriverLayers();
    private final int[][] layersOfJoin;
    /** By join, by that join's layer, and by place in the list of cells. */
    private final double[][][] partnerValues;

    private final int[] everyPlace = IntStream.range(0, Patch.MAX_CELLS).toArray();
    private final int[] keptPlaces = new int[Patch.MAX_CELLS];
    private final int[] keptCells = new int[Patch.MAX_CELLS];

    /** What is the same at every step of a patch. */
    private record Prepared(
            int[] cells, LocalGroups localGroups, PositionalValues positional, List<JoinMatcher.Partners> partners) {}

    public PlainScanner(Job job, ScanState state) {
        this.job = job;
        this.state = state;
        patchPruner = new PatchPruner(state.chunk());
        periods = new PeriodFinder(state.chunk());
        router = new GroupRouter(state);
        where = job.where()
                .map(condition -> ExpressionProgram.withPositionalInputs(List.of(condition)))
                .orElse(null);
        arguments = ExpressionProgram.withPositionalInputs(
                state.targets().stream().map(ScanState.Target::argument).toList());
        feeds = GroupRouter.Feed.of(state.targets(), arguments);
        layersOfJoin = job.joins().stream().map(Join::layers).toArray(int[][]::new);
        long layerCount =
                Arrays.stream(layersOfJoin).mapToLong(used -> used.length).sum();
        MemoryAccount.current().add(MemoryUse.FORMULAS, layerCount * Double.BYTES * Patch.MAX_CELLS);
        partnerValues = Arrays.stream(layersOfJoin)
                .map(used -> new double[used.length][Patch.MAX_CELLS])
                .toArray(double[][][]::new);
    }

    @Override
    public void scan(TileInput tile) {
        Supplier<List<JoinMatcher>> matchers = Suppliers.memoize(() -> job.joins().stream()
                .map(join -> JoinMatchers.of(job, join, tile))
                .toList());
        for (Patch patch : patchPruner.patchesOf(tile)) {
            YieldPoint.offer();
            CellCentres centres = CellCentres.of(patch);
            PatchGrouping placement = PatchGrouping.of(state.chunk(), centres, patch);
            if (placement.cells().length > 0) {
                layers.enter(patch);
                scan(
                        patch,
                        new Prepared(
                                placement.cells(),
                                placement.localGroups(),
                                new PositionalValues(positionalPrograms, () -> centres),
                                matchers.get().stream()
                                        .map(matcher -> matcher.partnersOf(patch))
                                        .toList()));
            }
        }
    }

    private void scan(Patch patch, Prepared prepared) {
        int[] cells = prepared.cells();
        if (job.driver().schema().geometry() instanceof Geometry.Swath) {
            scanSwath(patch, prepared);
            return;
        }
        for (int step = 0; step < patch.stepCount(); step++) {
            int period = periods.periodOf(patch, step);
            if (period != PeriodFinder.OUTSIDE) {
                YieldPoint.offer();
                scan(prepared, step, period, cells);
            }
        }
    }

    private void scanSwath(Patch swath, Prepared prepared) {
        int only = periods.periodOfAll(swath.times());
        if (only != PeriodFinder.OUTSIDE) {
            scan(prepared, 0, only, prepared.cells());
            return;
        }
        byPeriod(swath, prepared.cells())
                .forEach((period, cells) ->
                        scan(prepared, 0, period, cells.build().toArray()));
    }

    private Map<Integer, IntStream.Builder> byPeriod(Patch swath, int[] cells) {
        Map<Integer, IntStream.Builder> lists = new HashMap<>();
        for (int cell : cells) {
            int period = periods.periodOf(swath.time(0, cell));
            if (period != PeriodFinder.OUTSIDE) {
                lists.computeIfAbsent(period, _ -> IntStream.builder()).add(cell);
            }
        }
        return lists;
    }

    private void scan(Prepared prepared, int step, int period, int[] cells) {
        state.cellCounts().addScanned(cells.length);
        for (int join = 0; join < partnerValues.length; join++) {
            YieldPoint.offer();
            int unmatched = prepared.partners().get(join).gather(step, cells, cells.length, partnerValues[join]);
            state.cellCounts().addUnmatched(join, unmatched);
        }
        int kept = keep(prepared, step, cells);
        if (kept > 0) {
            evaluate(arguments, prepared, step, keptCells, keptPlaces, kept);
            router.enter(prepared.localGroups(), period);
            router.add(keptCells, kept, feeds);
        }
    }

    private int keep(Prepared prepared, int step, int[] cells) {
        if (where != null) {
            evaluate(where, prepared, step, cells, everyPlace, cells.length);
        }
        double[] condition = where == null ? null : where.output(0);
        int kept = 0;
        for (int place = 0; place < cells.length; place++) {
            keptPlaces[kept] = place;
            keptCells[kept] = cells[place];
            kept += condition == null ? 1 : oneIfTrue(condition[place]);
        }
        return kept;
    }

    /** Neither zero nor missing. Without a branch, which noisy values would make a poor guess. */
    private static int oneIfTrue(double condition) {
        long magnitude = Double.doubleToRawLongBits(condition) & Long.MAX_VALUE;
        return (int) ((-magnitude & (magnitude - INFINITY_BITS - 1)) >>> 63);
    }

    /** The partners of {@code cells[i]} were gathered at {@code places[i]}. */
    private void evaluate(
            ExpressionProgram program, Prepared prepared, int step, int[] cells, int[] places, int count) {
        for (ExpressionProgram.Input input : program.inputs()) {
            if (!(input.expression() instanceof Expression.Value(var _, int join, int layer))) {
                DriverLayers.pick(prepared.positional().of(input.expression()), cells, count, input.values());
            } else if (join == Expression.Value.DRIVER) {
                layers.read(layer, step, cells, count, input.values());
            } else {
                double[] gathered = partnerValues[join][Arrays.binarySearch(layersOfJoin[join], layer)];
                DriverLayers.pick(gathered, places, count, input.values());
            }
        }
        program.run(count);
    }
}
