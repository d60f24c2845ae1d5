package org.trixel.formats.read.projection;

/** Converts a point in a map projection's coordinates to its latitude and longitude. */
public interface InverseProjection {
    /** In degrees, and NaN for a point that is not on the Earth. */
    record Position(double latitude, double longitude) {}

    /** The point is in the units that {@link GridMapping#eastings} gives. */
    Position positionOf(double easting, double northing);
}
