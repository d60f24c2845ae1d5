package org.trixel.mesh;

import java.math.BigDecimal;
import java.util.List;

/**
 * The geometry of one trixel: its corners as unit vectors, counter-clockwise, and the rule that gives each position in
 * it to exactly one of its four children. The side of an edge is decided by a filtered predicate: in doubles where that
 * is clear, and in exact arithmetic otherwise.
 */
record Triangle(long id, Vector3 a, Vector3 b, Vector3 c) {
    /**
     * A side that is clear by this many radians needs no exact arithmetic. The error is under 1e-14: 2e-15 from {@link
     * Vector3#near}, 1e-15 from the determinant, and 2e-16 for each level by which midpoints stray from an edge.
     */
    private static final double CLEAR = 1e-13;

    private static final Vector3 NORTH = new Vector3(0, 0, 1);
    private static final Vector3 SOUTH = new Vector3(0, 0, -1);
    private static final Vector3 AT_0 = new Vector3(1, 0, 0);
    private static final Vector3 AT_90 = new Vector3(0, 1, 0);
    private static final Vector3 AT_180 = new Vector3(-1, 0, 0);
    private static final Vector3 AT_270 = new Vector3(0, -1, 0);

    static final List<Triangle> ROOTS = List.of(
            new Triangle(8, AT_0, SOUTH, AT_90),
            new Triangle(9, AT_90, SOUTH, AT_180),
            new Triangle(10, AT_180, SOUTH, AT_270),
            new Triangle(11, AT_270, SOUTH, AT_0),
            new Triangle(12, AT_0, NORTH, AT_270),
            new Triangle(13, AT_270, NORTH, AT_180),
            new Triangle(14, AT_180, NORTH, AT_90),
            new Triangle(15, AT_90, NORTH, AT_0));

    /** The equator goes north, a meridian goes east, and a pole goes with longitude 0. */
    static Triangle rootHolding(int latitude, int longitude) {
        boolean isPole = Math.abs(latitude) == Microdegrees.QUARTER_TURN;
        int quadrant = isPole ? 0 : Math.floorDiv(longitude, Microdegrees.QUARTER_TURN) & 3;
        return ROOTS.get(latitude < 0 ? quadrant : 7 - quadrant);
    }

    Triangle child(int digit) {
        Vector3 bc = b.midpoint(c);
        Vector3 ac = a.midpoint(c);
        Vector3 ab = a.midpoint(b);
        return switch (digit) {
            case 0 -> new Triangle(4 * id, a, ab, ac);
            case 1 -> new Triangle(4 * id + 1, b, bc, ab);
            case 2 -> new Triangle(4 * id + 2, c, ac, bc);
            default -> new Triangle(4 * id + 3, bc, ac, ab);
        };
    }

    /**
     * Tests the three inner edges only, so that no position can be lost. {@code near} is {@link Vector3#near} of it.
     */
    Triangle childHolding(int latitude, int longitude, Vector3 near) {
        Vector3 bc = b.midpoint(c);
        Vector3 ac = a.midpoint(c);
        Vector3 ab = a.midpoint(b);
        if (isOnOrLeftOf(ab, ac, latitude, longitude, near)) {
            return new Triangle(4 * id, a, ab, ac);
        }
        if (isOnOrLeftOf(bc, ab, latitude, longitude, near)) {
            return new Triangle(4 * id + 1, b, bc, ab);
        }
        if (isOnOrLeftOf(ac, bc, latitude, longitude, near)) {
            return new Triangle(4 * id + 2, c, ac, bc);
        }
        return new Triangle(4 * id + 3, bc, ac, ab);
    }

    /** If so, a descent from the roots passes through this triangle. */
    boolean clearlyHolds(Vector3 point) {
        return clearSide(a, b, point) > 0 && clearSide(b, c, point) > 0 && clearSide(c, a, point) > 0;
    }

    private static boolean isOnOrLeftOf(Vector3 from, Vector3 to, int latitude, int longitude, Vector3 near) {
        int side = clearSide(from, to, near);
        return (side != 0 ? side : exactSide(from, to, Vector3.of(latitude, longitude))) >= 0;
    }

    /** 1 for left, -1 for right, 0 when in doubt. Subtracting first makes the error shrink with the edge. */
    private static int clearSide(Vector3 from, Vector3 to, Vector3 point) {
        // This is point . (from x edge).
        // Until the JIT has optimised it, making those vectors would be most of the work.
        double x = to.x() - from.x();
        double y = to.y() - from.y();
        double z = to.z() - from.z();
        double determinant = point.x() * (from.y() * z - from.z() * y)
                + point.y() * (from.z() * x - from.x() * z)
                + point.z() * (from.x() * y - from.y() * x);
        double doubt = CLEAR * (Math.abs(x) + Math.abs(y) + Math.abs(z));
        return determinant > doubt ? 1 : determinant < -doubt ? -1 : 0;
    }

    static int exactSide(Vector3 from, Vector3 to, Vector3 point) {
        return term(point.x(), from.y(), to.z(), from.z(), to.y())
                .add(term(point.y(), from.z(), to.x(), from.x(), to.z()))
                .add(term(point.z(), from.x(), to.y(), from.y(), to.x()))
                .signum();
    }

    private static BigDecimal term(double factor, double p, double q, double r, double s) {
        return product(p, q).subtract(product(r, s)).multiply(new BigDecimal(factor));
    }

    private static BigDecimal product(double left, double right) {
        return new BigDecimal(left).multiply(new BigDecimal(right));
    }
}
