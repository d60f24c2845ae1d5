package org.trixel.mesh;

/**
 * A distance on the ground as an angle at the Earth's centre, in the three forms that {@link TrixelCover}'s tests
 * compare with. It is rounded up by one or two microdegrees (at most 23 cm), so that a cover errs only on the side of
 * too many trixels. That is far more than any rounding error in those tests, and than the half millimetre by which
 * distances are rounded.
 *
 * @param sine of the angle, or 2 from a quarter turn on, when no side of a great circle is out of reach
 * @param chordSquared the square of the straight line that spans the angle, on the unit sphere
 */
record AngularReach(int microdegrees, double sine, double chordSquared) {
    private static final double MICRODEGREES_PER_MILLIMETRE =
            1 / (Distance.EARTH_RADIUS_MILLIMETRES * Microdegrees.RADIANS);

    static AngularReach of(long millimetres) {
        int angle = (int) (Math.min(millimetres, Distance.MAX_MILLIMETRES) * MICRODEGREES_PER_MILLIMETRE + 2);
        if (angle >= Microdegrees.HALF_TURN) {
            return new AngularReach(angle, 2, 5);
        }
        double chord = 2 * Trigonometry.quickSin((angle + 1) / 2);
        double sine = angle < Microdegrees.QUARTER_TURN ? Trigonometry.quickSin(angle) : 2;
        // The last terms matter only near a quarter or half turn, where sines and chords hardly grow.
        return new AngularReach(angle, sine + 1e-14, chord * chord * (1 + 1e-14));
    }
}
