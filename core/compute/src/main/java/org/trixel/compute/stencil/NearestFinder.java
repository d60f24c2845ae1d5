package org.trixel.compute.stencil;

import java.util.ArrayList;
import java.util.List;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.compute.stencil.GridDistances.Angle;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.GridPatch;

/**
 * The {@link StencilFinder} of {@code nearest}. In every row of the partner the nearest cell is in the column that is closest in
 * longitude, so only that column is searched. Exact distances, and the rules for ties, are needed only if another cell is
 * within millimetres of being as near.
 */
final class NearestFinder implements StencilFinder {
    private static final int NONE = -1;

    private final RectilinearGrid driver;
    private final GridDistances partner;
    private final long millimetres;
    private final double surelyInside;
    private final double surelyOutside;
    /** The column of the lowest longitude, which wins the tie if either cell is on a pole. */
    private final int lowestColumn;

    /** The partner that was last found. */
    private int foundRow;

    private int foundColumn;

    /**
     * A driving column, and the partner's that is closest to it.
     *
     * @param haversine of the difference between their longitudes
     * @param runnerUp that of the next closest column
     */
    private record Closest(Angle longitude, int column, double haversine, double runnerUp) {}

    /** The range of some columns' {@link Closest#haversine}s, and the least by which any runner-up trails. */
    private static final class Spread {
        double least = Double.POSITIVE_INFINITY;
        double greatest;
        double lead = Double.POSITIVE_INFINITY;

        void add(Closest closest) {
            least = Math.min(least, closest.haversine);
            greatest = Math.max(greatest, closest.haversine);
            lead = Math.min(lead, closest.runnerUp - closest.haversine);
        }
    }

    NearestFinder(RectilinearGrid driver, RectilinearGrid partner, long millimetres) {
        this.driver = driver;
        this.partner = new GridDistances(partner);
        this.millimetres = millimetres;
        surelyInside = GridDistances.surelyBelow(GridDistances.haversineOf(millimetres));
        surelyOutside = GridDistances.surelyAbove(GridDistances.haversineOf(millimetres));
        lowestColumn = this.partner.columnsFrom(new Angle[] {Angle.of(-Microdegrees.HALF_TURN)}, 0)[0];
    }

    @Override
    public List<StencilLine> linesOf(PatchFootprint cells) {
        Angle[] longitudes = GridDistances.longitudesOf(driver, cells);
        int[] nextEast = partner.columnsFrom(longitudes, 0);
        Closest[] closest = new Closest[longitudes.length];
        StencilLine usual = StencilLine.empty(0, 0, nextEast[0]);
        Spread spread = new Spread();
        for (int column = 0; column < closest.length; column++) {
            closest[column] = closestTo(longitudes[column], nextEast[column]);
            usual.set(column, closest[column].column, closest[column].column + 1);
            spread.add(closest[column]);
        }
        List<StencilLine> lines = new ArrayList<>();
        for (int row = 0; row < GridPatch.ROWS; row++) {
            if (cells.rows()[row] == 0) {
                continue;
            }

            Angle latitude = Angle.of(driver.latitude(cells.firstRow() + row));
            int nextNorth = partner.rowFrom(latitude.microdegrees());
            if (servesAllColumns(latitude, nextNorth, spread)) {
                lines.add(new StencilLine(row, foundRow, usual.from(), usual.to()));
                continue;
            }
            YieldPoint.offer();
            for (long left = cells.rows()[row]; left != 0; left &= left - 1) {
                int column = Long.numberOfTrailingZeros(left);
                find(latitude, nextNorth, closest[column]);
                if (foundRow != NONE) {
                    lineOf(row, lines).set(column, foundColumn, foundColumn + 1);
                }
            }
        }
        return lines;
    }

