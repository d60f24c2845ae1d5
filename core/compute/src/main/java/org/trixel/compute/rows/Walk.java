package org.trixel.compute.rows;

import static org.trixel.piece.GridPatch.COLUMNS;

import org.trixel.compute.groups.GroupRuns;
import org.trixel.compute.groups.GroupSink;
import org.trixel.piece.GridPatch;
import org.trixel.piece.rows.Slots;

/** What a scan has in hand: one {@link Pass} down the lines of one driving patch. All its operators share this. */
@SuppressWarnings("NullAway.Init") // Set by enter().
final class Walk {
    final Line line = new Line();
    GridPatch patch;
    Layout layout;
    Pass pass;

    /** Differs from walk to walk. */
    long stamp;

    /** The line's rows that are being added, which have the same groups in space. */
    int firstRow;

    int endRow;

    /** By class of the pass: its slots in those rows. */
    final int[] sets = new int[Slots.MAX];

    void enter(GridPatch nextPatch, Layout nextLayout, Pass nextPass) {
        patch = nextPatch;
        layout = nextLayout;
        pass = nextPass;
        line.enter(pass.slots);
        stamp++;
        System.arraycopy(pass.slotsOfClass, 0, sets, 0, pass.classes);
    }

    /** Lets go of the patch, since a scan may wait long for its next tile. */
    @SuppressWarnings("NullAway") // It is not used before it is entered again.
    void leave() {
        patch = null;
    }

    void chooseRows(int first, int end) {
        firstRow = first;
        endRow = end;
        for (int set = 0; line.fold > 1 && set < pass.classes; set++) {
            sets[set] = pass.slotsOfClass[set] & line.slotsOf(first, end);
        }
    }

    /** Readies a sink for the totals of one class, given the counts of all classes. */
    void enter(GroupSink sink, GroupRuns runs, int set, int[] counts) {
        sink.enter(runs, layout.from, layout.to, pass.periods[set], pass.categories[set], counts, set * COLUMNS);
    }

    GroupRuns runs() {
        return layout.groups.runsOf(firstRow);
    }
}
