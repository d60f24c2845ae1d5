package org.trixel.compute.scan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.trixel.compute.quantile.KeyRange;
import org.trixel.compute.quantile.QuantileCandidates;
import org.trixel.compute.quantile.QuantileQuery;
import org.trixel.compute.state.CellCounts;
import org.trixel.compute.state.GroupState;
import org.trixel.compute.state.GroupTable;
import org.trixel.compute.state.Moments;
import org.trixel.compute.state.StatePlan;
import org.trixel.compute.task.Partial;
import org.trixel.compute.wire.WireWriter;
import org.trixel.job.Job;
import org.trixel.job.expression.Expression;
import org.trixel.job.group.Chunk;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/**
 * All that a scan has gathered since it was last drained.
 *
 * <p>A partial is: the pass; the {@link CellCounts}; the number of groups that are not empty; a column of their keys; and
 * then each state for all of them. The states are the {@link Moments}, in the first pass only, and then
 * the quantiles' {@link QuantileCandidates}.
 */
public final class ScanState {
    /** A state, and the expression whose values it takes. */
    public record Target(Expression argument, GroupState state) {}

    private final Chunk chunk;
    private final QuantileQuery quantileQuery;
    private final List<Target> targets = new ArrayList<>();
    private final CellCounts cellCounts;
    private final GroupTable groups;
    private final WireWriter out = new WireWriter();

    public ScanState(Job job, Chunk chunk, byte[] questionBytes, boolean mayShareValues) {
        StatePlan plan = new StatePlan(job.aggregates());
        int quantiles = plan.quantiles().size();
        this.chunk = chunk;
        if (questionBytes.length > 0) {
            MemoryAccount.current().raiseTo(MemoryUse.GROUPS, QuantileQuery.BYTES_PER_WIRE_BYTE * questionBytes.length);
        }
        this.quantileQuery = QuantileQuery.parse(questionBytes, quantiles);
        this.cellCounts = new CellCounts(job.joins().size());
        if (quantileQuery.isFirst()) {
            plan.newMoments().forEach((argument, moments) -> targets.add(new Target(argument, moments)));
        }
        int bucketLimit = quantileQuery.bucketLimit(GroupTable.mostGroups(chunk), quantiles);
        for (int quantile = 0; quantile < quantiles; quantile++) {
            KeyRange[] windows = quantileQuery.isFirst() ? null : quantileQuery.windows()[quantile];
            QuantileCandidates candidates = new QuantileCandidates(
                    slot -> windows == null ? KeyRange.ALL : windows[slot], bucketLimit, mayShareValues);
            targets.add(new Target(plan.quantiles().get(quantile).argument(), candidates));
        }
        groups = new GroupTable(
                chunk,
                plan.bytesPerGroup(),
                capacity -> targets.forEach(target -> target.state().grow(capacity)));
        clearGroups();
    }

    /** The next tiles will need about as much room, and these arrays are in the processor's cache. */
    private void clearGroups() {
        targets.forEach(target -> target.state().clear(groups.size()));
        groups.clear();
        MemoryAccount.current().release(MemoryUse.HISTOGRAMS, MemoryUse.WIDE_SUMS);
        // So that a slot is also an index into the question's windows.
        for (long key : quantileQuery.keys()) {
            groups.add(key);
        }
    }

    public Chunk chunk() {
        return chunk;
    }

    public List<Target> targets() {
        return targets;
    }

    public CellCounts cellCounts() {
        return cellCounts;
    }

    /** {@link GroupState#NO_SLOT} for a group that this pass does not ask about. */
    int slotOf(int period, long spaceGroup) {
        long key = GroupTable.keyOf(chunk, period, spaceGroup);
        return quantileQuery.isFirst() ? groups.add(key) : groups.find(key);
    }

    public Partial drain() {
        out.clear();
        out.writeUnsigned(quantileQuery.pass());
        cellCounts.drain(out);
        int[] slots = filledSlots();
        out.writeUnsigned(slots.length);
        groups.writeKeys(slots, out);
        int rawBytes = 0;
        for (Target target : targets) {
            rawBytes += target.state().write(slots, out);
            // The buffer doubles as it grows, and is then copied.
            MemoryAccount.current().raiseTo(MemoryUse.PARTIALS, 3L * out.size());
        }
        clearGroups();
        return new Partial(out.toBytes(), rawBytes);
    }

    private int[] filledSlots() {
        boolean[] filled = new boolean[groups.size()];
        targets.forEach(target -> target.state().markFilled(filled));
        int[] slots = new int[filled.length];
        int count = 0;
        for (int slot = 0; slot < filled.length; slot++) {
            slots[count] = slot;
            count += filled[slot] ? 1 : 0;
        }
        return Arrays.copyOf(slots, count);
    }

    public int groupCount() {
        return groups.size();
    }

    public long bytesHeld() {
        return groups.bytesHeld()
                + targets.stream()
                        .mapToLong(target -> target.state().bytesHeld())
                        .sum();
    }
}
