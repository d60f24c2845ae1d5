package org.trixel.mesh;

import static org.trixel.mesh.Microdegrees.FULL_TURN;
import static org.trixel.mesh.Microdegrees.QUARTER_TURN;
import static org.trixel.mesh.Trigonometry.quickCos;
import static org.trixel.mesh.Trigonometry.quickSin;

/**
 * A buffer in the GIS sense: all positions within some distance of a latitude-longitude {@link Box}. The sines and
 * cosines of its sides are computed once, so that {@link TrixelCover} can test many trixels against it. Immutable.
 */
final class BufferedBox {
    private final Box outline;
    private final AngularReach reach;
    private final int width;
    private final Direction south;
    private final Direction north;
    private final Direction west;
    private final Direction east;

    private record Direction(double cos, double sin) {
        Direction(int microdegrees) {
            this(quickCos(microdegrees), quickSin(microdegrees));
        }

        double along(double x, double y) {
            return cos * x + sin * y;
        }

        /** Positive if (x, y) lies less than half a turn counter-clockwise from here. */
        double across(double x, double y) {
            return cos * y - sin * x;
        }
    }

    private BufferedBox(Box box, Box outline, long millimetres) {
        this.outline = outline;
        reach = AngularReach.of(millimetres);
        width = box.width();
        south = new Direction(Math.max(box.south(), -QUARTER_TURN));
        north = new Direction(Math.min(box.north(), QUARTER_TURN));
        west = new Direction(box.west());
        east = new Direction(box.east());
    }

    /** The box's own positions. */
    static BufferedBox inside(Box box) {
        return new BufferedBox(box, box, 0);
    }

    /** More than {@link #inside} even at 0: near a pole, positions of different longitudes are 0 mm apart. */
    static BufferedBox within(Box box, long millimetres) {
        return new BufferedBox(box, widen(box, millimetres), millimetres);
    }

    static Box widen(Box box, long millimetres) {
        AngularReach reach = AngularReach.of(millimetres);
        int south = Math.max(box.south() - reach.microdegrees(), -QUARTER_TURN);
        int north = Math.min(box.north() + reach.microdegrees(), QUARTER_TURN);
        double sine = reach.sine() / quickCos(Math.max(Math.abs(box.south()), Math.abs(box.north())));
        if (south == -QUARTER_TURN || north == QUARTER_TURN || sine > 0.9999) {
            return Box.eastwardFrom(south, north, 0, FULL_TURN);
        }
        // The tangent bounds the arcsine, and is much cheaper; it is as good while the angle is small.
        double radians = sine < 0.1 ? sine / Math.sqrt(1 - sine * sine) : StrictMath.asin(sine);
        int margin = (int) (radians / Microdegrees.RADIANS) + 1;
        return Box.eastwardFrom(south, north, box.west() - margin, box.width() + 2L * margin);
    }

    boolean mayMeet(TrixelShape shape) {
        return shape.mayOverlap(outline) && shape.allEdges(normal -> greatestDot(normal) >= -reach.sine());
    }

    /** Of a vector with any point of the box: first over its longitudes, and then over its latitudes. */
    private double greatestDot(Vector3 vector) {
        double x = vector.x();
        double y = vector.y();
        double z = vector.z();
        boolean isPastWest = west.across(x, y) >= 0;
        boolean isBeforeEast = east.across(x, y) <= 0;
        boolean isAmongLongitudes = width < Microdegrees.HALF_TURN
                ? isPastWest && isBeforeEast
                : isPastWest || isBeforeEast || width == FULL_TURN;
        double outward = isAmongLongitudes ? Math.sqrt(x * x + y * y) : Math.max(west.along(x, y), east.along(x, y));
        boolean isAmongLatitudes = outward > 0 && south.across(outward, z) >= 0 && north.across(outward, z) <= 0;
        return isAmongLatitudes
                ? Math.sqrt(outward * outward + z * z)
                : Math.max(south.along(outward, z), north.along(outward, z));
    }
}
