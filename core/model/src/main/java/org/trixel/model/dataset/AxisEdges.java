package org.trixel.model.dataset;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.stream.IntStream;

/**
 * Where each row of a grid, or each column, starts and ends, in half microdegrees, since that is where midpoints fall.
 * A start is included and an end is not. They rise, so columns may run past 180 degrees.
 */
public record AxisEdges(int[] starts, int[] ends) {
    public AxisEdges {
        checkArgument(starts.length == ends.length, "An axis needs an end for each start");
    }

    /** Each line ends where the next starts, so there is one more edge than there are lines. */
    public static AxisEdges touching(int[] edges) {
        checkArgument(edges.length > 0, "An axis needs one edge more than it has centres");
        return new AxisEdges(
                IntStream.of(edges).limit(edges.length - 1L).toArray(),
                IntStream.of(edges).skip(1).toArray());
    }

    public int count() {
        return starts.length;
    }

    public int start(int line) {
        return starts[line];
    }

    public int end(int line) {
        return ends[line];
    }

    /** Whether there is room between some line and the next. */
    public boolean hasGaps() {
        return IntStream.range(1, count()).anyMatch(line -> ends[line - 1] != starts[line]);
    }

    /** The starts, and then the last end. */
    public int[] outline() {
        return IntStream.concat(IntStream.of(starts), IntStream.of(ends[count() - 1]))
                .toArray();
    }

    /** Whether the two differ by no more than a file's bounds may be rounded. */
    public boolean isAbout(AxisEdges other) {
        return count() == other.count()
                && IntStream.range(0, count()).allMatch(line -> {
                    long slack = AxisBounds.slackFor((long) ends[line] - starts[line]);
                    return Math.abs((long) starts[line] - other.starts[line]) <= slack
                            && Math.abs((long) ends[line] - other.ends[line]) <= slack;
                });
    }

    AxisEdges within(int limit) {
        return new AxisEdges(
                IntStream.of(starts)
                        .map(edge -> Math.clamp(edge, -limit, limit))
                        .toArray(),
                IntStream.of(ends).map(edge -> Math.clamp(edge, -limit, limit)).toArray());
    }
}
