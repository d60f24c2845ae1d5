package org.trixel.compute.scan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.compute.eval.ExpressionProgram;
import org.trixel.compute.state.GroupState;
import org.trixel.compute.state.ValueState;
import org.trixel.job.expression.Expression;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.Patch;

/**
 * The scatter step of a grouped aggregation: adds the values of a patch's cells to the states of their groups. It
 * translates each cell's local group (see {@link LocalGroups}) into a group index of the {@link ScanState}, and
 * remembers the translation until the patch or the period changes. Every scanner and fast path reaches the states
 * through it.
 */
public final class GroupRouter {
    /** A state that is ready to take some cells' values, once it is told their groups. */
    public interface Inflow {
        void addTo(int[] groupIndexes, int count);
    }

    /** A state, and the array where a program leaves its values. */
    public record Feed(ValueState state, double[] values) implements Inflow {
        @Override
        public void addTo(int[] groupIndexes, int count) {
            state.add(groupIndexes, values, count);
        }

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

    /** What a space group's number lacks to be its key, in the current period and category. */
    private long keyOffset;

    private boolean knowsAllIndexes;
    private int feedsSincePause;
    private long drainsAtEntry;

    public GroupRouter(ScanState state) {
        this.state = state;
    }

    /** The expressions that a program must compute for some targets. */
    public static List<Expression> argumentsOf(List<ScanState.Target> targets, List<ScanState.PairTarget> pairs) {
        return Stream.concat(
                        targets.stream().map(ScanState.Target::argument),
                        pairs.stream()
                                .flatMap(pair -> Stream.of(
                                        pair.arguments().first(),
                                        pair.arguments().second())))
                .toList();
    }

    /** For a program whose outputs are the {@link #argumentsOf} the same targets. */
    public static List<Inflow> inflowsOf(
            List<ScanState.Target> targets, List<ScanState.PairTarget> pairs, ExpressionProgram program) {
        List<Inflow> inflows = new ArrayList<>(Feed.of(targets, program));
        int output = targets.size();
        for (ScanState.PairTarget pair : pairs) {
            double[] firsts = program.output(output++);
            double[] seconds = program.output(output++);
            inflows.add((groupIndexes, count) -> pair.state().add(groupIndexes, firsts, seconds, count));
        }
        return inflows;
    }

    /** For a job that does not group by value. */
    public void enter(LocalGroups localGroups, int period) {
        enter(localGroups, period, 0);
    }

    /** As {@link #enter}, but it keeps the translation if that still holds. The local groups must never be changed. */
    @SuppressWarnings("ReferenceEquality") // Comparing their contents would cost as much as translating them.
    public void enterIfNew(LocalGroups next, int period, int category) {
        if (next != localGroups
                || keyOffset != state.chunk().keyOf(period, category, 0)
                || drainsAtEntry != state.drains()) {
            enter(next, period, category);
        }
    }

    /** Says whose cells come next. It must be called anew after a drain. */
    public void enter(LocalGroups localGroups, int period, int category) {
        this.localGroups = localGroups;
        keyOffset = state.chunk().keyOf(period, category, 0);
        knowsAllIndexes = false;
        drainsAtEntry = state.drains();
        int count = localGroups.groups().length;
        if (indexOfLocalGroup.length < count) {
            indexOfLocalGroup = new int[count];
        }
        Arrays.fill(indexOfLocalGroup, 0, count, UNKNOWN);
        indexOfLocalGroup[0] = GroupState.NO_GROUP;
    }

    /** Element {@code i} of each feed is the value of {@code cells[i]}. A cell may come more than once. */
    public void add(int[] cells, int count, List<? extends Inflow> feeds) {
        for (int[] sheet : localGroups.sheets()) {
            pauseIfLong(feeds.size());
            findGroupIndexes(sheet, cells, count);
            for (Inflow feed : feeds) {
                feed.addTo(groupIndexes, count);
            }
        }
    }

    /** As {@link #add}, after entering category 0, where each cell has its own. Those must be the chunk's. */
    public void addByCategory(int[] cells, int[] categories, int count, List<Inflow> feeds) {
        long stride = state.chunk().spaceCount();
        for (int[] sheet : localGroups.sheets()) {
            pauseIfLong(feeds.size());
            for (int i = 0; i < count; i++) {
                long group = localGroups.groups()[sheet[cells[i]]];
                groupIndexes[i] = group == PatchGrouping.OUTSIDE
                        ? GroupState.NO_GROUP
                        : state.groupIndexOf(keyOffset + categories[i] * stride + group);
            }
            for (Inflow feed : feeds) {
                feed.addTo(groupIndexes, count);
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
        // A loop that calls nothing is much quicker, which is worth some empty groups where indexes cannot run out.
        if (!knowsAllIndexes
                && 4 * count >= localGroups.groups().length
                && !state.chunk().isSparse()) {
            state.findGroupIndexes(localGroups.groups(), keyOffset, indexOfLocalGroup);
            knowsAllIndexes = true;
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

    private int groupIndexOf(int localGroup) {
        if (indexOfLocalGroup[localGroup] == UNKNOWN) {
            long group = localGroups.groups()[localGroup];
            indexOfLocalGroup[localGroup] =
                    group == PatchGrouping.OUTSIDE ? GroupState.NO_GROUP : state.groupIndexOf(keyOffset + group);
        }
        return indexOfLocalGroup[localGroup];
    }
}
