package org.trixel.mesh;

/**
 * Point location in the Hierarchical Triangular Mesh (HTM), which divides the sphere into eight triangles, and each
 * triangle into four at every further level. Every position, given in microdegrees, has exactly one {@link Trixel} at
 * each level, and the same on every machine. See docs/design/mesh.md.
 */
public final class Htm {
    private Htm() {}

    public static Trixel trixelOf(int latitude, int longitude, int level) {
        return new Trixel(idOf(latitude, longitude, level));
    }

    /** For many positions in a row, {@link HtmLocator} gives the same ids sooner. */
    public static long idOf(int latitude, int longitude, int level) {
        return new HtmLocator(level).idOf(latitude, longitude);
    }
}
