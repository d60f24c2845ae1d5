package org.trixel.cli.mosaic;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.IntStream;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.dataset.AxisBounds;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/** The grid of a mosaic, and the place of each file's rectangle in it. Centres must agree exactly: none is ever moved. */
final class MosaicGrid {
    /** By this share of a step, the rounding of coordinates may change the distance between two centres. */
    private static final double STEP_TOLERANCE = 0.1;

    /** More than a dataset may have. */
    private static final int MAX_AXIS = 1 << 21;

    /** Its columns may go on from the grid's last to its first. */
    record Rectangle(int firstRow, int rows, int firstColumn, int columns) {
        boolean hasRow(int row) {
            return row >= firstRow && row < firstRow + rows;
        }
    }

    private final RectilinearGrid grid;
    private final int[] latitudes;
    private final int[] eastings;

    MosaicGrid(RectilinearGrid grid) {
        this.grid = grid;
        latitudes = IntStream.range(0, grid.rows()).map(grid::latitude).toArray();
        eastings = IntStream.range(0, grid.columns())
                .map(column -> eastingOf(grid.longitude(column)))
                .toArray();
    }

    /** Empty unless each of its cells is one of the mosaic's, with none left out in between. */
    Optional<Rectangle> placeOf(RectilinearGrid part) {
        int top = Arrays.binarySearch(latitudes, part.latitude(0));
        int left = Arrays.binarySearch(eastings, eastingOf(part.longitude(0)));
        boolean fits = top >= 0
                && left >= 0
                && top + part.rows() <= grid.rows()
                && IntStream.range(0, part.rows()).allMatch(row -> part.latitude(row) == latitudes[top + row])
                && IntStream.range(0, part.columns())
                        .allMatch(column -> part.longitude(column) == grid.longitude((left + column) % grid.columns()));
        return fits ? Optional.of(new Rectangle(top, part.rows(), left, part.columns())) : Optional.empty();
    }

    /** A file's centres, with the bounds that the whole grid has in their place. */
    RectilinearGrid withBoundsAt(Rectangle place, RectilinearGrid part) {
        return part.with(
                slice(grid.rowBounds(), place.firstRow(), place.rows()),
                slice(grid.columnBounds(), place.firstColumn(), place.columns()));
    }

    private static AxisBounds slice(AxisBounds bounds, int first, int count) {
        int[] offsets = bounds.offsets();
        return bounds.isGiven()
                ? new AxisBounds(IntStream.range(2 * first, 2 * (first + count))
                        .map(index -> offsets[index % offsets.length])
                        .toArray())
                : bounds;
    }

    private int eastingOf(int longitude) {
        return Microdegrees.eastward(grid.longitude(0), longitude);
    }

    /** Gathers the files' grids, one at a time. */
    static final class Union {
        private final BitSet latitudes = new BitSet();
        private final BitSet longitudes = new BitSet();
        private double rowStep;
        private double columnStep;

        void add(RectilinearGrid part) {
            IntStream.range(0, part.rows())
                    .forEach(row -> latitudes.set(part.latitude(row) + Microdegrees.QUARTER_TURN));
            IntStream.range(0, part.columns())
                    .forEach(column -> longitudes.set(part.longitude(column) + 2 * Microdegrees.QUARTER_TURN));
            rowStep = (part.latitude(part.rows() - 1) - part.latitude(0)) / (part.rows() - 1.0);
            columnStep = Microdegrees.eastward(part.longitude(0), part.longitude(part.columns() - 1))
                    / (part.columns() - 1.0);
        }

        RectilinearGrid toGrid() {
            int[] around = longitudes.stream()
                    .map(bit -> bit - 2 * Microdegrees.QUARTER_TURN)
                    .toArray();
            int seam = IntStream.range(0, around.length)
                    .boxed()
                    .max(Comparator.comparingInt((Integer column) -> Microdegrees.eastward(
                                    around[Math.floorMod(column - 1, around.length)], around[column]))
                            .thenComparingInt(column -> -column))
                    .orElseThrow();
            IntStream eastings = Arrays.stream(around)
                    .map(longitude -> Microdegrees.eastward(around[seam], longitude))
                    .sorted();
            return new RectilinearGrid(
                    withoutGaps(latitudes.stream().toArray(), rowStep, "latitudes")
                            .map(bit -> bit - Microdegrees.QUARTER_TURN)
                            .toArray(),
                    withoutGaps(eastings.toArray(), columnStep, "longitudes")
                            .map(easting -> Microdegrees.wrap((long) around[seam] + easting))
                            .toArray());
        }

        /** A cell reaches half way to its neighbour, so one beside rows or columns that no file has would cover half of those. */
        private static IntStream withoutGaps(int[] centres, double step, String axis) {
            IntStream.Builder all = IntStream.builder().add(centres[0]);
            long count = 1;
            for (int next = 1; next < centres.length; next++) {
                int gap = centres[next] - centres[next - 1];
                long steps = Math.round(gap / step);
                count += steps;
                if (Math.abs(gap / step - steps) >= STEP_TOLERANCE * steps) {
                    throw new TrixelException(
                            ErrorCode.BAD_FILE,
                            "The files' %s do not make one evenly spaced axis. Leave out those of another grid, or resample them.",
                            axis);
                }
                if (count > MAX_AXIS) {
                    throw new TrixelException(
                            ErrorCode.LIMIT_EXCEEDED,
                            "The mosaic would have over %,d %s. Make several datasets of it.",
                            MAX_AXIS,
                            axis);
                }
                for (long added = 1; added <= steps; added++) {
                    all.add(centres[next - 1] + (int) Math.round((double) gap * added / steps));
                }
            }
            return all.build();
        }
    }
}
