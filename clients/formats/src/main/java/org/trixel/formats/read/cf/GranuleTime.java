package org.trixel.formats.read.cf;

import java.util.OptionalLong;
import java.util.stream.Stream;
import org.trixel.formats.read.array.Attributes;
import org.trixel.formats.read.array.Unreadable;
import org.trixel.model.cells.Unit;
import org.trixel.model.dataset.Schema;

/** Recognises a granule of a swath that has one time for all its cells, and so looks like a step of a curvilinear grid. */
final class GranuleTime {
    private static final String HDF_EOS_SWATHS = "/HDFEOS/SWATHS/";

    private GranuleTime() {}

    /** Empty for a grid, and for a swath whose cells have times of their own. */
    static OptionalLong of(Frame frame, Steps steps, Attributes global, Hints hints) {
        if (frame.isSwath()) {
            return OptionalLong.empty();
        }
        boolean isTimed = steps.timing() != Schema.Timing.TIMELESS;
        if (hints.swath()) {
            checkPossible(frame, steps, isTimed);
        } else if (!isTimed || frame.clock().isPresent() || frame.hasAxes() || !isDeclaredSwath(frame, global)) {
            return OptionalLong.empty();
        }
        return OptionalLong.of(((Unit.Step) steps.units().getFirst()).time());
    }

    private static boolean isDeclaredSwath(Frame frame, Attributes global) {
        return frame.latitude().group().startsWith(HDF_EOS_SWATHS)
                || Stream.of("cdm_data_type", "featureType")
                        .anyMatch(name -> global.text(name).matches("(?i)swath|trajectory(profile)?"));
    }

    private static void checkPossible(Frame frame, Steps steps, boolean isTimed) {
        if (frame.hasAxes() || steps.units().size() > 1) {
            throw new Unreadable(
                    "it is a grid, since it has axes of latitude and longitude or several time steps. Leave out --swath");
        }
        if (!isTimed) {
            throw new Unreadable(
                    "it gives no time, which a swath needs. Set the global attribute time_coverage_start to a time like"
                            + " 2020-01-31T00:00:00Z (`ncatted` can)");
        }
    }
}
