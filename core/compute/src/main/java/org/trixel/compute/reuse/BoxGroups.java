package org.trixel.compute.reuse;

import java.util.stream.IntStream;
import org.trixel.compute.scan.ScanState;
import org.trixel.job.Job;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.Grouping;
import org.trixel.job.group.SpaceGroups;
import org.trixel.mesh.Box;
import org.trixel.mesh.Microdegrees;
import org.trixel.mesh.Trixel;
import org.trixel.mesh.TrixelCover;

/** The roll-up from the <i>boxes</i> of a {@link DaySummary}, which are whole degrees, to the groups of a chunk. Immutable. */
final class BoxGroups {
    static final int ROWS = 180;
    static final int COLUMNS = 360;
    static final SpaceGroups.Degrees BOXES = new SpaceGroups.Degrees(Microdegrees.PER_DEGREE, Box.WORLD);

    /** Stays negative when a row's start or a column is added to it. */
    private static final int OUTSIDE = -ROWS * COLUMNS;

    private final Chunk chunk;
    private final Box places;
    private final int[] rowStarts = new int[ROWS];
    private final int[] columns = new int[COLUMNS];

    /** Whether each box lies wholly in one of the job's groups in space, or in none. */
    static boolean suit(Job job) {
        Box region = job.region();
        return (job.spaceGroups() instanceof SpaceGroups.Whole || job.spaceGroups() instanceof SpaceGroups.Degrees)
                && IntStream.of(
                                mapOf(job.grouping()).microdegrees(),
                                region.south(),
                                region.north(),
                                region.west(),
                                region.east())
                        .allMatch(edge -> edge % Microdegrees.PER_DEGREE == 0);
    }

    private static SpaceGroups.Degrees mapOf(Grouping grouping) {
        return grouping.space() instanceof SpaceGroups.Degrees map
                ? map
                : new SpaceGroups.Degrees(Microdegrees.FULL_TURN, grouping.region());
    }

    BoxGroups(Chunk chunk) {
        this.chunk = chunk;
        places = chunk.box();
        SpaceGroups.Degrees map = mapOf(chunk.grouping());
        for (int box = 0; box < ROWS; box++) {
            int row = map.rowOf(Box.WORLD.south() + box * Microdegrees.PER_DEGREE);
            rowStarts[box] = row < 0 ? OUTSIDE : row * map.columns();
        }
        for (int box = 0; box < COLUMNS; box++) {
            int column = map.columnOf(Box.WORLD.west() + box * Microdegrees.PER_DEGREE);
            columns[box] = column < 0 ? OUTSIDE : column;
        }
    }

    /** True only if every place in a trixel is the chunk's. */
    boolean holdsAllOf(Trixel trixel) {
        Box bounds = TrixelCover.bounds(trixel);
        return holds(places, bounds) && holds(chunk.grouping().region(), bounds);
    }

    private static boolean holds(Box outer, Box inner) {
        return outer.south() <= inner.south()
                && outer.north() >= inner.north()
                && (outer.width() == Microdegrees.FULL_TURN
                        || Microdegrees.eastward(outer.west(), inner.west()) + inner.width() <= outer.width());
    }

    long cellsOf(byte[] census) {
        return BoxCensus.sum(census, (box, cells) -> chunk.holdsSpace(groupOf((int) box)) ? cells : 0);
    }

    private int groupOf(int box) {
        return rowStarts[box / COLUMNS] + columns[box % COLUMNS];
    }

    ScanState.KeyTranslation into(int period) {
        long offset = chunk.keyOf(period, 0, 0);
        return (least, keys) -> {
            for (int i = 0; i < keys.length; i++) {
                int group = groupOf((int) (least + keys[i]));
                keys[i] = chunk.holdsSpace(group) ? offset + group : -1;
            }
        };
    }
}