    /**
     * Whether the row that is closest in latitude clearly has the partners of a whole driving row, each in its closest column. Estimates are linear in
     * the longitudes' haversine, so a row that leads at both ends of their range leads between them too.
     */
    private boolean servesAllColumns(Angle latitude, int nextNorth, Spread spread) {
        boolean isNorth = nextNorth == 0
                || partner.mayBeWithin(latitude, nextNorth, partner.haversine(latitude, nextNorth - 1, 0));
        foundRow = isNorth ? nextNorth : nextNorth - 1;
        double least = partner.haversine(latitude, foundRow, spread.least);
        double greatest = partner.haversine(latitude, foundRow, spread.greatest);
        double doubt = GridDistances.surelyAbove(greatest) - greatest;
        boolean isClear =
                greatest < surelyInside && latitude.weightWith(partner.latitude(foundRow)) * spread.lead > doubt;
        for (int direction = 1; direction >= -1; direction -= 2) {
            for (int row = foundRow + direction;
                    isClear && partner.mayBeWithin(latitude, row, greatest + doubt);
                    row += direction) {
                isClear = partner.haversine(latitude, row, spread.least) > least + doubt
                        && partner.haversine(latitude, row, spread.greatest) > greatest + doubt;
            }
        }
        return isClear;
    }

    private StencilLine lineOf(int row, List<StencilLine> lines) {
        for (int i = lines.size() - 1; i >= 0 && lines.get(i).row() == row; i--) {
            if (lines.get(i).partnerRow() == foundRow) {
                return lines.get(i);
            }
        }
        lines.add(StencilLine.empty(row, foundRow, foundColumn));
        return lines.getLast();
    }

    private Closest closestTo(Angle longitude, int nextEast) {
        int column = across(longitude, nextEast) < across(longitude, nextEast - 1) ? nextEast : nextEast - 1;
        double runnerUp = Math.min(across(longitude, column - 1), across(longitude, column + 1));
        return new Closest(longitude, column, across(longitude, column), runnerUp);
    }

    private double across(Angle longitude, int column) {
        return longitude.haversineTo(partner.longitude(column));
    }

    private void find(Angle latitude, int nextNorth, Closest closest) {
        double least = Double.POSITIVE_INFINITY;
        double second = least;
        double limit = surelyOutside;
        foundColumn = closest.column;
        for (int direction = 1; direction >= -1; direction -= 2) {
            for (int row = direction > 0 ? nextNorth : nextNorth - 1;
                    partner.mayBeWithin(latitude, row, limit);
                    row += direction) {
                double estimate = partner.haversine(latitude, row, closest.haversine);
                if (estimate < least) {
                    second = least;
                    least = estimate;
                    foundRow = row;
                    limit = Math.min(limit, GridDistances.surelyAbove(least));
                } else if (estimate < second) {
                    second = estimate;
                }
            }
        }
        if (least > surelyOutside) {
            foundRow = NONE;
        } else if (least >= surelyInside
                || second <= limit
                || partner.haversine(latitude, foundRow, closest.runnerUp) <= limit) {
            settle(latitude, nextNorth, closest, limit);
        }
    }

    /** Compares all cells whose estimates are within a limit, northward. Ties go to the lower latitude, and then longitude. */
    private void settle(Angle latitude, int nextNorth, Closest closest, double limit) {
        long least = millimetres + 1;
        foundRow = NONE;
        for (int row = partner.rowBeyond(latitude, nextNorth - 1, -1, limit) + 1;
                row < nextNorth || partner.mayBeWithin(latitude, row, limit);
                row++) {
            boolean allTie = isPole(latitude) || isPole(partner.latitude(row));
            int first = allTie ? lowestColumn : closest.column;
            int left = allTie ? 1 : partner.columns();
            for (int direction = 1; direction >= -1; direction -= 2) {
                for (int column = direction > 0 ? first : first - 1;
                        left > 0 && partner.haversine(latitude, row, across(closest.longitude, column)) <= limit;
                        column += direction, left--) {
                    long distance = partner.millimetres(latitude, closest.longitude, row, column);
                    if (distance < least || (distance == least && row == foundRow && isWestOfFound(column))) {
                        least = distance;
                        foundRow = row;
                        foundColumn = column;
                    }
                }
            }
        }
    }

    private boolean isWestOfFound(int column) {
        return partner.longitude(column).microdegrees()
                < partner.longitude(foundColumn).microdegrees();
    }

    private static boolean isPole(Angle latitude) {
        return Math.abs(latitude.microdegrees()) == Microdegrees.QUARTER_TURN;
    }
}
