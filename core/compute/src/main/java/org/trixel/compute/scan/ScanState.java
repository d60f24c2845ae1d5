package org.trixel.compute.scan;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntToDoubleFunction;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.trixel.compute.eval.EntryEvaluator;
import org.trixel.compute.quantile.QuantileCandidates;
import org.trixel.compute.quantile.QuantileQuery;
import org.trixel.compute.state.AggregateStates;
import org.trixel.compute.state.Bitmaps;
import org.trixel.compute.state.CarryExchange;
import org.trixel.compute.state.CellCounts;
import org.trixel.compute.state.FinishedGroups;
import org.trixel.compute.state.GroupState;
import org.trixel.compute.state.GroupTable;
import org.trixel.compute.state.MergedState;
import org.trixel.compute.state.Moments;
import org.trixel.compute.state.PairState;
import org.trixel.compute.state.StatePlan;
import org.trixel.compute.state.ValueState;
import org.trixel.compute.task.Partial;
import org.trixel.compute.task.TileInput;
import org.trixel.compute.wire.WireReader;
import org.trixel.compute.wire.WireWriter;
import org.trixel.job.Job;
import org.trixel.job.expression.Expression;
import org.trixel.job.group.Chunk;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/**
 * The aggregation table of a {@code ChunkScan}: the state of every group that its {@link TileScanner} has met since the
 * last {@link #drain}, which serialises them as a {@link Partial}.
 *
 * <p>A partial holds the pass; the {@link CellCounts}; the number of groups that are not empty; a column of their keys;
 * and then each state for all of them. Those are the {@link AggregateStates}, in the first pass only, and then the
 * quantiles' {@link QuantileCandidates}. Then come the {@link Carry carries}, if the job has running values. Last, if
 * it has any, come the {@link FinishedGroups}, which are left out of all before.
 */
public final class ScanState {
    /** A state, and the expression whose values it takes. */
    public record Target(Expression argument, ValueState state) {}

    public record PairTarget(StatePlan.Pair arguments, PairState state) {}

    /** Carries the groups of another scan's partial over to this one's chunk. */
    public interface KeyTranslation {
        /** Replaces each key, given as its distance from the least, by one of this chunk, or a negative number for none. */
        void translate(long least, long[] keys);

        static KeyTranslation shiftedBy(long distance) {
            return (least, keys) -> {
                for (int i = 0; i < keys.length; i++) {
                    keys[i] += least + distance;
                }
            };
        }
    }

    private final Job job;
    private final Chunk chunk;
    private final QuantileQuery quantileQuery;
    private final List<Target> targets = new ArrayList<>();
    private final List<QuantileCandidates> firstPassQuantiles = new ArrayList<>();
    /** After the first pass of a dense chunk, the groups in space that are open in any period, counted from its first. */
    private final BitSet openInSpace = new BitSet();

    private final List<PairTarget> pairTargets = new ArrayList<>();

    /** Where the pairs' states stand among the others, in a partial. */
    private final int firstRankTarget;

    /** For each rank. They return their raw bytes. */
    private final List<ToIntFunction<int[]>> rankWriters = new ArrayList<>();

    private final CellCounts cellCounts;
    private final GroupTable groups;
    private Optional<WholeGroupFinder> wholeGroups;
    private final Supplier<EntryEvaluator> evaluator;
    private final boolean isMergerAtSite;
    private boolean finishesGroups;
    private boolean repeatsHistograms = true;
    private final CarryExchange carries = new CarryExchange();
    private final WireWriter out = new WireWriter();
    private Runnable flush = () -> {};
    private long drains;

