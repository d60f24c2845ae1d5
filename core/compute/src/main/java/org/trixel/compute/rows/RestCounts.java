package org.trixel.compute.rows;

import static org.trixel.piece.GridPatch.COLUMNS;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.groups.GroupRuns;
import org.trixel.compute.groups.GroupSink;
import org.trixel.compute.rows.loops.WordLoops;
import org.trixel.compute.state.ValueState;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/** Counts the cells of a {@link Formula}'s rest, for as long as they have one value, and then adds that so many times. */
final class RestCounts {
    private final ValueState state;
    private final Walk walk;
    private final GroupSink sink;

    /** By class and column. */
    private int[] counts = {};

    private double value;
    private @Nullable GroupRuns pending;

    RestCounts(ValueState state, Walk walk, GroupSink sink) {
        this.state = state;
        this.walk = walk;
        this.sink = sink;
    }

    void add(double next, int[] words, int[] entries) {
        if (next != value) {
            flush();
            value = next;
        }
        int length = walk.pass.classes * COLUMNS;
        if (counts.length < length) {
            MemoryAccount.current().add(MemoryUse.FORMULAS, (long) Integer.BYTES * (length - counts.length));
            counts = new int[length];
        }
        pending = walk.runs();
        WordLoops.best().count(words, entries, walk.sets, walk.pass.classes, counts);
    }

    void flush() {
        if (pending != null) {
            for (int set = 0; set < walk.pass.classes; set++) {
                walk.enter(sink, pending, set, counts);
                sink.addRepeated(state, value);
            }
            Arrays.fill(counts, 0, walk.pass.classes * COLUMNS, 0);
            pending = null;
        }
    }
}
