package org.trixel.formats.read.projection;

import com.google.common.primitives.Doubles;
import java.util.Arrays;
import org.trixel.formats.read.projection.InverseProjection.Position;

/**
 * Places a grid by an {@link InverseProjection}. Many of those wrap or clamp a point that is off the Earth onto it, so
 * each position is projected again, and must land where it came from.
 */
final class JavaRows implements GridRows {
    /** In kilometres. A point that was wrapped or clamped lands far further off. */
    private static final double ROUND_TRIP_ERROR = 0.01;

    private static final Position NOWHERE = new Position(Double.NaN, Double.NaN);

    private final InverseProjection projection;
    private final double[] eastings;
    private final double[] northings;
    private final double west;
    private final double east;
    private final boolean isAllOnEarth;

    JavaRows(InverseProjection projection, double[] eastings, double[] northings) {
        this.projection = projection;
        this.eastings = eastings;
        this.northings = northings;
        double half = (Doubles.max(eastings) - Doubles.min(eastings)) / Math.max(1, eastings.length - 1) / 2;
        west = Doubles.min(eastings) - half;
        east = Doubles.max(eastings) + half;
        // What is off the Earth reaches to the edge of the plane, so a grid with a sound outline has none of it.
        isAllOnEarth = Arrays.stream(eastings)
                        .allMatch(x -> isOnEarth(x, northings[0]) && isOnEarth(x, northings[northings.length - 1]))
                && Arrays.stream(northings)
                        .allMatch(y -> isOnEarth(eastings[0], y) && isOnEarth(eastings[eastings.length - 1], y));
    }

    @Override
    public double[] positionsIn(int row) {
        double[] points = new double[2 * eastings.length];
        for (int column = 0; column < eastings.length; column++) {
            Position position = isAllOnEarth
                    ? projection.positionOf(eastings[column], northings[row])
                    : checkedPositionOf(eastings[column], northings[row]);
            points[2 * column] = position.latitude();
            points[2 * column + 1] = position.longitude();
        }
        return points;
    }

    private boolean isOnEarth(double x, double y) {
        return Double.isFinite(checkedPositionOf(x, y).latitude());
    }

    private Position checkedPositionOf(double x, double y) {
        try {
            Position position = projection.positionOf(x, y);
            return projection.pointOf(position).stream().allMatch(back -> agrees(back, x, y)) ? position : NOWHERE;
        } catch (RuntimeException _) {
            // That is how the libraries' iterations give up, far outside a projection's domain.
            return NOWHERE;
        }
    }

    /** A cylinder has no edge, so its map may run on past 180 degrees, to places that it has nowhere else. */
    private boolean agrees(InverseProjection.Point back, double x, double y) {
        return Math.abs(back.northing() - y) <= ROUND_TRIP_ERROR
                && (Math.abs(back.easting() - x) <= ROUND_TRIP_ERROR
                        || (projection.isCylindrical() && (back.easting() < west || back.easting() > east)));
    }
}