    public ScanState(Job job, Chunk chunk, byte[] queryBytes, boolean mayShareValues) {
        StatePlan plan = new StatePlan(job.aggregates());
        this.job = job;
        this.chunk = chunk;
        isMergerAtSite = mayShareValues;
        if (queryBytes.length > 0) {
            MemoryAccount.current().raiseTo(MemoryUse.GROUPS, QuantileQuery.BYTES_PER_WIRE_BYTE * queryBytes.length);
        }
        this.quantileQuery = QuantileQuery.parse(queryBytes, plan.ranks().size());
        this.cellCounts = new CellCounts(job);
        AggregateStates aggregates = new AggregateStates(plan);
        if (quantileQuery.isFirst()) {
            aggregates.forEach(
                    (argument, moments) -> targets.add(new Target(argument, moments)),
                    (pair, state) -> pairTargets.add(new PairTarget(pair, state)));
        }
        firstRankTarget = targets.size();
        List<IntToDoubleFunction> answers = addQuantiles(plan);
        groups = new GroupTable(
                chunk,
                quantileQuery.isFirst() && !chunk.isSparse(),
                plan.bytesPerGroup(),
                capacity -> states().forEach(state -> state.grow(capacity)));
        wholeGroups = firstPassQuantiles.isEmpty() ? Optional.empty() : WholeGroupFinder.of(job, chunk);
        evaluator = Suppliers.memoize(() -> aggregates.evaluator(job, answers));
        clearGroups();
        for (int i = 0; !chunk.isSparse() && i < quantileQuery.keys().length; i++) {
            openInSpace.set((int) (quantileQuery.keys()[i] % chunk.spaceCount()));
        }
    }

    /** Returns the answers of each rank. */
    private List<IntToDoubleFunction> addQuantiles(StatePlan plan) {
        int quantiles = plan.ranks().size();
        int listers = (int)
                IntStream.range(0, quantiles).map(plan::leaderOf).distinct().count();
        List<IntToDoubleFunction> answers = new ArrayList<>();
        Map<Expression, QuantileCandidates> leaders = new HashMap<>();
        for (int quantile = 0; quantile < quantiles; quantile++) {
            StatePlan.Rank rank = plan.ranks().get(quantile);
            QuantileCandidates leader = leaders.get(rank.argument());
            if (leader != null) {
                QuantileCandidates.Follower follower = leader.follow(rank.ofCount());
                answers.add(follower::answer);
                rankWriters.add(groupIndexes -> follower.write(groupIndexes, repeatsHistograms, out));
                continue;
            }
            QuantileCandidates candidates = new QuantileCandidates(
                    quantileQuery,
                    quantile,
                    quantiles,
                    listers,
                    rank.ofCount(),
                    GroupTable.maxGroups(chunk),
                    isMergerAtSite);
            if (quantileQuery.isFirst()) {
                firstPassQuantiles.add(candidates);
                leaders.put(rank.argument(), candidates);
            }
            targets.add(new Target(rank.argument(), candidates));
            answers.add(candidates::answer);
            rankWriters.add(groupIndexes -> candidates.write(groupIndexes, out));
        }
        return answers;
    }

    /** In the order in which a partial holds them. */
    private List<GroupState> states() {
        List<GroupState> states = new ArrayList<>(Lists.transform(targets, Target::state));
        states.addAll(firstRankTarget, Lists.transform(pairTargets, PairTarget::state));
        return states;
    }

    /** The next tiles will need about as much room, and these arrays are in the processor's cache. */
    private void clearGroups() {
        states().forEach(state -> state.clear(groups.size()));
        MemoryAccount.current().release(MemoryUse.HISTOGRAMS, MemoryUse.WIDE_SUMS);
        if (!quantileQuery.isFirst() && groups.size() > 0) {
            return;
        }
        groups.clear();
        wholeGroups.ifPresent(WholeGroupFinder::clear);
        // So that a group index is also an index into the query's key ranges.
        for (long key : quantileQuery.keys()) {
            groups.add(key);
        }
    }

    public Chunk chunk() {
        return chunk;
    }

    /**
     * From now on, a {@link #drain} gives the final values of whole groups in place of their states, unless those would be
     * larger, or are for another site, to which their bytes were estimated as states. Each such partial must hold all of its tiles' cells.
     */
    public void finishWholeGroups() {
        finishesGroups = isMergerAtSite
                && (long) Double.BYTES * job.entries().size() <= new StatePlan(job.aggregates()).bytesPerGroup();
        if (finishesGroups && wholeGroups.isEmpty() && quantileQuery.isFirst() && WholeGroupFinder.mayPay(job, chunk)) {
            wholeGroups = WholeGroupFinder.of(job, chunk);
        }
    }

