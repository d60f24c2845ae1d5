package org.trixel.compute.rows;

import java.util.Arrays;
import org.trixel.compute.rows.loops.LimbLoops;

/**
 * A {@link RowRing}'s values in fixed point, for exact sums: a plane of ints for each limb, and one that counts the missing
 * cells. Each limb leaves room for a sweep's terms. Sums wrap, so a difference of prefix sums needs no more.
 */
final class LimbPlanes {
    static final int MAX_LIMBS = 4;
    static final int MISSING = MAX_LIMBS;

    /** With more than two limbs, two of them together must fit a double. */
    private static final int MAX_PAIRED_BITS = 22;

    /** Keeps the magic numbers, and all sums, normal and finite. */
    private static final int MAX_EXPONENT = 900;

    /** The lowest limb first. */
    final int[][] planes = {{}, {}, {}, {}, {}};

    /** What one of each limb stands for. */
    final double[] units = new double[MAX_LIMBS];

    int limbs;
    private boolean countsMissing;

    /** Returns false if no limbs hold such values. */
    boolean tryToEnter(ValueSpan span, int terms, boolean mayHaveMissing, int size) {
        int room = Integer.numberOfLeadingZeros(terms) - 1;
        int bits = span.bits() <= 2 * room ? room : Math.min(room, MAX_PAIRED_BITS);
        limbs = span.bits() <= 0 ? 0 : 1 + Math.max(0, Math.ceilDiv(span.bits() - room, bits));
        if (limbs > MAX_LIMBS || (limbs > 0 && (span.top() > MAX_EXPONENT || span.quantum() < -MAX_EXPONENT))) {
            return false;
        }
        countsMissing = mayHaveMissing;
        for (int plane = 0; plane < planes.length; plane++) {
            planes[plane] = Scratch.withRoom(planes[plane], has(plane) ? size : 0);
        }
        Arrays.setAll(units, limb -> limb < limbs ? Math.scalb(1.0, span.quantum() + limb * bits) : 0);
        return true;
    }

    boolean has(int plane) {
        return plane == MISSING ? countsMissing : plane < limbs;
    }

    /** Takes a strip whose levels lie side by side, and spoils it. Some other levels become zero. */
    void paint(double[] strip, int live, int stale, int gaps, int staleGaps, int to, int stride) {
        LimbLoops loops = LimbLoops.best();
        if (countsMissing && (gaps | staleGaps) != 0) {
            loops.markMissing(strip, gaps, staleGaps & ~gaps, planes[MISSING], to, stride);
        }
        for (int limb = limbs - 1; limb >= 0 && (live | stale) != 0; limb--) {
            loops.split(strip, units[limb] * 0x1.8p52, limb > 0, live, stale & ~live, planes[limb], to, stride);
        }
    }

    /** Turns a row's values into their prefix sums, at some levels. */
    void addUp(int live, int gaps, int start, int width, int stride) {
        for (int plane = 0; plane < planes.length; plane++) {
            if (has(plane)) {
                LimbLoops.best().addUp(plane == MISSING ? gaps : live, planes[plane], start, width, stride);
            }
        }
    }
}
