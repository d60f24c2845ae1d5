package org.trixel.model.cells;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.stream.IntStream;
import org.trixel.mesh.Box;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.TimeRange;

/** The cells whose centres lie in a region, and whose own times, or whose steps' stamps, lie in a range. */
public record CellWindow(TimeRange times, Box region) {
    public static final CellWindow EVERYTHING = new CellWindow(TimeRange.ALWAYS, Box.WORLD);

    public CellWindow {
        boolean isOnEarth = IntStream.of(region.south(), region.north())
                        .allMatch(edge -> Math.abs((long) edge) <= Box.WORLD.north())
                && IntStream.of(region.west(), region.east())
                        .allMatch(edge -> Math.abs((long) edge) <= Box.WORLD.east());
        if (!isOnEarth
                || region.south() >= region.north()
                || region.west() == region.east()
                || region.west() - region.east() == Microdegrees.FULL_TURN) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "A region needs south below north, both within [-90, 90], and west and east apart, both within [-180, 180].");
        }
        checkArgument(TimeRange.ALWAYS.contains(times), "Times must lie within 2^60 ms of the year 1970");
    }

    public CellWindow during(TimeRange other) {
        return new CellWindow(times.intersection(other), region);
    }
}
