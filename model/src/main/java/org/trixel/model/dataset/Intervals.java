package org.trixel.model.dataset;

import java.util.Arrays;

/** Finds the interval between rising edges that holds a value. Most axes are evenly spaced, which saves the search. */
final class Intervals {
    private final int[] edges;
    private final int last;
    private final long origin;

    /** Intervals for each unit, times 2^32. */
    private final long density;

    Intervals(int[] edges) {
        this.edges = edges;
        last = edges.length - 2;
        // The outer intervals say nothing of the spacing, since a pole or a seam may have changed them.
        origin = edges[1];
        density = last > 1 ? Math.ceilDiv(last - 1L << Integer.SIZE, (long) edges[last] - edges[1]) : 0;
    }

    /** -1 if there is none. An interval includes its first edge. */
    int holding(int value) {
        int guess = Math.min(Math.max((int) ((value - origin) * density >> Integer.SIZE) + 1, 0), last);
        return value >= edges[guess] && value < edges[guess + 1] ? guess : search(value);
    }

    private int search(int value) {
        if (value < edges[0] || value >= edges[last + 1]) {
            return -1;
        }
        int found = Arrays.binarySearch(edges, value);
        return found >= 0 ? found : -found - 2;
    }
}
