package org.trixel.bench.check;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.trixel.bench.query.BenchQuery;
import org.trixel.mesh.Box;
import org.trixel.mesh.Htm;
import org.trixel.mesh.Microdegrees;

/**
 * Chooses which groups of a job the reference implementation is to recompute, favouring the edges of tiles and of the
 * region. Each choice, or window, is expressed as the job itself, narrowed to a few degrees and one period.
 */
final class CheckWindows {
    private static final int DEGREE = Microdegrees.PER_DEGREE;
    private static final int SIDE_DEGREES = 3;
    /** An edge of one level is an edge of all finer ones, so the coarsest that can be found is the best. */
    private static final int FINEST_EDGE_LEVEL = 4;

    private static final int TRIES_A_LEVEL = 100;

    private CheckWindows() {}

    /** The first straddles tiles; the second is in the region's corner, at a pole and the seam for a global job. */
    static List<BenchQuery> of(BenchQuery query, int count, RandomGenerator random) {
        List<BenchQuery> windows = new ArrayList<>();
        for (int window = 0; window < count; window++) {
            long instant = random.nextLong(query.time().start(), query.time().end());
            Box box = query.grouping() == BenchQuery.Grouping.HOURLY_SERIES
                    ? query.region()
                    : window == 1
                            ? square(query.region(), random.nextBoolean() ? 0 : 1, random.nextBoolean() ? 0 : 1)
                            : straddling(query.region(), random);
            windows.add(query.narrowedTo(query.grouping().periodOf(instant, query.time()), box));
        }
        return windows;
    }

    private static Box straddling(Box region, RandomGenerator random) {
        for (int attempt = 0; ; attempt++) {
            Box box = square(region, random.nextDouble(), random.nextDouble());
            int level = 1 + attempt / TRIES_A_LEVEL;
            if (level > FINEST_EDGE_LEVEL || hasEdgeInside(box, level)) {
                return box;
            }
        }
    }

    /** The roots' edges follow the groups' own, so they do not count. */
    private static boolean hasEdgeInside(Box box, int level) {
        long southWest = Htm.idOf(box.south() + 1, box.west() + 1, level);
        long northEast = Htm.idOf(box.north() - 1, Microdegrees.wrap(box.east() - 1L), level);
        return southWest != northEast && southWest >> 2 * level == northEast >> 2 * level;
    }

    /** @param north and {@code east} say where in the region, from 0 to 1 */
    private static Box square(Box region, double north, double east) {
        int rows = (region.north() - region.south()) / DEGREE;
        int columns = region.width() / DEGREE;
        int height = Math.min(SIDE_DEGREES, rows);
        int width = Math.min(SIDE_DEGREES, columns);
        int south = region.south() + (int) Math.round(north * (rows - height)) * DEGREE;
        int west = Microdegrees.wrap(region.west() + Math.round(east * (columns - width)) * DEGREE);
        return Box.eastwardFrom(south, south + height * DEGREE, west, (long) width * DEGREE);
    }
}
