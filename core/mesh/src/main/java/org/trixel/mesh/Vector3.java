package org.trixel.mesh;

/** A point in space, mostly on the unit sphere: x points to (0N, 0E), y to (0N, 90E) and z to the north pole. */
public record Vector3(double x, double y, double z) {

    /** The vector that defines a position's trixel. */
    static Vector3 of(int latitude, int longitude) {
        double radius = Trigonometry.cos(latitude);
        return new Vector3(
                radius * Trigonometry.cos(longitude), radius * Trigonometry.sin(longitude), Trigonometry.sin(latitude));
    }

    /** Quick to compute, and within 2e-15 of the true position. */
    public static Vector3 near(int latitude, int longitude) {
        double radius = Trigonometry.quickCos(latitude);
        return new Vector3(
                radius * Trigonometry.quickCos(longitude),
                radius * Trigonometry.quickSin(longitude),
                Trigonometry.quickSin(latitude));
    }

    /** Ids depend on the order of these operations, so it must never change. */
    Vector3 midpoint(Vector3 other) {
        return new Vector3(x + other.x, y + other.y, z + other.z).normalised();
    }

    Vector3 normalised() {
        double length = Math.sqrt(dot(this));
        return new Vector3(x / length, y / length, z / length);
    }

    Vector3 minus(Vector3 other) {
        return new Vector3(x - other.x, y - other.y, z - other.z);
    }

    double dot(Vector3 other) {
        return x * other.x + y * other.y + z * other.z;
    }

    Vector3 cross(Vector3 other) {
        return new Vector3(y * other.z - z * other.y, z * other.x - x * other.z, x * other.y - y * other.x);
    }

    double chordSquaredTo(Vector3 other) {
        Vector3 chord = minus(other);
        return chord.dot(chord);
    }
}
