package org.trixel.mesh;

/**
 * A region between two parallels and two meridians, in microdegrees. South and west are included, north and east
 * excluded, but a north of 90 degrees includes the pole. A box with {@code west > east} crosses the antimeridian.
 */
public record Box(int south, int north, int west, int east) {
    public static final Box WORLD = new Box(-90_000_000, 90_000_000, -180_000_000, 180_000_000);

    /** The box that runs east from any longitude; it has all longitudes if the width is a turn or more. */
    public static Box eastwardFrom(int south, int north, int west, long width) {
        if (width >= Microdegrees.FULL_TURN) {
            return new Box(south, north, WORLD.west, WORLD.east);
        }
        return new Box(south, north, Microdegrees.wrap(west), Microdegrees.wrap(west + width - 1) + 1);
    }

    /** From west to east, up to a full turn. */
    public int width() {
        return Microdegrees.eastward(west, east - 1) + 1;
    }

    /** Whether both hold some latitude and longitude. Boxes that only meet at a pole do not. */
    public boolean overlaps(Box other) {
        return (containsLatitude(other.south) || other.containsLatitude(south))
                && (Microdegrees.eastward(west, other.west) < width()
                        || Microdegrees.eastward(other.west, west) < other.width());
    }

    public boolean containsLatitude(int latitude) {
        return latitude >= south && (latitude < north || north == WORLD.north);
    }

    /** The longitude must be wrapped into [-180, 180) degrees. */
    public boolean containsLongitude(int longitude) {
        return west < east ? longitude >= west && longitude < east : longitude >= west || longitude < east;
    }

    public boolean contains(int latitude, int longitude) {
        return containsLatitude(latitude) && containsLongitude(longitude);
    }
}
