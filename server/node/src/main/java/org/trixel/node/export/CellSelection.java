package org.trixel.node.export;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.trixel.mesh.HtmLocator;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tile;
import org.trixel.piece.Patch;
import org.trixel.protocol.v1.CellSelectionProto;

/**
 * The values of a grid that one request reads: some layers, at some steps and places. A <i>place</i> is a cell's number
 * among the selected ones. Immutable.
 */
final class CellSelection {
    static final int MAX_VALUES = 1 << 21;

    /** Of steps, or of points. Each holder is sent them all. */
    static final int MAX_LISTED = 1 << 16;

    /** Takes a selected cell of some row. */
    interface PlaceVisitor {
        void visit(int column, int place);
    }

    private final Geometry.Grid grid;
    private final boolean isTimeless;
    private final int[] layers;
    private final long[] steps;
    private final long[] rows;
    private final long[] columns;
    private final long[] points;
    private final int[] pointSteps;

    private CellSelection(CellSelectionProto message, Schema schema, Geometry.Grid grid) {
        this.grid = grid;
        isTimeless = schema.isTimeless();
        layers = layersOf(message.getLayersList(), schema);
        steps = Longs.toArray(message.getStepsList());
        rows = Longs.toArray(message.getRowsList());
        columns = Longs.toArray(message.getColumnsList());
        points = Longs.toArray(message.getPointsList());
        pointSteps = Ints.toArray(message.getPointStepsList());
    }

    /** @throws TrixelException {@code BAD_ARGUMENT} unless it is a selection of that dataset, within the limits */
    static CellSelection of(CellSelectionProto message, Schema schema) {
        if (!(schema.geometry() instanceof Geometry.Grid grid)) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "A swath has no rows and columns. Read its cells as rows.");
        }
        CellSelection selection = new CellSelection(message, schema, grid);
        int steps = message.getStepsCount();
        int points = message.getPointsCount();
        require(steps <= MAX_LISTED && points <= MAX_LISTED, "at most " + MAX_LISTED + " steps, and as many points");
        require(rises(message.getStepsList()) && (steps == 1 || !schema.isTimeless()), "steps that rise");
        require(risesBelow(message.getRowsList(), grid.rows()), "rows of the grid that rise");
        require(risesBelow(message.getColumnsList(), grid.columns()), "columns of the grid that rise");
        require(
                points == 0
                        || (message.getRowsCount() + message.getColumnsCount() == 0
                                && Comparators.isInOrder(message.getPointsList(), Comparator.naturalOrder())
                                && message.getPoints(0) >= 0
                                && message.getPoints(points - 1) < (long) grid.rows() * grid.columns()),
                "either rows and columns, or points of the grid that never fall");
        require(
                !selection.isTrack()
                        || (message.getPointStepsCount() == points
                                && IntStream.of(selection.pointSteps).allMatch(step -> step >= 0 && step < steps)),
                "one of its steps for each point, or for none");
        double places = points + (double) message.getRowsCount() * message.getColumnsCount();
        double values = places * selection.layers.length * selection.planes();
        require(values >= 1 && values <= MAX_VALUES, "from 1 to " + MAX_VALUES + " values");
        return selection;
    }

    static int[] layersOf(List<Integer> layers, Schema schema) {
        require(risesBelow(layers, schema.layerCount()), "layers of the dataset that rise");
        return Ints.toArray(layers);
    }

    private static <T extends Comparable<T>> boolean rises(List<T> numbers) {
        return Comparators.isInStrictOrder(numbers, Comparator.naturalOrder());
    }

    private static boolean risesBelow(List<Integer> numbers, int end) {
        return numbers.isEmpty() || (rises(numbers) && numbers.getFirst() >= 0 && numbers.getLast() < end);
    }

    private static void require(boolean holds, String what) {
        if (!holds) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "A selection of cells must have %s.", what);
        }
    }

    int layerCount() {
        return layers.length;
    }

    int layer(int index) {
        return layers[index];
    }

    /** Whether each point is read at one step of its own. */
    boolean isTrack() {
        return pointSteps.length > 0;
    }

    /** How many times its places are repeated in each layer. */
    int planes() {
        return isTrack() ? 1 : steps.length;
    }

    int places() {
        return points.length + rows.length * columns.length;
    }

    int size() {
        return layers.length * planes() * places();
    }

    int gridColumns() {
        return grid.columns();
    }

    /** The index of a patch's step among the selected ones, or a negative number. */
    int indexOfStep(Patch patch, int step) {
        return isTimeless ? 0 : Arrays.binarySearch(steps, patch.unit(step).key());
    }

    /** Only of a track. */
    int stepOfPoint(int place) {
        return pointSteps[place];
    }

    /** Visits those of a row, from one column to before another, which must not pass the grid's last. */
    void forEachPlace(int row, int fromColumn, int toColumn, PlaceVisitor visitor) {
        if (points.length > 0) {
            long start = (long) row * grid.columns();
            for (int i = firstFrom(points, start + fromColumn);
                    i < points.length && points[i] < start + toColumn;
                    i++) {
                visitor.visit((int) (points[i] - start), i);
            }
        } else if (Arrays.binarySearch(rows, row) >= 0) {
            int start = firstFrom(rows, row) * columns.length;
            for (int i = firstFrom(columns, fromColumn); i < columns.length && columns[i] < toColumn; i++) {
                visitor.visit((int) columns[i], start + i);
            }
        }
    }

    /** Is false only for tiles that own none of its cells. It is for one thread. */
    Predicate<Tile> tileFilter() {
        Predicate<Tile> hasStep = tile -> isTimeless
                || firstFrom(steps, tile.period().start())
                        < firstFrom(steps, tile.period().end());
        if (points.length == 0 || !(grid instanceof RectilinearGrid axes)) {
            return hasStep;
        }
        Map<Integer, long[][]> byLevel = new HashMap<>();
        return hasStep.and(tile -> {
            long[][] trixels = byLevel.computeIfAbsent(tile.trixel().level(), level -> trixelsByPlane(axes, level));
            boolean isAtAll = isTimeless || !isTrack();
            int from = isAtAll ? 0 : firstFrom(steps, tile.period().start());
            int to = isAtAll ? 1 : firstFrom(steps, tile.period().end());
            return IntStream.range(from, to)
                    .anyMatch(step ->
                            Arrays.binarySearch(trixels[step], tile.trixel().id()) >= 0);
        });
    }

    /** The ids of the points' trixels, in order: for each step of a track, and otherwise once. */
    private long[][] trixelsByPlane(RectilinearGrid axes, int level) {
        int[] counts = new int[isTrack() ? steps.length : 1];
        IntStream.range(0, points.length).forEach(point -> counts[isTrack() ? pointSteps[point] : 0]++);
        long[][] ids = IntStream.of(counts).mapToObj(long[]::new).toArray(long[][]::new);
        HtmLocator locator = new HtmLocator(level);
        for (int point = 0; point < points.length; point++) {
            int step = isTrack() ? pointSteps[point] : 0;
            ids[step][--counts[step]] =
                    locator.idOf(axes.latitude((int) (points[point] / axes.columns())), axes.longitude((int)
                            (points[point] % axes.columns())));
        }
        Arrays.stream(ids).forEach(Arrays::sort);
        return ids;
    }

    /** The index of the first number that is not below a limit. Unlike {@link Arrays#binarySearch}, it allows repeats. */
    private static int firstFrom(long[] sorted, long limit) {
        int low = 0;
        for (int high = sorted.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (sorted[middle] < limit) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
