package org.trixel.ingest.slab;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.v1.SlabSourceProto;

/**
 * Validates the shape, steps and positions of a streamed source, for {@link SlabSource}. The piece cutter takes these
 * for granted, because Trixel's own file readers ensure them, but any program may be the client. Each check throws
 * {@link IllegalArgumentException}.
 */
final class SourceCheck {
    /** Some 280,000 years either side of 1970: what a float64 counts exactly in milliseconds. */
    private static final TimeRange TIMES = new TimeRange(-(1L << 53), 1L << 53);

    private static final int MAX_STEPS = 100_000;

    private SourceCheck() {}

    static void checkShape(Geometry geometry, int rows, int columns) {
        boolean fits = switch (geometry) {
            case RectilinearGrid grid -> rows == grid.rows() && columns == grid.columns();
            case Geometry.CurvilinearGrid grid -> rows == grid.rows() && columns == grid.columns();
            case Geometry.Swath _ -> rows >= 0 && columns >= 0;
        };
        checkArgument(fits, "its geometry cannot have %s rows and %s columns", rows, columns);
    }

    static List<IngestUnit> units(SlabSourceProto header, Schema schema) {
        if (schema.geometry() instanceof Geometry.Swath) {
            checkArgument(
                    !header.getGranule().isEmpty() && header.getSteps().isEmpty(),
                    "a swath has a granule's name, and no steps");
            return List.of(new IngestUnit.Granule(header.getGranule()));
        }
        checkArgument(header.getGranule().isEmpty(), "a grid has steps, and no granule's name");
        List<IngestUnit> steps = steps(header, schema.timing() == Schema.Timing.BOUNDED);
        checkArgument(
                !schema.isTimeless() || steps.equals(List.of(IngestUnit.Step.TIMELESS)),
                "a timeless dataset has the single step 0");
        return steps;
    }

    private static List<IngestUnit> steps(SlabSourceProto header, boolean hasBounds) {
        int count = header.getSteps().size() / Long.BYTES;
        checkArgument(count <= MAX_STEPS, "it has over %s steps, so divide it into several files", MAX_STEPS);
        ByteBuffer times = SlabArrays.decode(header.getSteps(), count * Long.BYTES, false);
        ByteBuffer bounds = SlabArrays.decode(header.getBounds(), hasBounds ? 2 * count * Long.BYTES : 0, false);
        List<IngestUnit> steps = new ArrayList<>();
        for (long last = Long.MIN_VALUE; times.hasRemaining(); ) {
            long time = checkTime(times.getLong());
            checkArgument(time >= last, "its steps must come earliest first");
            last = time;
            steps.add(
                    hasBounds
                            ? new IngestUnit.Step(
                                    time, new TimeRange(checkTime(bounds.getLong()), checkTime(bounds.getLong())))
                            : IngestUnit.Step.at(time));
        }
        return steps;
    }

    static void checkPositions(CellPositions positions) {
        for (int cell = 0; cell < positions.latitudes().length; cell++) {
            int latitude = positions.latitudes()[cell];
            int longitude = positions.longitudes()[cell];
            if (latitude != CellPositions.DROPPED) {
                checkArgument(
                        Math.abs(latitude) <= Microdegrees.QUARTER_TURN
                                && longitude >= -Microdegrees.HALF_TURN
                                && longitude < Microdegrees.HALF_TURN,
                        "a cell lies at latitude %s and longitude %s microdegrees, which is off the Earth",
                        latitude,
                        longitude);
                if (positions.times().length > 0) {
                    checkTime(positions.times()[cell]);
                }
            }
        }
    }

    private static long checkTime(long millis) {
        checkArgument(TIMES.contains(millis), "the time %s ms is out of range", millis);
        return millis;
    }
}
