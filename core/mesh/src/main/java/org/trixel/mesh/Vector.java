package org.trixel.mesh;

/** A point in space, mostly on the unit sphere: x points to (0N, 0E), y to (0N, 90E) and z to the north pole. */
public record Vector(double x, double y, double z) {

    /** The vector that defines a position's trixel. */
    static Vector of(int latitude, int longitude) {
        double radius = Trigonometry.cos(latitude);
        return new Vector(
                radius * Trigonometry.cos(longitude), radius * Trigonometry.sin(longitude), Trigonometry.sin(latitude));
    }

    /** Quick to compute, and within 2e-15 of the true position. */
    public static Vector near(int latitude, int longitude) {
        double radius = Trigonometry.quickCos(latitude);
        return new Vector(
                radius * Trigonometry.quickCos(longitude),
                radius * Trigonometry.quickSin(longitude),
                Trigonometry.quickSin(latitude));
    }

    /** Ids depend on the order of these operations, so it must never change. */
    Vector midpoint(Vector other) {
        return new Vector(x + other.x, y + other.y, z + other.z).normalised();
    }

    Vector normalised() {
        double length = Math.sqrt(dot(this));
        return new Vector(x / length, y / length, z / length);
    }

    Vector minus(Vector other) {
        return new Vector(x - other.x, y - other.y, z - other.z);
    }

    double dot(Vector other) {
        return x * other.x + y * other.y + z * other.z;
    }

    Vector cross(Vector other) {
        return new Vector(y * other.z - z * other.y, z * other.x - x * other.z, x * other.y - y * other.x);
    }

    double chordSquaredTo(Vector other) {
        Vector chord = minus(other);
        return chord.dot(chord);
    }
}
