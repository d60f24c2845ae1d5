package org.trixel.mesh;

/** Angles as whole millionths of a degree, which is how every position is held. */
public final class Microdegrees {
    public static final int PER_DEGREE = 1_000_000;
    public static final int QUARTER_TURN = 90 * PER_DEGREE;
    public static final int HALF_TURN = 180 * PER_DEGREE;
    public static final int FULL_TURN = 360 * PER_DEGREE;

    public static final double RADIANS = Math.PI / HALF_TURN;

    private Microdegrees() {}

    /** Rounds half to even. The angle must be finite; use {@link #longitude} if it may pass 2,000 degrees. */
    public static int round(double degrees) {
        return (int) Math.rint(degrees * PER_DEGREE);
    }

    /** Rounds any finite longitude, and then wraps it. */
    public static int longitude(double degrees) {
        double rounded = Math.rint(degrees * PER_DEGREE);
        return wrap((long) (Math.abs(rounded) < 0x1p62 ? rounded : rounded % FULL_TURN));
    }

    /** Into [-180, 180) degrees. */
    public static int wrap(long longitude) {
        return Math.floorMod(longitude + HALF_TURN, FULL_TURN) - HALF_TURN;
    }

    /** How far east of {@code from} a longitude lies, in [0, 360) degrees. */
    public static int eastward(int from, int to) {
        return Math.floorMod(to - from, FULL_TURN);
    }

    public static double toDegrees(int microdegrees) {
        return microdegrees / 1e6;
    }
}
