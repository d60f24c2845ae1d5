package org.trixel.compute.scan;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.trixel.compute.eval.ExpressionProgram;
import org.trixel.compute.state.GroupState;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.Patch;

/**
 * The scatter step of a grouped aggregation: adds the values of a patch's cells to the states of their groups. It
 * translates each cell's local group (see {@link LocalGroups}) into a group index of the {@link ScanState}, and
 * remembers the translation until the patch or the period changes. Every scanner and fast path reaches the states
 * through it.
 */
public final class GroupRouter {
    /** A state, and the array where a program leaves its values. */
    public record Feed(GroupState state, double[] values) {

        /** For a program whose outputs are the targets' arguments. */
        public static List<Feed> of(List<ScanState.Target> targets, ExpressionProgram program) {
            return IntStream.range(0, targets.size())
                    .mapToObj(i -> new Feed(targets.get(i).state(), program.output(i)))
                    .toList();
        }
    }

    private static final int UNKNOWN = -2;
    private static final int FEEDS_PER_PAUSE = 256;

    private final ScanState state;
    private final int[] groupIndexes = new int[Patch.MAX_CELLS];
    private int[] indexOfLocalGroup = {};

    @SuppressWarnings("NullAway.Init") // Set by enter().
    private LocalGroups localGroups;

    private int period;
    private boolean knowsAllIndexes;
    private int feedsSincePause;

    public GroupRouter(ScanState state) {
        this.state = state;
    }

    /** Says whose cells come next. It must be called anew after a drain. */
    public void enter(LocalGroups localGroups, int period) {
        this.localGroups = localGroups;
        this.period = period;
        knowsAllIndexes = false;
        int count = localGroups.groups().length;
        if (indexOfLocalGroup.length < count) {
            indexOfLocalGroup = new int[count];
        }
        Arrays.fill(indexOfLocalGroup, 0, count, UNKNOWN);
        indexOfLocalGroup[0] = GroupState.NO_GROUP;
    }

    /** Element {@code i} of each feed is the value of {@code cells[i]}. A cell may come more than once. */
    public void add(int[] cells, int count, List<Feed> feeds) {
        for (int[] sheet : localGroups.sheets()) {
            pauseIfLong(feeds.size());
            findGroupIndexes(sheet, cells, count);
            for (Feed feed : feeds) {
                feed.state().add(groupIndexes, feed.values(), count);
            }
        }
    }

    /** As {@link #add}, where {@code cells[i]} stands for {@code times[i]} cells of the same groups and values. */
    public void addRepeated(int[] cells, long[] times, int count, List<Feed> feeds) {
        for (int[] sheet : localGroups.sheets()) {
            pauseIfLong(feeds.size());
            for (Feed feed : feeds) {
                for (int i = 0; i < count; i++) {
                    int groupIndex =
                            Double.isNaN(feed.values()[i]) ? GroupState.NO_GROUP : groupIndexOf(sheet[cells[i]]);
                    if (groupIndex != GroupState.NO_GROUP) {
                        feed.state().addRepeated(groupIndex, feed.values()[i], times[i]);
                    }
                }
            }
        }
    }

    /** Gives an action the group index of each of the cells, once for each sheet. */
    public void withGroupIndexes(int[] cells, int count, Consumer<int[]> action) {
        for (int[] sheet : localGroups.sheets()) {
            pauseIfLong(1);
            findGroupIndexes(sheet, cells, count);
            action.accept(groupIndexes);
        }
    }

    /** Many overlapping regions, times many aggregates, can make one patch take minutes. */
    private void pauseIfLong(int feeds) {
        feedsSincePause += feeds;
        if (feedsSincePause >= FEEDS_PER_PAUSE) {
            feedsSincePause = 0;
            YieldPoint.offer();
        }
    }

    private void findGroupIndexes(int[] sheet, int[] cells, int count) {
        if (count >= localGroups.groups().length && !state.chunk().isSparse()) {
            findAllGroupIndexes();
        }
        int[] found = groupIndexes;
        if (knowsAllIndexes) {
            int[] known = indexOfLocalGroup;
            for (int i = 0; i < count; i++) {
                found[i] = known[sheet[cells[i]]];
            }
        } else {
            for (int i = 0; i < count; i++) {
                found[i] = groupIndexOf(sheet[cells[i]]);
            }
        }
    }

    /** A loop that calls nothing is twice as fast, which is worth a few empty groups where indexes cannot run out. */
    private void findAllGroupIndexes() {
        for (int localGroup = 1; !knowsAllIndexes && localGroup < localGroups.groups().length; localGroup++) {
            groupIndexOf(localGroup);
        }
        knowsAllIndexes = true;
    }

    private int groupIndexOf(int localGroup) {
        if (indexOfLocalGroup[localGroup] == UNKNOWN) {
            long group = localGroups.groups()[localGroup];
            indexOfLocalGroup[localGroup] =
                    group == PatchGrouping.OUTSIDE ? GroupState.NO_GROUP : state.groupIndexOf(period, group);
        }
        return indexOfLocalGroup[localGroup];
    }
}
