package org.trixel.mesh;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * Finds the HTM trixels of many positions in a row. It keeps the last position's path from the root and resumes from
 * there, since neighbours in a grid's row or a swath share most of their descent. The ids do not depend on the order of
 * the positions. Not thread-safe.
 */
public final class HtmLocator {
    private final int level;
    private final Triangle[] path;
    private int known = -1;

    public HtmLocator(int level) {
        checkArgument(level >= 0 && level <= Trixel.MAX_LEVEL, "There is no HTM level %s", level);
        this.level = level;
        this.path = new Triangle[level + 1];
    }

    public Trixel trixelOf(int latitude, int longitude) {
        return new Trixel(idOf(latitude, longitude));
    }

    public long idOf(int latitude, int longitude) {
        checkArgument(Math.abs(latitude) <= Microdegrees.QUARTER_TURN, "Not a latitude: %s microdegrees", latitude);
        Vector3 near = Vector3.near(latitude, longitude);
        int depth = known;
        while (depth > 0 && !path[depth].clearlyHolds(near)) {
            depth--;
        }
        if (depth <= 0) {
            depth = 0;
            path[0] = Triangle.rootHolding(latitude, longitude);
        }
        for (; depth < level; depth++) {
            path[depth + 1] = path[depth].childHolding(latitude, longitude, near);
        }
        known = level;
        return path[level].id();
    }
}
