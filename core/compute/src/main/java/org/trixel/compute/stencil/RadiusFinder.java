package org.trixel.compute.stencil;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.compute.stencil.GridDistances.Angle;
import org.trixel.compute.task.RecentValues;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.piece.GridPatch;

/**
 * The {@link StencilFinder} of a {@code radius}. Along a row of the partner, distance grows with the difference in longitude,
 * so the partners there are one run. Its ends are found by moving those of the driving cell before.
 */
final class RadiusFinder implements StencilFinder {
    /**
     * For each of a driving rectangle's columns, its longitude, and the partner's first columns east of that and of its antipode.
     *
     * @param models the first column whose runs are the same, but for their place
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
    private record Columns(Angle[] longitudes, int[] nextEast, int[] opposite, int[] models) {}

    private final RecentValues<Integer, Columns> known = new RecentValues<>(64, (_, _) -> 1);
    private final int[] easts = new int[GridPatch.COLUMNS];
    private final int[] wests = new int[GridPatch.COLUMNS];
    private final boolean isEvenRing;
    private final RectilinearGrid driver;
    private final GridDistances partner;
    private final long millimetres;
    private final double surelyInside;
    private final double surelyOutside;

    RadiusFinder(RectilinearGrid driver, RectilinearGrid partner, long millimetres) {
        this.driver = driver;
        this.partner = new GridDistances(partner);
        this.millimetres = millimetres;
        isEvenRing = this.partner.isEvenRing();
        surelyInside = GridDistances.surelyBelow(GridDistances.haversineOf(millimetres));
        surelyOutside = GridDistances.surelyAbove(GridDistances.haversineOf(millimetres));
    }

    @Override
    public List<StencilLine> linesOf(PatchFootprint cells) {
        Columns columns = known.get(cells.firstColumn(), _ -> columnsOf(cells));
        List<StencilLine> lines = new ArrayList<>();
        for (int row = 0; row < GridPatch.ROWS; row++) {
            if (cells.rows()[row] == 0) {
                continue;
            }
            Angle latitude = Angle.of(driver.latitude(cells.firstRow() + row));
            int nextNorth = partner.rowFrom(latitude.microdegrees());
            int end = partner.rowBeyond(latitude, nextNorth, 1, surelyOutside);
            for (int other = partner.rowBeyond(latitude, nextNorth - 1, -1, surelyOutside) + 1;
                    other < end && lines.size() <= StencilLine.MAX_LINES;
                    other++) {
                lines.add(
                        StencilLine.empty(row, other, columns.nextEast[Long.numberOfTrailingZeros(cells.rows()[row])]));
                findRuns(lines.getLast(), cells.rows()[row], latitude, columns);
            }
        }
        return lines;
    }

    private Columns columnsOf(PatchFootprint cells) {
        Angle[] longitudes = GridDistances.longitudesOf(driver, cells);
        int[] nextEast = partner.columnsFrom(longitudes, 0);
        int[] gaps = new int[longitudes.length];
        Arrays.setAll(
                gaps,
                column -> Microdegrees.eastward(
                        longitudes[column].microdegrees(),
                        partner.longitude(nextEast[column]).microdegrees()));
        int[] models = new int[gaps.length];
        Arrays.setAll(models, column -> isEvenRing ? Ints.indexOf(gaps, gaps[column]) : column);
        return new Columns(longitudes, nextEast, partner.columnsFrom(longitudes, Microdegrees.HALF_TURN), models);
    }

    private void findRuns(StencilLine line, long cells, Angle latitude, Columns columns) {
        int east = 0;
        int west = 0;
        for (long measured = 0; cells != 0; cells &= cells - 1) {
            int column = Long.numberOfTrailingZeros(cells);
            int next = columns.nextEast[column];
            int model = columns.models[column];
            if ((measured & 1L << model) == 0) {
                measured |= 1L << model;
                Angle longitude = columns.longitudes[column];
                int eastern = columns.opposite[column] - next;
                easts[model] = east = countInside(latitude, longitude, line.partnerRow(), next, 1, eastern, east);
                wests[model] = west = countInside(
                        latitude, longitude, line.partnerRow(), next - 1, -1, partner.columns() - eastern, west);
            }
            line.set(column, next - wests[model], next + easts[model]);
        }
    }

    /** How many of at most {@code max} cells, from a column on and ever farther away, lie within the radius. */
    private int countInside(Angle latitude, Angle longitude, int row, int first, int direction, int max, int guess) {
        int count = Math.min(guess, max);
        while (count > 0 && !isInside(latitude, longitude, row, first + direction * (count - 1))) {
            max = --count;
        }
        while (count < max && isInside(latitude, longitude, row, first + direction * count)) {
            count++;
        }
        return count;
    }

    private boolean isInside(Angle latitude, Angle longitude, int row, int column) {
        double estimate = partner.haversine(latitude, row, longitude.haversineTo(partner.longitude(column)));
        return estimate < surelyInside
                || (estimate <= surelyOutside && partner.millimetres(latitude, longitude, row, column) <= millimetres);
    }
}
