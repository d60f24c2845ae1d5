package org.trixel.compute.series;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.cell.PartnerGrid;
import org.trixel.compute.eval.ExpressionProgram;
import org.trixel.compute.match.search.QueryPoints;
import org.trixel.compute.scan.DriverLayers;
import org.trixel.compute.scan.VisitCursor;
import org.trixel.compute.state.CellCounts;
import org.trixel.compute.task.TileInput;
import org.trixel.job.Job;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.LayerSelection;
import org.trixel.piece.GridPatch;

/** The cursor of a {@link SeriesScanner}: the current patch, step and visit. It fills the inputs of programs. */
final class SeriesInputs {
    private final Job job;
    private final VisitCursor visit;
    private final Map<Expression.Value, DecodedLayer> layers = new HashMap<>();
    private final float[] numbers = new float[DecodedLayer.LENGTH];
    private final int[] partnerSteps;
    private List<PartnerGrid> partners = List.of();
    private double[][] running = {};

    @SuppressWarnings("NullAway.Init") // Set by moveTo().
    private PatchSeries series;

    @SuppressWarnings("NullAway.Init") // Likewise.
    private GridPatch patch;

    private int step;

    SeriesInputs(Job job, VisitCursor visit) {
        this.job = job;
        this.visit = visit;
        partnerSteps = new int[job.joins().size()];
    }

    void enter(TileInput tile) {
        partners = job.joins().stream()
                .map(join -> new PartnerGrid(job, join, tile))
                .toList();
    }

    /** Lets go of the partners' caches, since a scan may wait long for its next tile. */
    void leaveTile() {
        partners = List.of();
    }

    void moveTo(PatchSeries series, GridPatch patch, int step) {
        this.series = series;
        this.patch = patch;
        this.step = step;
        visit.moveToTimeOf(patch, step, 0);
        for (int join = 0; join < partnerSteps.length; join++) {
            partnerSteps[join] =
                    partners.get(join).stepAt(QueryPoints.timeOfStep(job.joins().get(join), patch, step));
        }
    }

    /** @param values for each running value, by cell */
    void readRunningValuesFrom(double[][] values) {
        running = values;
    }

    /** Counts the step's cells as scanned. */
    void count(CellCounts counts) {
        counts.addScanned(series.cellsCounted);
        for (int join = 0; join < partnerSteps.length; join++) {
            boolean hasStep = partnerSteps[join] != PartnerGrid.NO_STEP;
            counts.addUnmatched(join, hasStep ? series.partners.get(join).cellsOutside : series.cellsCounted);
        }
    }

    /** Runs a program for all the patch's cells. Its outputs are undefined for those outside the chunk. */
    void evaluateByCell(ExpressionProgram program) {
        for (ExpressionProgram.Input input : program.inputs()) {
            fill(input, null, patch.cellCount());
        }
        program.run(patch.cellCount());
    }

    void evaluateByEntry(ExpressionProgram program, Slices slices) {
        for (ExpressionProgram.Input input : program.inputs()) {
            if (input.expression() instanceof Expression.Weight) {
                System.arraycopy(slices.weights(), 0, input.values(), 0, slices.entryCount());
            } else {
                fill(input, slices.isInOrder() ? null : slices.cells(), slices.entryCount());
            }
        }
        program.run(slices.entryCount());
    }

    /** @param cells null for the first ones, in order */
    private void fill(ExpressionProgram.Input input, int @Nullable [] cells, int count) {
        if (input.isUniform()) {
            Arrays.fill(input.values(), 0, count, visit.valueOf(input.expression()));
            return;
        }
        double[] byCell = switch (input.expression()) {
            case Expression.Value value -> stored(value);
            case Expression.Running(int index) -> running[index];
            default -> series.positional.of(input.expression());
        };
        if (byCell == null) {
            Arrays.fill(input.values(), 0, count, Double.NaN);
        } else if (cells == null) {
            System.arraycopy(byCell, 0, input.values(), 0, patch.cellCount());
        } else {
            DriverLayers.pick(byCell, cells, count, input.values());
        }
    }

    /** Null if it has no layer or no step. */
    private double @Nullable [] stored(Expression.Value value) {
        int layer = visit.layerOf(value);
        int join = value.join();
        if (layer == LayerSelection.NO_LAYER) {
            return null;
        }
        if (join == Expression.Value.DRIVER) {
            return layers.computeIfAbsent(value, _ -> new DecodedLayer()).valuesAt(patch, layer, step, numbers);
        }
        return partnerSteps[join] == PartnerGrid.NO_STEP
                ? null
                : series.partners.get(join).valuesOf(value, partners.get(join), partnerSteps[join], layer, numbers);
    }
}
