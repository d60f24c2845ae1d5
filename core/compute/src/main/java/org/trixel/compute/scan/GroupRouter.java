package org.trixel.compute.scan;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.trixel.compute.eval.ExpressionProgram;
import org.trixel.compute.state.GroupState;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.Patch;

/** Takes the values of a patch's cells to the states of their groups. */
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
    private final int[] slots = new int[Patch.MAX_CELLS];
    private int[] slotOfMember = {};
    private LocalGroups localGroups;
    private int period;
    private boolean knowsAllSlots;
    private int feedsSincePause;

    public GroupRouter(ScanState state) {
        this.state = state;
    }

    /** Says whose cells come next. It must be called anew after a drain. */
    public void enter(LocalGroups localGroups, int period) {
        this.localGroups = localGroups;
        this.period = period;
        knowsAllSlots = false;
        int count = localGroups.groups().length;
        if (slotOfMember.length < count) {
            slotOfMember = new int[count];
        }
        Arrays.fill(slotOfMember, 0, count, UNKNOWN);
        slotOfMember[0] = GroupState.NO_SLOT;
    }

    /** Element {@code i} of each feed is the value of {@code cells[i]}. A cell may come more than once. */
    public void add(int[] cells, int count, List<Feed> feeds) {
        for (int[] sheet : localGroups.sheets()) {
            pauseIfLong(feeds.size());
            findSlots(sheet, cells, count);
            for (Feed feed : feeds) {
                feed.state().add(slots, feed.values(), count);
            }
        }
    }

    /** As {@link #add}, where {@code cells[i]} stands for {@code times[i]} cells of the same groups and values. */
    public void addRepeated(int[] cells, long[] times, int count, List<Feed> feeds) {
        for (int[] sheet : localGroups.sheets()) {
            pauseIfLong(feeds.size());
            for (Feed feed : feeds) {
                for (int i = 0; i < count; i++) {
                    int slot = Double.isNaN(feed.values()[i]) ? GroupState.NO_SLOT : slotOf(sheet[cells[i]]);
                    if (slot != GroupState.NO_SLOT) {
                        feed.state().addRepeated(slot, feed.values()[i], times[i]);
                    }
                }
            }
        }
    }

    /** Gives an action the slot of each of some cells, once for each sheet. */
    public void withSlots(int[] cells, int count, Consumer<int[]> action) {
        for (int[] sheet : localGroups.sheets()) {
            pauseIfLong(1);
            findSlots(sheet, cells, count);
            action.accept(slots);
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

    private void findSlots(int[] sheet, int[] cells, int count) {
        if (count >= localGroups.groups().length && !state.chunk().isSparse()) {
            findAllSlots();
        }
        int[] found = slots;
        if (knowsAllSlots) {
            int[] known = slotOfMember;
            for (int i = 0; i < count; i++) {
                found[i] = known[sheet[cells[i]]];
            }
        } else {
            for (int i = 0; i < count; i++) {
                found[i] = slotOf(sheet[cells[i]]);
            }
        }
    }

    /** A loop that calls nothing is twice as fast, which is worth a few empty slots where slots cannot run out. */
    private void findAllSlots() {
        for (int member = 1; !knowsAllSlots && member < localGroups.groups().length; member++) {
            slotOf(member);
        }
        knowsAllSlots = true;
    }

    private int slotOf(int member) {
        if (slotOfMember[member] == UNKNOWN) {
            long group = localGroups.groups()[member];
            slotOfMember[member] = group == PatchPlacement.OUTSIDE ? GroupState.NO_SLOT : state.slotOf(period, group);
        }
        return slotOfMember[member];
    }
}
