package org.trixel.model.dataset;

import static com.google.common.base.Preconditions.checkArgument;
import static org.trixel.mesh.Microdegrees.FULL_TURN;
import static org.trixel.mesh.Microdegrees.HALF_TURN;

import java.util.stream.IntStream;

/**
 * The CF bounds that a file gives a grid's rows or its columns, and the rule by which they become {@link AxisEdges}.
 * Datasets store the bounds, and their tiles are cut by the edges, so the rule must not change.
 *
 * <p>Neighbours whose bounds differ only by their rounding meet halfway between those. Neighbours that overlap meet as
 * near midway between their centres as the overlap allows. Any other gap stays. A line always holds its own centre.
 *
 * @param offsets for each line, its lower and its upper bound less its centre, in microdegrees; none if the file gives none
 */
public record AxisBounds(int[] offsets) {
    public static final AxisBounds NONE = new AxisBounds(new int[0]);

    /**
     * In microdegrees, which is 13 m. A float32 near 360 is a multiple of 31, and each of two bounds may have been
     * rounded three times by half of that. Bounds that are written with four decimals differ by up to 100.
     */
    public static final int MAX_ROUNDING = 120;

    public AxisBounds {
        checkArgument(
                offsets.length % 2 == 0
                        && IntStream.range(0, offsets.length / 2)
                                .allMatch(line -> holdsCentre(offsets[2 * line], offsets[2 * line + 1])),
                "Each cell's bounds must hold its centre, and lie within 180 degrees of it");
    }

    private static boolean holdsCentre(int lower, int upper) {
        return -HALF_TURN <= lower && lower <= 0 && 0 <= upper && upper <= HALF_TURN && lower < upper;
    }

    public boolean isGiven() {
        return offsets.length > 0;
    }

    /** How far rounding may move an edge of a line that is so wide. Both are in half microdegrees. */
    static long slackFor(long width) {
        return Math.min(2 * MAX_ROUNDING, width / 4);
    }

    /** Bounds that are the usual edges but for their rounding give those. */
    AxisEdges ofRows(int[] latitudes, AxisEdges usual) {
        if (!isGiven()) {
            return usual;
        }
        AxisEdges edges = between(latitudes).within(HALF_TURN);
        int last = latitudes.length - 1;
        if (edges.start(0) + HALF_TURN <= slackFor(width(0))) {
            edges.starts()[0] = -HALF_TURN;
        }
        if (HALF_TURN - edges.end(last) <= slackFor(width(last))) {
            edges.ends()[last] = HALF_TURN;
        }
        return edges.isAbout(usual.within(HALF_TURN)) ? usual : edges;
    }

    /** Likewise. The longitudes must rise. */
    AxisEdges ofColumns(int[] longitudes, AxisEdges usual) {
        if (!isGiven()) {
            return usual;
        }
        AxisEdges edges = between(longitudes);
        meet(edges, longitudes, longitudes.length - 1, 0, FULL_TURN);
        return edges.isAbout(usual) ? usual : edges;
    }

    private AxisEdges between(int[] centres) {
        var edges = new AxisEdges(
                IntStream.range(0, centres.length)
                        .map(line -> 2 * (centres[line] + offsets[2 * line]))
                        .toArray(),
                IntStream.range(0, centres.length)
                        .map(line -> 2 * centres[line] + Math.max(1, 2 * offsets[2 * line + 1]))
                        .toArray());
        for (int line = 1; line < centres.length; line++) {
            meet(edges, centres, line - 1, line, 0);
        }
        return edges;
    }

    /** @param turn how much further east the second line is to be taken, in microdegrees */
    private void meet(AxisEdges edges, int[] centres, int before, int after, int turn) {
        long one = centres[before];
        long other = (long) centres[after] + turn;
        long upper = one + offsets[2 * before + 1];
        long lower = other + offsets[2 * after];
        boolean isRounding = 2 * Math.abs(lower - upper) <= slackFor(Math.min(width(before), width(after)));
        if (isRounding || lower < upper) {
            long wanted = isRounding ? lower + upper : Math.clamp(one + other, 2 * lower, 2 * upper);
            long edge = Math.clamp(wanted, 2 * one + 1, 2 * other);
            edges.ends()[before] = (int) edge;
            edges.starts()[after] = (int) (edge - 2L * turn);
        }
    }

    private long width(int line) {
        return 2L * (offsets[2 * line + 1] - offsets[2 * line]);
    }
}
