package org.trixel.compute.scan;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.trixel.compute.eval.Program;
import org.trixel.compute.state.GroupState;
import org.trixel.storage.piece.Patch;

/** Takes the values of a patch's cells to the states of their groups. A group gets a slot only when a cell reaches it. */
public final class Router {
    /** A state, and the array where a program leaves its values. */
    public record Feed(GroupState state, double[] values) {

        /** For a program whose outputs are the targets' arguments. */
        public static List<Feed> of(List<ScanState.Target> targets, Program program) {
            return IntStream.range(0, targets.size())
                    .mapToObj(i -> new Feed(targets.get(i).state(), program.output(i)))
                    .toList();
        }
    }

    private static final int UNKNOWN = -2;

    private final ScanState state;
    private final int[] slots = new int[Patch.MAX_CELLS];
    private int[] slotOfMember = {};
    private Members members;
    private int period;

    public Router(ScanState state) {
        this.state = state;
    }

    /** Says whose cells come next. It must be called anew after a drain. */
    public void enter(Members members, int period) {
        this.members = members;
        this.period = period;
        int count = members.groups().length;
        if (slotOfMember.length < count) {
            slotOfMember = new int[count];
        }
        Arrays.fill(slotOfMember, 0, count, UNKNOWN);
        slotOfMember[0] = GroupState.NO_SLOT;
    }

    /** Element {@code i} of each feed is the value of {@code cells[i]}. A cell may come more than once. */
    public void add(int[] cells, int count, List<Feed> feeds) {
        for (int[] sheet : members.sheets()) {
            findSlots(sheet, cells, count);
            for (Feed feed : feeds) {
                feed.state().add(slots, feed.values(), count);
            }
        }
    }

    /** As {@link #add}, where {@code cells[i]} stands for {@code times[i]} cells of the same groups and values. */
    public void addRepeated(int[] cells, long[] times, int count, List<Feed> feeds) {
        for (int[] sheet : members.sheets()) {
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

    private void findSlots(int[] sheet, int[] cells, int count) {
        int[] known = slotOfMember;
        int[] found = slots;
        for (int i = 0; i < count; i++) {
            int slot = known[sheet[cells[i]]];
            found[i] = slot == UNKNOWN ? slotOf(sheet[cells[i]]) : slot;
        }
    }

    private int slotOf(int member) {
        if (slotOfMember[member] == UNKNOWN) {
            slotOfMember[member] = state.slotOf(period, members.groups()[member]);
        }
        return slotOfMember[member];
    }
}
