package org.trixel.compute.grid;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.compute.cell.RowMap;
import org.trixel.compute.eval.ExpressionInputs;
import org.trixel.compute.eval.LayerCondition;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.compute.scan.CellCentres;
import org.trixel.compute.scan.LocalGroups;
import org.trixel.compute.scan.PositionalValues;
import org.trixel.compute.scan.ScanState;
import org.trixel.job.expression.Expression;
import org.trixel.piece.GridPatch;

/**
 * Everything that a {@link GridScanner} can precompute from the positions of a patch's cells: their groups, their
 * partners' positions, and the values of expressions of latitude and longitude. Patches with the same
 * {@link PatchFootprint} share one layout, whatever their times.
 */
final class GridLayout {
    private static final int BLOCKS_ALONG_A_SECTION = 4;

    private final int[] latitudes;
    private final int[] longitudes;
    private final GridGrouping placement;
    private final PositionalValues byRow;
    private final PositionalValues byPlace;
    private final PartnerMaps partners;
    private final List<long[]> sections;
    private final long bytesAllowed;

    private final IdentityHashMap<Expression, double[]> positionalValues = new IdentityHashMap<>(2);
    private final IdentityHashMap<Expression, long[]> positionalTruths = new IdentityHashMap<>(2);
    private final Map<CellClasses.Grain, CellClasses> classes = new EnumMap<>(CellClasses.Grain.class);

    GridLayout(ScanState state, PatchFootprint footprint, RectangleAxes axes, PositionalValues.Programs programs) {
        RectangleAxes.Rows rows = axes.rowsFrom(footprint.firstRow());
        RectangleAxes.Columns columns = axes.columnsFrom(footprint.firstColumn());
        latitudes = rows.latitudes();
        longitudes = columns.longitudes();
        placement = GridGrouping.of(state, footprint, axes);
        byRow = new PositionalValues(programs, () -> new CellCentres(latitudes, new int[GridPatch.ROWS]));
        byPlace = new PositionalValues(programs, this::centres);
        partners = new PartnerMaps(
                new PatchFootprint(footprint.firstRow(), footprint.firstColumn(), placement.inChunk()), axes);
        sections = findSections();
        LocalGroups localGroups = placement.localGroups();
        long bytesPerPlace =
                (long) Integer.BYTES * localGroups.sheets().size() + (long) Double.BYTES * programs.count();
        bytesAllowed = 2048
                + partners.bytesHeld()
                + (long) Long.BYTES * (localGroups.groups().length + GridPatch.ROWS * sections.size())
                + GridPatch.MAX_CELLS * bytesPerPlace;
    }

    private CellCentres centres() {
        CellCentres centres = new CellCentres(new int[GridPatch.MAX_CELLS], new int[GridPatch.MAX_CELLS]);
        Arrays.setAll(centres.latitudes(), place -> latitudes[place / GridPatch.COLUMNS]);
        Arrays.setAll(centres.longitudes(), place -> longitudes[place % GridPatch.COLUMNS]);
        return centres;
    }

    /**
     * Row bitmaps, none empty, that partition the cells in the chunk. Each is scanned through all steps before the
     * next. There is only one, unless a partner is so much finer that its blocks under the whole patch could not stay
     * in memory from one step to the next.
     */
    List<long[]> sections() {
        return sections;
    }

    private List<long[]> findSections() {
        int height = Math.ceilDiv(GridPatch.ROWS, partsFor(RowMap::blocksDown));
        int width = Math.ceilDiv(GridPatch.COLUMNS, partsFor(RowMap::blocksAcross));
        if (height == GridPatch.ROWS && width == GridPatch.COLUMNS) {
            return RowBitmaps.isEmpty(placement.inChunk()) ? List.of() : List.of(placement.inChunk());
        }
        List<long[]> found = new ArrayList<>();
        for (int top = 0; top < GridPatch.ROWS; top += height) {
            for (int left = 0; left < GridPatch.COLUMNS; left += width) {
                long[] section = new long[GridPatch.ROWS];
                for (int row = top; row < Math.min(top + height, GridPatch.ROWS); row++) {
                    section[row] = placement.inChunk()[row] & (-1L >>> -width) << left;
                }
                found.add(section);
            }
        }
        found.removeIf(RowBitmaps::isEmpty);
        return found;
    }

    private int partsFor(ToIntFunction<RowMap> blocks) {
        return Math.ceilDiv(partners.greatest(blocks), BLOCKS_ALONG_A_SECTION);
    }

    /** By place. */
    LocalGroups localGroups() {
        return placement.localGroups();
    }

    /** By place. */
    double[] valuesOf(Expression positionalExpression) {
        return positionalValues.computeIfAbsent(positionalExpression, this::evaluate);
    }

    private double[] evaluate(Expression positionalExpression) {
        if (CellClasses.Grain.of(ExpressionInputs.of(positionalExpression)) == CellClasses.Grain.CELL) {
            return byPlace.of(positionalExpression);
        }
        double[] ofRow = byRow.of(positionalExpression);
        double[] values = new double[GridPatch.MAX_CELLS];
        for (int row = 0; row < GridPatch.ROWS; row++) {
            Arrays.fill(values, row * GridPatch.COLUMNS, (row + 1) * GridPatch.COLUMNS, ofRow[row]);
        }
        return values;
    }

    /** The row bitmap of the places at which a condition on the position is true. */
    long[] cellsWhere(Expression positionalCondition) {
        return positionalTruths.computeIfAbsent(positionalCondition, condition -> {
            double[] outcomes = valuesOf(condition);
            long[] cells = new long[GridPatch.ROWS];
            Arrays.setAll(
                    cells,
                    row -> LayerCondition.truths(outcomes, row * GridPatch.COLUMNS, (row + 1) * GridPatch.COLUMNS));
            return cells;
        });
    }

    PartnerMaps partners() {
        return partners;
    }

    CellClasses classes(CellClasses.Grain grain) {
        CellClasses found = classes.get(grain);
        if (found == null) {
            found = new CellClasses(placement, grain);
            classes.put(grain, found);
        }
        return found;
    }

    /** An allowance for its arrays by place, those made later included. */
    long bytesAllowed() {
        return bytesAllowed;
    }
}
