package org.trixel.formats.read.projection;

import java.util.Optional;

/** Converts a point in a map projection's coordinates to its latitude and longitude. */
interface InverseProjection {
    /** In degrees. */
    record Position(double latitude, double longitude) {}

    /** In the projection's own units, which are kilometres, degrees or radians, from its true origin. */
    record Point(double easting, double northing) {}

    Position positionOf(double easting, double northing);

    /** The way back. Empty if {@link #positionOf} itself gives NaN for every point that is off the Earth. */
    default Optional<Point> pointOf(Position position) {
        return Optional.empty();
    }

    default boolean isCylindrical() {
        return false;
    }
}
