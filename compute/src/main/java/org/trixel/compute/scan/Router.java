package org.trixel.compute.scan;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.trixel.compute.eval.Program;
import org.trixel.compute.state.GroupState;
import org.trixel.compute.state.SlotRuns;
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
    private final SlotRuns runs = new SlotRuns(Patch.MAX_CELLS);
    private final int[] runEnds = new int[Patch.MAX_CELLS];
    private int[] slotOfMember = {};
    private Placement placement;
    private int period;
    /** Whether {@link #runs} are those of all of the patch's cells, which a dense field asks for at every step. */
    private boolean runsCoverPatch;

    public Router(ScanState state) {
        this.state = state;
    }

    /** Says whose cells come next. It must be called anew after a drain. */
    public void enter(Placement placement, int period) {
        this.placement = placement;
        this.period = period;
        runsCoverPatch = false;
        if (slotOfMember.length < placement.memberCount()) {
            slotOfMember = new int[placement.memberCount()];
        }
        Arrays.fill(slotOfMember, 0, placement.memberCount(), UNKNOWN);
        slotOfMember[0] = SlotRuns.NO_SLOT;
    }

    /** Element {@code i} of each feed is the value of {@code cells[i]}. There is at least one cell, and they ascend. */
    public void add(int[] cells, int count, List<Feed> feeds) {
        for (int[] sheet : placement.sheets()) {
            boolean coversPatch = count == sheet.length && placement.sheets().size() == 1;
            if (!coversPatch || !runsCoverPatch) {
                findRuns(sheet, cells, count);
            }
            runsCoverPatch = coversPatch;
            for (Feed feed : feeds) {
                feed.state().add(runs, feed.values());
            }
        }
    }

    /** As {@link #add}, where {@code cells[i]} stands for {@code times[i]} cells of the same groups and values. */
    public void addRepeated(int[] cells, long[] times, int count, List<Feed> feeds) {
        for (int[] sheet : placement.sheets()) {
            for (Feed feed : feeds) {
                for (int i = 0; i < count; i++) {
                    int slot = Double.isNaN(feed.values()[i]) ? SlotRuns.NO_SLOT : slotOf(sheet[cells[i]]);
                    if (slot != SlotRuns.NO_SLOT) {
                        feed.state().addRepeated(slot, feed.values()[i], times[i]);
                    }
                }
            }
        }
    }

    private void findRuns(int[] sheet, int[] cells, int count) {
        int lastRun = 0;
        int lastMember = sheet[cells[0]];
        for (int i = 0; i < count; i++) {
            int member = sheet[cells[i]];
            // Runs end at random, so a branch here would be mispredicted.
            lastRun += -(member ^ lastMember) >>> 31;
            runEnds[lastRun] = i + 1;
            lastMember = member;
        }
        runs.clear();
        for (int run = 0; run <= lastRun; run++) {
            runs.add(slotOf(sheet[cells[runEnds[run] - 1]]), runEnds[run]);
        }
    }

    private int slotOf(int member) {
        if (slotOfMember[member] == UNKNOWN) {
            slotOfMember[member] = state.slotOf(period, placement.groupOf(member));
        }
        return slotOfMember[member];
    }
}
