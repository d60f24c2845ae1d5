package org.trixel.compute.groups;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The groups in space along one row of a band, run-length encoded. Run {@code i} has the columns from {@code starts[i]}
 * up to {@code ends[i]}, counted from the band's first. Runs of regions may overlap and come in any order; all others
 * run eastward. Immutable.
 */
public final class GroupRuns {
    final int[] starts;
    final int[] ends;
    final long[] groups;
    private final boolean runEastward;

    GroupRuns(int[] starts, int[] ends, long[] groups) {
        this.starts = starts;
        this.ends = ends;
        this.groups = groups;
        runEastward = IntStream.range(1, groups.length).allMatch(run -> starts[run] >= ends[run - 1]);
    }

    /** No run before this one has any column from {@code from} on. */
    int firstReaching(int from) {
        int found = runEastward ? Arrays.binarySearch(ends, from) : -1;
        return found < 0 ? ~found : found + 1;
    }

    /** No run from this one on has any column below {@code to}. */
    int firstBeyond(int to) {
        int found = runEastward ? Arrays.binarySearch(starts, to) : count();
        return found < 0 ? ~found : found;
    }

    public int count() {
        return groups.length;
    }

    public int start(int run) {
        return starts[run];
    }

    public int end(int run) {
        return ends[run];
    }

    public long group(int run) {
        return groups[run];
    }

    /** Takes runs one at a time, and joins one to the last if it carries that on. */
    static final class Builder {
        private int[] starts = new int[16];
        private int[] ends = new int[16];
        private long[] groups = new long[16];
        private int count;

        void add(int start, int end, long group) {
            if (count > 0 && ends[count - 1] == start && groups[count - 1] == group) {
                ends[count - 1] = end;
                return;
            }
            if (count == groups.length) {
                starts = Arrays.copyOf(starts, 2 * count);
                ends = Arrays.copyOf(ends, 2 * count);
                groups = Arrays.copyOf(groups, 2 * count);
            }
            starts[count] = start;
            ends[count] = end;
            groups[count++] = group;
        }

        boolean isSameAs(GroupRuns runs) {
            return Arrays.equals(groups, 0, count, runs.groups, 0, runs.count())
                    && Arrays.equals(starts, 0, count, runs.starts, 0, count)
                    && Arrays.equals(ends, 0, count, runs.ends, 0, count);
        }

        GroupRuns build() {
            return new GroupRuns(
                    Arrays.copyOf(starts, count), Arrays.copyOf(ends, count), Arrays.copyOf(groups, count));
        }
    }
}
