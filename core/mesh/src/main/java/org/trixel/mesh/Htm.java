package org.trixel.mesh;

/** The Hierarchical Triangular Mesh: every position has exactly one trixel at each level. See docs/mesh.md. */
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
