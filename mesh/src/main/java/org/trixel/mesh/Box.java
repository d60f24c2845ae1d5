package org.trixel.mesh;

/**
 * A region between two parallels and two meridians, in microdegrees. South and west are included, north and east
 * excluded, but a north of 90 degrees includes the pole. A box with {@code west > east} crosses the antimeridian.
 */
public record Box(int south, int north, int west, int east) {
    public static final Box WORLD = new Box(-90_000_000, 90_000_000, -180_000_000, 180_000_000);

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
