package org.trixel.model.dataset;

import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the interval between rising edges that holds a value. Most axes are evenly spaced, which saves the search. */
final class IntervalLookup {
    /** Edges lie less than 2^30 apart. */
    private static final int SPAN_BITS = 30;

    private final int[] edges;
    private final int last;

    /** Only if an interval may end before the next starts. */
    private final int @Nullable [] ends;

    /** Whether the inner intervals are all alike. A pole or a seam may have changed the outer two. */
    private final boolean isEven;

    /** Multiplying by this and shifting divides exactly by the inner intervals' mean length, rounded down. */
    private final long reciprocal;

    private final int shift;

    IntervalLookup(AxisEdges intervals) {
        edges = intervals.outline();
        ends = intervals.hasGaps() ? intervals.ends() : null;
        last = edges.length - 2;
        int length = last > 1 ? (edges[last] - edges[1]) / (last - 1) : 1;
        isEven = ends == null && IntStream.range(1, last).allMatch(inner -> edges[inner + 1] - edges[inner] == length);
        shift = SPAN_BITS + Integer.SIZE - Integer.numberOfLeadingZeros(length);
        reciprocal = Math.ceilDiv(1L << shift, length);
    }

    boolean hasGaps() {
        return ends != null;
    }

    /** -1 if there is none. An interval includes its first edge. */
    int holding(int value) {
        int found = holdingWithItsGap(value);
        return ends != null && found >= 0 && value >= ends[found] ? -1 : found;
    }

    private int holdingWithItsGap(int value) {
        if (value >= edges[1] && value < edges[last]) {
            int guess = Math.min((int) ((value - edges[1]) * reciprocal >>> shift) + 1, last);
            if (value >= edges[guess] && value < edges[guess + 1]) {
                return guess;
            }
        }
        if (value < edges[0] || value >= edges[last + 1]) {
            return -1;
        }
        int found = Arrays.binarySearch(edges, value);
        return found >= 0 ? found : -found - 2;
    }

    /** For whole microdegrees, if the edges are in halves. Empty unless both ends lie in evenly spaced intervals. */
    Optional<EvenIntervals> evenIntervalsOver(int from, int to) {
        if (!isEven || from < edges[1] || to >= edges[last] || (edges[2] - edges[1]) % 2 != 0) {
            return Optional.empty();
        }
        int first = holding(from);
        return Optional.of(new EvenIntervals(Math.ceilDiv(edges[first], 2), (edges[2] - edges[1]) / 2, first));
    }

    /** Replaces each value by the interval {@link #holding} it. */
    void replace(int[] values) {
        int first = edges[1];
        int evenSpan = isEven ? edges[last] - first : 0;
        long factor = reciprocal;
        int bits = shift;
        for (int i = 0; i < values.length; i++) {
            int offset = values[i] - first;
            values[i] = offset >= 0 && offset < evenSpan ? (int) (offset * factor >>> bits) + 1 : holding(values[i]);
        }
    }
}
