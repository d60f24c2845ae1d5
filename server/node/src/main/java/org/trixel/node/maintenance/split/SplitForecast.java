package org.trixel.node.maintenance.split;

import java.util.Collections;
import java.util.List;

/**
 * The estimated outcome of splitting a tile in one {@link SplitShape}, by which {@link SplitPolicy} compares shapes and
 * {@link ChildPlacement} places the children.
 *
 * @param bytes the size of the tile
 * @param children the size of each child, halos included
 * @param slices among how many children a patch would be cut, on average
 */
record SplitForecast(SplitShape shape, long bytes, List<Long> children, double slices) {

    /** For a tile that is empty, or whose holders do not say. */
    static SplitForecast even(SplitShape shape, long bytes) {
        int count = shape.parts() << (2 * shape.levels());
        return new SplitForecast(shape, bytes, Collections.nCopies(count, bytes / count), 1);
    }

    long largest() {
        return Collections.max(children);
    }

    long total() {
        return children.stream().mapToLong(Long::longValue).sum();
    }

    /** What the new halos and headers add, as a share of the tile. */
    double growth() {
        return (double) total() / bytes - 1;
    }
}
