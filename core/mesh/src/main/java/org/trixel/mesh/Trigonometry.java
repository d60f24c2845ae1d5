package org.trixel.mesh;

import static org.trixel.mesh.Microdegrees.FULL_TURN;
import static org.trixel.mesh.Microdegrees.QUARTER_TURN;
import static org.trixel.mesh.Microdegrees.RADIANS;

/** Sines and cosines of microdegrees, the same on every machine. */
public final class Trigonometry {
    private static final int STEP_BITS = 19;
    private static final int HALF_STEP = 1 << STEP_BITS - 1;
    private static final int ZERO = (FULL_TURN >> STEP_BITS) + 1;
    private static final double[] SINES = new double[2 * ZERO + 1];
    private static final double[] COSINES = new double[2 * ZERO + 1];

    static {
        for (int step = -ZERO; step <= ZERO; step++) {
            SINES[ZERO + step] = sin(step << STEP_BITS);
            COSINES[ZERO + step] = cos(step << STEP_BITS);
        }
    }

    private Trigonometry() {}

    /**
     * The sine that defines ids and distances. The angle is reduced before it is rounded to radians, so multiples of 90
     * degrees give exactly 0 or 1, and mirrored angles give equal magnitudes.
     */
    static double sin(double microdegrees) {
        double quarters = Math.rint(microdegrees / QUARTER_TURN);
        double rest = microdegrees - quarters * QUARTER_TURN;
        int quadrant = (int) quarters & 3;
        double value;
        if (Math.abs(rest) == QUARTER_TURN / 2) {
            value = Math.copySign(Math.sqrt(0.5), quadrant % 2 == 0 ? rest : 1);
        } else {
            value = quadrant % 2 == 0 ? StrictMath.sin(rest * RADIANS) : StrictMath.cos(rest * RADIANS);
        }
        return quadrant < 2 ? value : -value;
    }

    static double cos(double microdegrees) {
        return sin(microdegrees + QUARTER_TURN);
    }

    /** Within 5e-16 of {@link #sin} for up to a turn either way: a table, and a series for the last quarter degree. */
    static double quickSin(int microdegrees) {
        int step = microdegrees + HALF_STEP >> STEP_BITS;
        return turn(SINES[ZERO + step], COSINES[ZERO + step], microdegrees - (step << STEP_BITS));
    }

    /** Within 5e-16 of the cosine, for up to a turn either way. */
    public static double quickCos(int microdegrees) {
        int step = microdegrees + HALF_STEP >> STEP_BITS;
        return turn(COSINES[ZERO + step], -SINES[ZERO + step], microdegrees - (step << STEP_BITS));
    }

    private static double turn(double value, double slope, int microdegrees) {
        double x = microdegrees * RADIANS;
        double square = x * x;
        double sine = x + x * square * (square * (1.0 / 120) - 1.0 / 6);
        double cosineLessOne = square * (square * (1.0 / 24) - 0.5);
        return value + (value * cosineLessOne + slope * sine);
    }
}
