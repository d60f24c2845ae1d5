package org.trixel.mesh;

import static org.trixel.mesh.Trigonometry.cos;
import static org.trixel.mesh.Trigonometry.sin;

/** Great-circle distances in whole millimetres, the same on every machine. */
public final class Distance {
    public static final double EARTH_RADIUS_MILLIMETRES = 6_371_008_800.0;

    /** From any position to its antipode. */
    public static final long MAX_MILLIMETRES = (long) Math.rint(Math.PI * EARTH_RADIUS_MILLIMETRES);

    private Distance() {}

    /** The haversine distance, rounded half to even. Mirrored pairs of positions give exactly the same. */
    public static long millimetres(int latitude1, int longitude1, int latitude2, int longitude2) {
        double halfTurned = Math.abs(Microdegrees.wrap(longitude2 - longitude1)) / 2.0;
        double radii = cos(Math.abs(latitude1)) * cos(Math.abs(latitude2));
        double haversine = square(sin(Math.abs(latitude2 - latitude1) / 2.0)) + radii * square(sin(halfTurned));
        // Near the antipode 1 - haversine would lose centimetres, so there it is computed in its own right.
        double complement = haversine < 0.5
                ? 1 - haversine
                : square(sin(Math.abs(latitude2 + latitude1) / 2.0)) + radii * square(cos(halfTurned));
        double radians = 2 * StrictMath.atan2(Math.sqrt(haversine), Math.sqrt(complement));
        return (long) Math.rint(radians * EARTH_RADIUS_MILLIMETRES);
    }

    /** Rounds half to even. */
    public static long ofKilometres(double kilometres) {
        return (long) Math.rint(kilometres * 1e6);
    }

    /** The straight line, in Earth radii, between two positions that are so far apart on the surface. */
    public static double chord(double millimetres) {
        return 2 * StrictMath.sin(Math.clamp(millimetres / EARTH_RADIUS_MILLIMETRES, 0, Math.PI) / 2);
    }

    private static double square(double value) {
        return value * value;
    }
}
