package org.trixel.formats.read.projection;

/** From a point of a map to its place on the Earth. */
public interface InverseProjection {
    /** In degrees, and NaN for a point that is not on the Earth. */
    record Position(double latitude, double longitude) {}

    /** The point is in the units that {@link GridMapping#eastings} gives. */
    Position positionOf(double easting, double northing);
}
