package org.trixel.compute.grid;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.compute.scan.GroupRouter;
import org.trixel.compute.state.GroupState;
import org.trixel.compute.state.Moments;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Layer;

/**
 * A fast path of {@link SparseCollector} for the count and sum of a stored float32 layer, as in
 * {@code mean(rain.rate)}. Cells are counted from bitmaps. Values are added as plain doubles, one for each column of a
 * band of {@link CellClasses}, and groups are looked up only at the end.
 *
 * <p>Nothing rounds: each frame says what power of two divides its values and how large they can be, and the totals are
 * drained before one could need more bits than a double has.
 */
final class ColumnTotals {
    private static final Set<Moments.Part> SUPPORTED_PARTS = EnumSet.of(Moments.Part.SUM);

    /** One bit fewer than a double has, since the bounds themselves are added with rounding. */
    private static final double MAX_QUANTA = 0x1p52;

    private static final long[] NO_CELLS = new long[GridPatch.ROWS];

    private final Moments state;
    private final GroupRouter router;
    private final ClassCounts counts = new ClassCounts();
    private final double[] bounds = new double[2];
    /** By place in the first row of each band. */
    private final double[] sums = new double[GridPatch.MAX_CELLS];

    private final double[] totals = new double[GridPatch.MAX_CELLS];
    private final int[] places = new int[RowBitmaps.LIST_LENGTH];
    private final long[] times;
    /** Divides every value so far. */
    private double quantum = Double.POSITIVE_INFINITY;
    /** No column's values add up to more, whatever their signs. */
    private double reach;

    /** @param times scratch space for a count for each cell */
    ColumnTotals(Moments state, GroupRouter router, long[] times) {
        this.state = state;
        this.router = router;
        this.times = times;
    }

    /** Whether these totals compute all that a state needs. */
    static boolean supports(GroupState state) {
        return state instanceof Moments moments && moments.needsOnly(SUPPORTED_PARTS);
    }

    /** Takes the cells of a row bitmap, or returns false and leaves them to the caller. */
    boolean add(GridLayout layout, Layer layer, int step, long[] cells) {
        CellClasses classes = layout.classes(CellClasses.Grain.GROUP);
        if (state.needsSums() && layer.hasNonZeros(step)) {
            if (!makeRoom(classes, layer, step)) {
                return false;
            }
            layer.addFloats(step, cells, classes.firstPlaces(), sums);
        }
        counts.addAllBut(cells, layer.missing(step), NO_CELLS);
        if (counts.isFull()) {
            drain(classes);
        }
        return true;
    }

    private boolean makeRoom(CellClasses classes, Layer layer, int step) {
        double finest = layer.floatQuantum(step);
        layer.bound(step, bounds);
        double more = Math.max(-bounds[0], bounds[1]) * classes.tallestBand();
        if (finest == 0 || !(more <= finest * MAX_QUANTA)) {
            return false;
        }
        if (reach + more > Math.min(quantum, finest) * MAX_QUANTA) {
            drain(classes);
        }
        reach += more;
        quantum = Math.min(quantum, finest);
        return true;
    }

    /** Called before the layout or the period changes. */
    void flush(GridLayout layout) {
        if (!counts.isEmpty()) {
            drain(layout.classes(CellClasses.Grain.GROUP));
        }
    }

    private void drain(CellClasses classes) {
        int classCount = counts.drain(classes, places, times);
        router.withGroupIndexes(places, classCount, groupIndexes -> state.addCounts(groupIndexes, times, classCount));
        if (reach > 0) {
            int count =
                    reach * GridPatch.COLUMNS <= quantum * MAX_QUANTA ? addClasses(classes, classCount) : listColumns();
            router.withGroupIndexes(places, count, groupIndexes -> state.addSums(groupIndexes, totals, count));
        }
        reach = 0;
        quantum = Double.POSITIVE_INFINITY;
    }

    /** Only a class that has counted cells can have a sum. */
    private int addClasses(CellClasses classes, int count) {
        for (int i = 0; i < count; i++) {
            double total = 0;
            for (int place = places[i], end = classes.endOfClass(place); place < end; place++) {
                total += sums[place];
                sums[place] = 0;
            }
            totals[i] = total;
        }
        return count;
    }

    private int listColumns() {
        int count = 0;
        for (int place = 0; place < sums.length; place++) {
            if (sums[place] != 0) {
                places[count] = place;
                totals[count++] = sums[place];
            }
        }
        Arrays.fill(sums, 0);
        return count;
    }
}
