package org.trixel.formats.read.cf;

import java.util.List;
import java.util.Optional;

/**
 * The user's options that name a file's coordinates, or say how to read its times. They take precedence over the file's
 * attributes.
 *
 * @param time none; one variable with CF's units; such a reference time and the offsets from it; or date fields from
 *     the year down
 * @param datedByAttributes whether the period in the attributes is the time, whatever variables the file has
 * @param timeless whether the cells hold at every time, whatever date the file gives
 * @param swath whether a file with a single time is a granule of a swath, and not a step of a grid
 * @param countsLeapSeconds whether the file's times count them; empty if the file is to tell
 * @param ignoresLevels whether files may differ in their {@link OtherLevels}
 */
public record CoordinateHints(
        Optional<String> latitude,
        Optional<String> longitude,
        List<String> time,
        boolean datedByAttributes,
        boolean timeless,
        boolean swath,
        Optional<Boolean> countsLeapSeconds,
        boolean ignoresLevels) {}
