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

        /** For a program whose first outputs are the targets' arguments. */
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
    private Placement placement;
    private int period;

    public Router(ScanState state) {
        this.state = state;
    }

    /** Says whose cells come next. It must be called anew after a drain. */
    public void enter(Placement placement, int period) {
        this.placement = placement;
        this.period = period;
        if (slotOfMember.length < placement.memberCount()) {
            slotOfMember = new int[placement.memberCount()];
        }
        Arrays.fill(slotOfMember, 0, placement.memberCount(), UNKNOWN);
        slotOfMember[0] = GroupState.NO_SLOT;
    }

    /** Element {@code i} of each feed is the value of {@code cells[i]}. */
    public void add(int[] cells, int count, List<Feed> feeds) {
        for (int[] sheet : placement.sheets()) {
            findSlots(sheet, cells, count);
            for (Feed feed : feeds) {
                feed.state().add(slots, feed.values(), count);
            }
        }
    }

    /** As {@link #add}, where {@code cells[i]} stands for {@code times[i]} cells of the same groups and values. */
    public void addRepeated(int[] cells, long[] times, int count, List<Feed> feeds) {
        for (int[] sheet : placement.sheets()) {
            findSlots(sheet, cells, count);
            for (Feed feed : feeds) {
                feed.state().addRepeated(slots, feed.values(), times, count);
            }
        }
    }

    private void findSlots(int[] sheet, int[] cells, int count) {
        for (int i = 0; i < count; i++) {
            int member = sheet[cells[i]];
            int slot = slotOfMember[member];
            if (slot == UNKNOWN) {
                slot = slotOfMember[member] = state.slotOf(period, placement.groupOf(member));
            }
            slots[i] = slot;
        }
    }
}
