package org.trixel.compute.grid;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.cell.PartnerGrid;
import org.trixel.compute.cell.PartnerUpsampler;
import org.trixel.compute.cell.RowMap;
import org.trixel.compute.eval.LayerCondition;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.compute.scan.VisitCursor;
import org.trixel.compute.state.CellCounts;
import org.trixel.compute.stencil.PlacedValues;
import org.trixel.compute.stencil.Stencil;
import org.trixel.compute.stencil.StripSource;
import org.trixel.job.Job;
import org.trixel.job.expression.Expression;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Patch;
import org.trixel.piece.codec.BlockBounds;
import org.trixel.piece.codec.value.FrameReader;

/**
 * The cursor of a {@link GridScanner}: the current step of the current driving patch, and the matching step of each
 * partner. Filters and collectors read all their values through it.
 */
final class GridStep {
    private final int[] ranks = new int[RowBitmaps.LIST_LENGTH];
    private final double[] decoded = new double[Patch.MAX_CELLS];
    private final VisitCursor visit;

    /** By layer, and then from the end by selection. */
    private final @Nullable DriverFrame[] frames;

    private final int[] partnerSteps;
    private final int[] cellsOutside;
    private List<PartnerGrid> partners = List.of();

    @SuppressWarnings("NullAway.Init") // Set by enter().
    private GridLayout layout;

    @SuppressWarnings("NullAway.Init") // Set by enter().
    private long[] section;

    @SuppressWarnings("NullAway.Init") // Set by enter().
    private Patch patch;

    @SuppressWarnings("NullAway.Init") // Set by enter().
    private StepMatches stepMatches;

    private final StencilValues stencilValues = new StencilValues();
    private long patchNumber;
    private int cellCount;
    private int step;

    GridStep(Job job, VisitCursor visit) {
        this.visit = visit;
        int joins = job.joins().size();
        frames = new DriverFrame
                [job.driver().schema().layerCount()
                        + job.formulas().selections().size()];
        partnerSteps = new int[joins];
        cellsOutside = new int[joins];
    }

    /** Moves to one of a layout's {@link GridLayout#sections}. */
    void enter(GridLayout layout, long[] section, List<PartnerGrid> partners) {
        this.layout = layout;
        this.partners = partners;
        this.section = section;
        cellCount = RowBitmaps.count(section);
        Arrays.setAll(cellsOutside, join -> layout.partners().countUnmatched(join, section));
    }

    void enter(Patch patch, StepMatches stepMatches) {
        this.stepMatches = stepMatches;
        this.patch = patch;
        patchNumber++;
    }

    /** Changes whenever a patch is entered. */
    long patchNumber() {
        return patchNumber;
    }

    long[] section() {
        return section;
    }

    int step() {
        return step;
    }

    /** Lets go of the partners' caches, since a scan may wait long for its next tile. */
    void leaveTile() {
        stencilValues.leaveTile();
        partners = List.of();
    }

    GridLayout layout() {
        return layout;
    }

    /** Of a driver's value in this patch. Its block is not read for them. */
    BlockBounds boundsOf(Expression.Value value) {
        return patch.bounds(visit.layerOf(value));
    }

    DriverFrame driver(Expression.Value value) {
        int frame = value.isSelectedPerVisit() ? frames.length - 1 - value.selection() : value.layer();
        if (frames[frame] == null) {
            frames[frame] = new DriverFrame(ranks, decoded);
        }
        return frames[frame].at(patch, visit.layerOf(value), step);
    }

    /**
     * A value's frame at this step, with the places of the driver's. Null if it has none such. A partner's is valid only
     * until the next of that join is asked for.
     */
    @Nullable
    FrameReader frame(Expression.Value value) {
        int join = value.join();
        if (join == Expression.Value.DRIVER) {
            return driver(value).layer().frame(step);
        }
        return !layout.partners().hasRowMap(join)
                ? null
                : rowMap(join).alignedFrame(partners.get(join), partnerSteps[join], visit.layerOf(value));
    }

    /** The value, at this step and visit, of an expression that is the same for all cells. */
    double valueOf(Expression uniform) {
        return visit.valueOf(uniform);
    }

    void moveTo(int step) {
        this.step = step;
        visit.moveToTimeOf(patch, step, 0);
        for (int join = 0; join < partnerSteps.length; join++) {
            partnerSteps[join] = stepMatches.partnerSteps()[join][step];
        }
    }