    /** From now on, the first pass gives one histogram of a group for all the ranks of an expression. */
    public void shareHistograms() {
        repeatsHistograms = false;
    }

    /** Before a scanner is given the tile. */
    public void enter(TileInput tile) {
        wholeGroups.ifPresent(whole -> whole.add(tile));
    }

    /** Empty unless the driver is rectilinear, its groups form a map, and this pass has a use for it. */
    public Optional<WholeGroupFinder> wholeGroups() {
        return wholeGroups;
    }

    public List<Target> targets() {
        return targets;
    }

    public List<PairTarget> pairTargets() {
        return pairTargets;
    }

    /** One for each expression that has ranks, and none in a later pass. */
    public List<QuantileCandidates> firstPassQuantiles() {
        return firstPassQuantiles;
    }

    /** Whether a group in space is the chunk's, and this pass has any use for its cells. Not for groups by trixel. */
    public boolean needsSpace(long group) {
        return chunk.holdsSpace(group)
                && (quantileQuery.isFirst() || openInSpace.get((int) (group - chunk.firstSpace())));
    }

    /** {@link GroupState#NO_GROUP} for a group that it has not met. */
    public int findGroupIndex(long key) {
        return groups.find(key);
    }

    public CarryExchange carries() {
        return carries;
    }

    public CellCounts cellCounts() {
        return cellCounts;
    }

    /** {@link GroupState#NO_GROUP} for a group that this pass does not ask about. */
    public int groupIndexOf(long key) {
        return quantileQuery.isFirst() ? groups.add(key) : groups.find(key);
    }

    /** As {@link #groupIndexOf} for each of the {@link LocalGroups#groups} but the first, plus an offset. */
    void findGroupIndexes(long[] spaceGroups, long offset, int[] groupIndexes) {
        if (quantileQuery.isFirst()) {
            groups.addAll(spaceGroups, 1, offset, groupIndexes);
            return;
        }
        for (int i = 1; i < spaceGroups.length; i++) {
            groupIndexes[i] = spaceGroups[i] == PatchGrouping.OUTSIDE
                    ? GroupState.NO_GROUP
                    : groups.find(spaceGroups[i] + offset);
        }
    }

    /** Each makes all group indexes void. */
    long drains() {
        return drains;
    }

    /** Gives the index of each of some groups in space, plus an offset. Only in the first pass. */
    public void indexGroups(long[] spaceGroups, long offset, int[] groupIndexes) {
        groups.addAll(spaceGroups, 0, offset, groupIndexes);
    }

    /** For a scanner that holds totals back from tile to tile. */
    public void beforeEachDrain(Runnable flush) {
        this.flush = flush;
    }

    /** For the merger. */
    public Partial drain() {
        return drain(finishesGroups);
    }

    /** A partial that finishes no group, so that it may be added to another scan. */
    public byte[] drainStates() {
        return drain(false).bytes();
    }

    private Partial drain(boolean finishes) {
        flush.run();
        drains++;
        out.clear();
        out.writeUnsigned(quantileQuery.pass());
        cellCounts.drain(out);
        long[] filled = filledGroups();
        long[] finished = finishes ? takeFinished(filled) : new long[0];
        int[] groupIndexes = Bitmaps.list(filled, 0, groups.size());
        out.writeUnsigned(groupIndexes.length);
        groups.writeKeys(groupIndexes, out);
        int rawBytes = 0;
        for (GroupState state : states()) {
            rawBytes += state instanceof QuantileCandidates ? 0 : state.write(groupIndexes, out);
            chargePartial();
        }
        for (ToIntFunction<int[]> writer : rankWriters) {
            rawBytes += writer.applyAsInt(groupIndexes);
            chargePartial();
        }
        rawBytes += job.hasRunningValues() ? carries.drain(out) : 0;
        if (Bitmaps.count(finished) > 0) {
            FinishedGroups.write(
                    groups, finished, evaluator.get().evaluate(Bitmaps.list(finished, 0, groups.size())), out);
        }
        chargePartial();
        clearGroups();
        return new Partial(out.toBytes(), rawBytes);
    }

