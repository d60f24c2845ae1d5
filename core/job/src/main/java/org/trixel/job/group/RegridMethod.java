package org.trixel.job.group;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.trixel.job.expression.UnaryOperator;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.RectilinearGrid;

/**
 * How the rows of a driving grid share in a target row, and its columns in a target column. A cell's weight is its
 * row's share times its column's.
 */
enum RegridMethod {
    NEAREST,
    BILINEAR,
    /** For snapshots before format 8: a lone column round the globe is both its own neighbours, and counts twice. */
    EARLIER_BILINEAR,
    CONSERVATIVE;

    private static final long TURN_IN_HALVES = 2L * Microdegrees.FULL_TURN;

    /** A row or a column of the driving grid, and its share, which is above 0. */
    record Share(int line, double share) {}

    /** A target row or column: its centre in microdegrees, and its edges in half microdegrees. */
    record Target(int centre, int lowerEdge, int upperEdge) {
        static Target at(int centre) {
            return new Target(centre, 2 * centre, 2 * centre);
        }
    }

    /** Northward. */
    List<Share> rowsOf(RectilinearGrid grid, Target target) {
        GridExtents extents = GridExtents.of(grid);
        return switch (this) {
            case NEAREST -> alone(extents.rowOf(target.centre));
            case BILINEAR, EARLIER_BILINEAR ->
                between(
                        grid::latitude,
                        grid.rows(),
                        grid.rows(),
                        target.centre,
                        row -> extents.northEdge(row) == extents.southEdge(row + 1));
            case CONSERVATIVE -> {
                List<Share> shares = new ArrayList<>();
                forEachOverlap(
                        extents::southEdge,
                        extents::northEdge,
                        grid.rows(),
                        target.lowerEdge,
                        target.upperEdge,
                        (row, south, north) -> shares.add(new Share(row, sine(north) - sine(south))));
                shares.removeIf(each -> each.share <= 0);
                yield shares;
            }
        };
    }

    List<Share> columnsOf(RectilinearGrid grid, Target target) {
        GridExtents extents = GridExtents.of(grid);
        int first = grid.longitude(0);
        return switch (this) {
            case NEAREST -> alone(extents.columnOf(target.centre));
            case BILINEAR, EARLIER_BILINEAR ->
                this == BILINEAR && grid.columns() == 1 && extents.wraps()
                        ? alone(0)
                        : between(
                                column -> column == grid.columns()
                                        ? Microdegrees.FULL_TURN
                                        : Microdegrees.eastward(first, grid.longitude(column)),
                                grid.columns() + (extents.wraps() ? 1 : 0),
                                grid.columns(),
                                Microdegrees.eastward(first, target.centre),
                                column -> column + 1 == grid.columns()
                                        || extents.eastEdge(column) == extents.westEdge(column + 1));
            case CONSERVATIVE -> {
                // Two wide extents may overlap at both of their ends.
                Map<Integer, Long> widths = new TreeMap<>();
                long west = extents.westEdge(0)
                        + Math.floorMod((long) target.lowerEdge - extents.westEdge(0), TURN_IN_HALVES);
                for (long from : new long[] {west, west - TURN_IN_HALVES}) {
                    forEachOverlap(
                            extents::westEdge,
                            extents::eastEdge,
                            grid.columns(),
                            from,
                            from + target.upperEdge - target.lowerEdge,
                            (column, start, end) -> widths.merge(column, end - start, Long::sum));
                }
                yield widths.entrySet().stream()
                        .map(width -> new Share(width.getKey(), degrees(width.getValue())))
                        .toList();
            }
        };
    }

    private static List<Share> alone(int line) {
        return line < 0 ? List.of() : List.of(new Share(line, 1));
    }

    /**
     * @param count of the rising centres, among which the first may come again after the last line's
     * @param touchesNext lines are neighbours only where their extents touch
     */
    private static List<Share> between(
            IntUnaryOperator centres, int count, int lines, int position, IntPredicate touchesNext) {
        int lower = lastAtMost(centres, count, position);
        if (lower >= 0 && centres.applyAsInt(lower) == position) {
            return alone(lower);
        }
        if (lower < 0 || lower == count - 1 || !touchesNext.test(lower)) {
            return List.of();
        }
        double a = centres.applyAsInt(lower);
        double b = centres.applyAsInt(lower + 1);
        return List.of(
                new Share(lower, (b - position) / (b - a)), new Share((lower + 1) % lines, (position - a) / (b - a)));
    }

    private interface Overlap {
        void accept(int line, long start, long end);
    }

    private static void forEachOverlap(
            IntUnaryOperator starts, IntUnaryOperator ends, int lines, long start, long end, Overlap overlap) {
        for (int line = lastAtMost(ends, lines, start) + 1; line < lines && starts.applyAsInt(line) < end; line++) {
            overlap.accept(line, Math.max(start, starts.applyAsInt(line)), Math.min(end, ends.applyAsInt(line)));
        }
    }

    /** The index of the last of some rising values that is at most a limit, or -1. */
    private static int lastAtMost(IntUnaryOperator values, int count, long limit) {
        int low = -1;
        for (int high = count; high - low > 1; ) {
            int middle = (low + high) / 2;
            if (values.applyAsInt(middle) <= limit) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private static double sine(long halfMicrodegrees) {
        return UnaryOperator.SIN.apply(UnaryOperator.RADIANS.apply(degrees(halfMicrodegrees)));
    }

    private static double degrees(long halfMicrodegrees) {
        return (double) halfMicrodegrees / 2 / 1e6;
    }
}
