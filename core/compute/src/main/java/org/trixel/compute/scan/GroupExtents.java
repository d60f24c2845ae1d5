package org.trixel.compute.scan;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.trixel.job.Job;
import org.trixel.job.group.GroupLattice;
import org.trixel.job.group.RegriddedCells;
import org.trixel.model.dataset.RectilinearGrid;

/**
 * The rectangle of a rectilinear driver's cells that holds each group of a map. They are listed by where they end, so
 * that a patch finds the groups whose last cell it has. Immutable.
 */
public record GroupExtents(Axis rows, Axis columns, int groupsInARow) {
    /** Soft, since the cache drops the values of ended jobs only when it is next used. */
    private static final LoadingCache<Job, Optional<GroupExtents>> OF_JOBS =
            CacheBuilder.newBuilder().weakKeys().softValues().build(CacheLoader.from(GroupExtents::find));

    /** The rows of groups that have any cell, in the order of their last rows of the grid. Likewise for columns. */
    public static final class Axis {
        private final int[] starts;
        private final int[] groups;
        private final int[] firsts;
        private final int[] lasts;

        private Axis(int lines, int groupCount, IntFunction<int[]> groupsOfLine) {
            int[] first = new int[groupCount];
            int[] last = new int[groupCount];
            Arrays.fill(last, -1);
            for (int line = 0; line < lines; line++) {
                for (int group : groupsOfLine.apply(line)) {
                    first[group] = last[group] < 0 ? line : first[group];
                    last[group] = line;
                }
            }
            starts = new int[lines + 1];
            IntStream.Builder listed = IntStream.builder();
            for (int line = 0, count = 0; line < lines; starts[++line] = count) {
                for (int group : groupsOfLine.apply(line)) {
                    if (last[group] == line) {
                        // A line may name a group twice.
                        last[group] = ~line;
                        listed.add(group);
                        count++;
                    }
                }
            }
            groups = listed.build().toArray();
            firsts = Arrays.stream(groups).map(group -> first[group]).toArray();
            lasts = Arrays.stream(groups).map(group -> ~last[group]).toArray();
        }

        /** The first entry that ends at this line or later. The line may lie beyond the grid. */
        public int entryFrom(int line) {
            return starts[Math.min(line, starts.length - 1)];
        }

        public int group(int entry) {
            return groups[entry];
        }

        int firstLine(int entry) {
            return firsts[entry];
        }

        int lastLine(int entry) {
            return lasts[entry];
        }
    }

    /** Empty unless the driver is rectilinear and its groups form a map. */
    static Optional<GroupExtents> of(Job job) {
        return OF_JOBS.getUnchecked(job);
    }

    private static Optional<GroupExtents> find(Job job) {
        if (!(job.driver().schema().geometry() instanceof RectilinearGrid grid)) {
            return Optional.empty();
        }
        return switch (job.spaceGroups()) {
            case GroupLattice map ->
                Optional.of(new GroupExtents(
                        new Axis(grid.rows(), map.rows(), row -> ifAny(map.rowOf(grid.latitude(row)))),
                        new Axis(grid.columns(), map.columns(), column -> ifAny(map.columnOf(grid.longitude(column)))),
                        map.columns()));
            case RegriddedCells map ->
                Optional.of(new GroupExtents(
                        new Axis(grid.rows(), map.rows(), map::targetRowsOf),
                        new Axis(grid.columns(), map.columns(), map::targetColumnsOf),
                        map.columns()));
            default -> Optional.empty();
        };
    }

    private static int[] ifAny(int group) {
        return group < 0 ? new int[0] : new int[] {group};
    }
}