    /** The buffer doubles as it grows, and is then copied. */
    private void chargePartial() {
        MemoryAccount.current().raiseTo(MemoryUse.PARTIALS, 3L * out.size());
    }

    /** Adds all of a partial of the same aggregates, of which none is a quantile. Each group must have a key here. */
    public void add(byte[] partial, KeyTranslation keys) {
        read(partial, cellCounts, keys, (in, found) -> state -> ((MergedState) state).merge(found, in));
    }

    /** Adds a partial of {@link Moments} alone, without its cell counts. */
    public void addGroups(byte[] partial, KeyTranslation keys) {
        read(partial, new CellCounts(job), keys, (in, found) -> state -> ((Moments) state).merge(found, in));
    }

    /** The inverse of {@link #addGroups}. */
    public void subtractGroups(byte[] partial, KeyTranslation keys) {
        read(partial, new CellCounts(job), keys, (in, found) -> state -> ((Moments) state).subtract(found, in));
    }

    /** Takes out cells that were added before, if every aggregate reads this one value alone. Skips negative keys. */
    public void subtractCells(long[] keys, double[] values) {
        int[] groupIndexes = new int[keys.length];
        groups.addAll(keys, 0, 0, groupIndexes);
        for (Target target : targets) {
            for (int cell = 0; cell < keys.length; cell++) {
                double stored = values[cell];
                double value = target.argument().evaluate(_ -> stored);
                if (groupIndexes[cell] != GroupState.NO_GROUP && !Double.isNaN(value)) {
                    ((Moments) target.state()).subtract(groupIndexes[cell], value);
                }
            }
        }
    }

    /** Has the scanner, which must not exist yet, feed one more state. */
    public void addTarget(Expression argument, ValueState state) {
        targets.add(new Target(argument, state));
    }

    public long keyOf(int groupIndex) {
        return groups.key(groupIndex);
    }

    private void read(
            byte[] partial,
            CellCounts counts,
            KeyTranslation translation,
            BiFunction<WireReader, int[], Consumer<GroupState>> stateReaders) {
        WireReader in = new WireReader(partial);
        in.require(in.readUnsigned() == quantileQuery.pass());
        counts.merge(in);
        int[] groupIndexes = new int[in.readLength()];
        long least = in.readUnsigned();
        long[] keys = in.readColumn(groupIndexes.length);
        translation.translate(least, keys);
        groups.addAll(keys, 0, 0, groupIndexes);
        states().forEach(stateReaders.apply(in, groupIndexes));
        in.require(in.isAtEnd());
    }

    private long[] filledGroups() {
        long[] filled = new long[Math.ceilDiv(groups.size(), Long.SIZE)];
        states().forEach(state -> state.markFilled(filled, groups.size()));
        return filled;
    }

    /** Moves the group indexes that can be finished here to a bitmap of their own. */
    private long[] takeFinished(long[] filled) {
        long[] whole = wholeGroups.map(found -> found.keys().toLongArray()).orElse(new long[0]);
        long[] finished = new long[filled.length];
        for (int first = 0; whole.length > 0 && first < groups.size(); first += GroupTable.PAGE) {
            long page = Bitmaps.pageAt(filled, first) & Bitmaps.pageAt(whole, (int) groups.key(first));
            for (QuantileCandidates quantile : firstPassQuantiles) {
                for (long left = page; left != 0; left &= left - 1) {
                    page ^= quantile.hasAnswer(first + Long.numberOfTrailingZeros(left)) ? 0 : Long.lowestOneBit(left);
                }
            }
            finished[first / Long.SIZE] |= page << first;
            filled[first / Long.SIZE] ^= page << first;
        }
        return finished;
    }

    /** How many have a value. */
    public int filledGroupCount() {
        return Bitmaps.count(filledGroups());
    }

    /** How many group indexes it has handed out. Empty groups of a page have them too. */
    public int groupCount() {
        return groups.size();
    }

    public long bytesHeld() {
        return groups.bytesHeld()
                + carries.bytesHeld()
                + states().stream().mapToLong(GroupState::bytesHeld).sum();
    }
}
