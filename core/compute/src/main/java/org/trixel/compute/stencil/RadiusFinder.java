package org.trixel.compute.stencil;

import java.util.ArrayList;
import java.util.List;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.compute.stencil.GridDistances.Angle;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.piece.GridPatch;

/**
 * The {@link StencilFinder} of a {@code radius}. Along a row of the partner, distance grows with the difference in longitude,
 * so the partners there are one run. Its ends are found by moving those of the driving cell before.
 */
final class RadiusFinder implements StencilFinder {
    private final RectilinearGrid driver;
    private final GridDistances partner;
    private final long millimetres;
    private final double surelyInside;
    private final double surelyOutside;

    RadiusFinder(RectilinearGrid driver, RectilinearGrid partner, long millimetres) {
        this.driver = driver;
        this.partner = new GridDistances(partner);
        this.millimetres = millimetres;
        surelyInside = GridDistances.surelyBelow(GridDistances.haversineOf(millimetres));
        surelyOutside = GridDistances.surelyAbove(GridDistances.haversineOf(millimetres));
    }

    @Override
    public List<StencilLine> linesOf(PatchFootprint cells) {
        Angle[] longitudes = GridDistances.longitudesOf(driver, cells);
        int[] nextEast = partner.columnsFrom(longitudes, 0);
        int[] opposite = partner.columnsFrom(longitudes, Microdegrees.HALF_TURN);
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
                lines.add(StencilLine.empty(row, other, nextEast[Long.numberOfTrailingZeros(cells.rows()[row])]));
                findRuns(lines.getLast(), cells.rows()[row], latitude, longitudes, nextEast, opposite);
            }
        }
        return lines;
    }

    private void findRuns(
            StencilLine line, long columns, Angle latitude, Angle[] longitudes, int[] nextEast, int[] opposite) {
        int east = 0;
        int west = 0;
        for (; columns != 0; columns &= columns - 1) {
            int column = Long.numberOfTrailingZeros(columns);
            int next = nextEast[column];
            int eastern = opposite[column] - next;
            east = countInside(latitude, longitudes[column], line.partnerRow(), next, 1, eastern, east);
            west = countInside(
                    latitude, longitudes[column], line.partnerRow(), next - 1, -1, partner.columns() - eastern, west);
            line.set(column, next - west, next + east);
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
