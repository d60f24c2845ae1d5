package org.trixel.formats.read.cf;

import java.util.OptionalLong;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Schema;

/**
 * Recognises a granule of a swath that has one time for all its cells, and so looks like a step of a curvilinear grid.
 */
final class GranuleTime {
    private static final String HDF_EOS_SWATHS = "/HDFEOS/SWATHS/";

    private GranuleTime() {}

    /** Empty for a grid, and for a swath whose cells have times of their own. */
    static OptionalLong of(
            CoordinateFrame frame, FileIngestUnits fileUnits, ArrayAttributes global, CoordinateHints hints) {
        if (frame.isSwath()) {
            return OptionalLong.empty();
        }
        boolean isTimed = fileUnits.timing() != Schema.Timing.TIMELESS;
        if (hints.swath()) {
            checkPossible(frame, fileUnits);
        } else if (!isTimed || frame.time().isPresent() || frame.hasAxes() || !isDeclaredSwath(frame, global)) {
            return OptionalLong.empty();
        }
        return OptionalLong.of(((IngestUnit.Step) fileUnits.units().getFirst()).time());
    }

    static boolean isDeclaredSwath(CoordinateFrame frame, ArrayAttributes global) {
        return frame.latitude().group().startsWith(HDF_EOS_SWATHS)
                || Stream.of("cdm_data_type", "featureType")
                        .anyMatch(name -> global.text(name).matches("(?i)swath|trajectory(profile)?"));
    }

    private static void checkPossible(CoordinateFrame frame, FileIngestUnits fileUnits) {
        if (frame.hasAxes() || fileUnits.units().size() > 1) {
            throw new UnreadableFile(
                    "it is a grid, since it has axes of latitude and longitude or several time steps. Leave out --swath");
        }
    }
}