    /** Counts the section's cells as scanned at a run of steps. */
    void count(int from, int to, CellCounts cellCounts) {
        cellCounts.addScanned((long) cellCount * (to - from));
        for (int join = 0; join < partnerSteps.length; join++) {
            int[] matched = stepMatches.partnerSteps()[join];
            int unmatched = 0;
            for (int at = from; at < to; at++) {
                unmatched += matched[at] == PartnerGrid.NO_STEP ? cellCount : cellsOutside[join];
            }
            cellCounts.addUnmatched(join, unmatched);
        }
    }

    /** Writes a row bitmap for each step in the chunk: the section's cells whose partners pass a test. */
    void findPassing(int join, LayerCondition test, long[] bitmaps) {
        if (!layout.partners().hasRowMap(join)) {
            if (stencilValues.findPassing(
                    test,
                    requireNonNull(layout.partners().stencil(join)),
                    partners.get(join),
                    join,
                    stepMatches,
                    section,
                    bitmaps)) {
                return;
            }
            for (int at = stepMatches.first(); at < stepMatches.end(); at++) {
                test.findPassing(reduce(join, at, test.layer()).values(), section, bitmaps, at * GridPatch.ROWS);
            }
            return;
        }

        rowMap(join)
                .findPassing(
                        partners.get(join),
                        stepMatches.partnerSteps()[join],
                        stepMatches.first(),
                        stepMatches.end(),
                        test,
                        section,
                        bitmaps);
    }

    /** Whether a join's values come for all cells at once, from {@link #byPlace}. */
    boolean hasStencil(int join) {
        return layout.partners().stencil(join) != null;
    }

    /** The values of a join that {@link #hasStencil}, until another step's are asked for. */
    double[] byPlace(Expression.Value value) {
        return reduce(value.join(), step, visit.layerOf(value)).values();
    }

    /** Likewise, where they can be had a strip at a time. Otherwise null. */
    @Nullable
    StripSource strips(Expression.Value value) {
        int join = value.join();
        Stencil stencil = layout.partners().stencil(join);
        return stencil != null
                ? stencilValues.strips(step, join, visit.layerOf(value), stencil, partners.get(join), stepMatches)
                : null;
    }

    /** Writes those of some cells at which a value is +0. Returns false if there are none, or if they cannot be told at once. */
    boolean findZeros(Expression.Value value, long[] cells, long[] zeros) {
        if (value.join() == Expression.Value.DRIVER) {
            DriverFrame frame = driver(value);
            RowBitmaps.subtract(cells, frame.missing(), frame.nonZero(), zeros, 0);
        } else if (hasStencil(value.join())) {
            long[] others = reduce(value.join(), step, visit.layerOf(value)).notZero();
            RowBitmaps.subtract(cells, others, others, zeros, 0);
        } else {
            return false;
        }
        return !RowBitmaps.isEmpty(zeros);
    }

    private PlacedValues reduce(int join, int at, int layer) {
        return stencilValues.of(
                patchNumber,
                at,
                join,
                layer,
                requireNonNull(layout.partners().stencil(join)),
                partners.get(join),
                stepMatches);
    }

    private RowMap rowMap(int join) {
        return layout.partners().rowMap(join);
    }

    /** Returns false if the partner's values for a row bitmap cannot be had so, but must be gathered. */
    boolean stretch(Expression.Value value, long[] cells, PartnerUpsampler partnerUpsampler) {
        int join = value.join();
        return rowMap(join)
                .stretch(partners.get(join), partnerSteps[join], visit.layerOf(value), cells, partnerUpsampler);
    }

    /** Writes a partner's value for each cell of a row bitmap, from index {@code at} on. */
    void gather(Expression.Value value, long[] cells, double[] values, int at) {
        int join = value.join();
        if (!hasStencil(join)) {
            rowMap(join).gather(partners.get(join), partnerSteps[join], visit.layerOf(value), cells, values, at);
            return;
        }
        double[] all = byPlace(value);
        for (int row = 0; row < GridPatch.ROWS; row++) {
            for (long left = cells[row]; left != 0; left &= left - 1) {
                values[at++] = all[row * GridPatch.COLUMNS + Long.numberOfTrailingZeros(left)];
            }
        }
    }
}
