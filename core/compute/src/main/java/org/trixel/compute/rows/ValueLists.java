package org.trixel.compute.rows;

import static org.trixel.piece.rows.Sheet.LANES;

import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.eval.ExpressionProgram;
import org.trixel.compute.groups.GroupRuns;
import org.trixel.compute.rows.loops.RegisterLoops;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.state.PairState;
import org.trixel.compute.state.ValueState;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;

/** Lists the kept cells of a register with their groups, run by run, for the states that take values one by one. */
final class ValueLists {
    private static final int LENGTH = ExpressionProgram.LENGTH;

    private final ScanState state;
    private final Walk walk;
    private int[] groupIndexes = {};
    private double[] firsts = {};
    private double[] seconds = {};

    ValueLists(ScanState state, Walk walk) {
        this.state = state;
        this.walk = walk;
    }

    void add(ValueState target, double[] register, int[] entries) {
        list(register, null, entries, count -> target.add(groupIndexes, firsts, count));
    }

    void add(PairState target, double[] register, double[] second, int[] entries) {
        list(register, second, entries, count -> target.add(groupIndexes, firsts, seconds, count));
    }

    private void list(double[] register, double @Nullable [] second, int[] entries, IntConsumer taker) {
        if (firsts.length == 0) {
            MemoryAccount.current().add(MemoryUse.FORMULAS, (2L * Double.BYTES + Integer.BYTES) * 2 * LENGTH);
            groupIndexes = new int[2 * LENGTH + LANES];
            firsts = new double[groupIndexes.length];
            seconds = new double[groupIndexes.length];
        }
        GroupRuns runs = walk.runs();
        Pass pass = walk.pass;
        // The same loops must list both of a pair.
        RegisterLoops loops = RegisterLoops.best();
        int[] keep = walk.line.keep;
        int any = entries[0] | entries[1] | entries[2] | entries[3];
        int count = 0;
        for (int set = 0; set < pass.classes; set++) {
            int slots = walk.sets[set] & any;
            long keyOffset = state.chunk().keyOf(pass.periods[set], pass.categories[set], 0);
            for (int run = 0; slots != 0 && run < runs.count(); run++) {
                int end = loops.list(register, entries, keep, slots, runs.start(run), runs.end(run), firsts, count);
                if (end > count) {
                    if (second != null) {
                        var _ = loops.list(
                                second, entries, keep, slots, runs.start(run), runs.end(run), seconds, count);
                    }
                    Arrays.fill(groupIndexes, count, end, state.groupIndexOf(keyOffset + runs.group(run)));
                    count = end;
                }
                // Only regions that overlap list a cell twice.
                if (count > LENGTH) {
                    YieldPoint.offer();
                    taker.accept(count);
                    count = 0;
                }
            }
        }
        if (count > 0) {
            taker.accept(count);
        }
    }
}
