package org.trixel.compute;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.eval.EntryEvaluator;
import org.trixel.compute.eval.ExpressionProgram;
import org.trixel.compute.quantile.KeyRange;
import org.trixel.compute.quantile.QuantileQuery;
import org.trixel.compute.quantile.QuantileSelection;
import org.trixel.compute.state.AggregateStates;
import org.trixel.compute.state.Bitmaps;
import org.trixel.compute.state.Carries;
import org.trixel.compute.state.Carry;
import org.trixel.compute.state.CellCounts;
import org.trixel.compute.state.FinishedGroups;
import org.trixel.compute.state.GroupTable;
import org.trixel.compute.state.StatePlan;
import org.trixel.compute.task.Partial;
import org.trixel.compute.task.TooManyGroups;
import org.trixel.compute.wire.WireReader;
import org.trixel.job.Job;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.RowsAndColumns;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;

/**
 * The reduce side of a job: merges the partials of one chunk of the result, in any order, and finishes its groups. A
 * node's {@code MergePasses} makes one for each chunk that it is given, and feeds it the partials that
 * {@link ChunkScan}s return. It does not check that each tile is added exactly once; the caller must.
 *
 * <pre>{@code
 * do {
 *     byte[] query = merge.quantileQuery();
 *     // Have every tile of the chunk scanned with that query, and add partials that cover each exactly once.
 * } while (merge.nextPass());
 * merge.finish(groupsPerBlock).forEach(block -> use(block.get()));
 * }</pre>
 *
 * <p>Only quantiles need more than one pass. Memory is charged to the current {@link MemoryAccount}; the constructor
 * charges the memory for making blocks. Used by one thread at a time, unless a method says otherwise. If any method
 * throws, the merge must be discarded.
 */
public final class ChunkMerge {
    private static final int TABLE_BYTES_PER_GROUP = 48;
    private static final long SPARE_PROGRAM_BYTES = 4 << 20;
    private static final int MAX_BANDS = 16;

    private final Job job;
    private final Chunk chunk;
    private final AggregateStates states;
    private final List<QuantileSelection> selections = new ArrayList<>();
    private final CellCounts cellCounts;
    /** Only for a sparse chunk. In a dense one, a group's index is its key. */
    private final GroupTable sparseGroups;

    private final Carries carries = new Carries();

    /** The keys of the bands that have been handed out. */
    private final BitSet closed = new BitSet();

    /** Only for a dense chunk: a bit for each group whose states have had anything merged. */
    private long[] merged = {};

    private volatile @Nullable FinishedGroups finished;
    private boolean hasRoom;
    private int passesDone;
    private QuantileQuery quantileQuery = QuantileQuery.FIRST;

    public ChunkMerge(Job job, Chunk chunk) {
        this.job = job;
        this.chunk = chunk;
        MemoryAccount.current().add(MemoryUse.FORMULAS, programBytes(job));
        StatePlan plan = new StatePlan(job.aggregates());
        states = new AggregateStates(plan);
        for (int rank = 0; rank < plan.ranks().size(); rank++) {
            int leader = plan.leaderOf(rank);
            selections.add(new QuantileSelection(
                    plan.ranks().get(rank).ofCount(), leader < rank ? selections.get(leader) : null));
        }
        cellCounts = new CellCounts(job);
        long bytesPerGroup = bytesPerGroup(job, plan);
        sparseGroups = new GroupTable(chunk, /* isPaged= */ false, bytesPerGroup, this::grow);
        if (!chunk.isSparse()) {
            MemoryAccount.current().raiseTo(MemoryUse.GROUPS, bytesPerGroup * GroupTable.maxGroups(chunk));
        }
    }

    /**
     * Takes a dense chunk's memory now rather than at its first use. Any thread may, while the first tiles are scanned.
     */
    public synchronized void makeRoom() {
        if (!hasRoom && !chunk.isSparse()) {
            // The last stays empty.
            grow(GroupTable.maxGroups(chunk) + 1);
            merged = new long[Math.ceilDiv(GroupTable.maxGroups(chunk), Long.SIZE)];
        }
        hasRoom = true;
    }

    /** The memory that a merge and its blocks are expected to take. Sums of values that span over 2^100 take more. */
    public static long bytesNeeded(Job job, Chunk chunk) {
        StatePlan plan = new StatePlan(job.aggregates());
        int groups = GroupTable.maxGroups(chunk);
        long bytesPerGroup = bytesPerGroup(job, plan) + (chunk.isSparse() ? TABLE_BYTES_PER_GROUP : 0);
        return programBytes(job)
                + groups * bytesPerGroup
                + QuantileQuery.bytesNeeded(groups, plan.ranks().size());
    }

    private static long bytesPerGroup(Job job, StatePlan plan) {
        return plan.bytesPerGroup() + (long) Double.BYTES * job.entries().size();
    }

    /** How many blocks may be made at once within {@link #bytesNeeded}, give or take a few megabytes. */
    public int maxBlocksAtOnce() {
        return (int) Math.max(1, SPARE_PROGRAM_BYTES / programBytes(job));
    }

    private static long programBytes(Job job) {
        return (long) Double.BYTES * ExpressionProgram.LENGTH * job.distinctSteps();
    }

    private void grow(int capacity) {
        states.forEach(state -> state.grow(capacity));
        selections.forEach(selection -> selection.grow(capacity));
    }

    /** The serialised {@link QuantileQuery} that the scans of this pass must be given. Empty in the first pass. */
    public byte[] quantileQuery() {
        return quantileQuery.toBytes();
    }

    public void add(Partial partial) {
        add(partial.bytes());
    }

    /** Takes the bytes of a {@link Partial} of this pass. Throws {@link TooManyGroups} if the chunk must be halved. */
    public synchronized void add(byte[] partial) {
        makeRoom();
        WireReader in = new WireReader(partial);
        in.require(in.readUnsigned() == quantileQuery.pass());
        // Later passes scan the same cells again.
        (quantileQuery.isFirst() && chunk.countsCells() ? cellCounts : new CellCounts(job)).merge(in);
        int[] groupIndexes = sparseGroups.readGroupIndexes(in.readLength(), in);
        checkOpen(groupIndexes);
        for (int i = 0; !chunk.isSparse() && i < groupIndexes.length; i++) {
            merged[groupIndexes[i] / Long.SIZE] |= 1L << groupIndexes[i];
        }
        if (quantileQuery.isFirst()) {
            states.forEach(state -> state.merge(groupIndexes, in));
        }
        int bucketLimit = quantileQuery.bucketLimit(GroupTable.maxGroups(chunk), selections.size());
        for (QuantileSelection selection : selections) {
            for (int groupIndex : groupIndexes) {
                selection.merge(groupIndex, in, bucketLimit);
            }
        }
        if (job.hasRunningValues()) {
            carries.merge(in);
        }
        if (!in.isAtEnd() && !chunk.isSparse()) {
            checkOpen(finishedGroups().read(in));
        }
        in.require(in.isAtEnd());
    }

    private FinishedGroups finishedGroups() {
        FinishedGroups groups = finished;
        if (groups == null) {
            double[][] empty = evaluator().evaluate(new int[] {groupCount()});
            groups = new FinishedGroups(
                    groupCount(),
                    Arrays.stream(empty).mapToDouble(entry -> entry[0]).toArray());
            finished = groups;
        }
        return groups;
    }

    /** The running values that the tiles added so far have left. The scans of the next tiles must be given them. */
    public List<Carry> carries() {
        return carries.latest();
    }

    /** To be called before the first tiles of other trixels, or of another pass. */
    public void dropCarries() {
        carries.clear();
    }

    private void checkOpen(int[] groupIndexes) {
        for (int i = 0; !closed.isEmpty() && i < groupIndexes.length; i++) {
            checkState(!closed.get(groupIndexes[i]), "A partial came for a group that was already finished");
        }
    }

    public boolean needsOnePass() {
        return selections.isEmpty();
    }

    /**
     * Parts of the chunk that may each be finished as soon as the tiles that touch it have been added. None, unless the
     * chunk is a large map that needs one pass.
     */
    public List<Chunk> bands(int minSpaceGroups) {
        long count = Math.min(MAX_BANDS, chunk.spaceCount() / minSpaceGroups);
        if (count < 2 || !needsOnePass() || !(chunk.grouping().space() instanceof RowsAndColumns)) {
            return List.of();
        }
        LongUnaryOperator edge = band -> chunk.firstSpace() + chunk.spaceCount() * band / count;
        return LongStream.range(0, count)
                .mapToObj(band -> chunk.withSpace(edge.applyAsLong(band), edge.applyAsLong(band + 1)))
                .toList();
    }

    /**
     * As {@link #finish(int)}, for one of the {@link #bands}. It and its work may run while partials are added for
     * others.
     */
    public synchronized List<Supplier<ResultBlock>> finish(Chunk band) {
        makeRoom();
        List<Supplier<ResultBlock>> blocks = new ArrayList<>();
        for (int period = band.firstPeriod(); period < band.endPeriod(); period++) {
            for (int category = band.firstCategory(); category < band.endCategory(); category++) {
                int from = (int) chunk.keyOf(period, category, band.firstSpace());
                int to = from + (int) band.spaceCount();
                closed.set(from, to);
                blocks.add(() -> denseBlock(from, to));
            }
        }
        return blocks;
    }

    /**
     * How much of the merge is done, given how much of this pass is. The number of passes is not known ahead, so each
     * stands for half of what is left.
     */
    public double progress(double ofPass) {
        return needsOnePass() ? ofPass : 1 - Math.scalb(1 - ofPass / 2, -passesDone);
    }

    /** Ends a pass, and says whether another is needed. */
    public boolean nextPass() {
        if (needsOnePass()) {
            return false;
        }
        passesDone++;
        makeRoom();
        selections.reversed().forEach(selection -> {
            YieldPoint.offer();
            selection.narrow();
        });
        MemoryAccount.current().release(MemoryUse.HISTOGRAMS);
        int[] open = IntStream.range(0, groupCount()).filter(this::isOpen).toArray();
        KeyRange[][] keyRanges = selections.stream()
                .map(selection ->
                        Arrays.stream(open).mapToObj(selection::keyRange).toArray(KeyRange[]::new))
                .toArray(KeyRange[][]::new);
        quantileQuery = new QuantileQuery(
                quantileQuery.pass() + 1,
                Arrays.stream(open).mapToLong(this::keyOf).toArray(),
                keyRanges);
        return open.length > 0;
    }

    private boolean isOpen(int groupIndex) {
        for (QuantileSelection selection : selections) {
            if (selection.keyRange(groupIndex) != null) {
                return true;
            }
        }
        return false;
    }

    /**
     * Only after {@link #nextPass} has returned false. Gives the work of making each block, in the result's order; that
     * may run on several threads at once. Sparse blocks have the groups with any value.
     */
    public List<Supplier<ResultBlock>> finish(int groupsPerBlock) {
        checkState(
                selections.isEmpty() || (!quantileQuery.isFirst() && quantileQuery.keys().length == 0),
                "Quantiles are open");
        makeRoom();
        long[] keys = IntStream.range(0, sparseGroups.size())
                .mapToLong(this::keyOf)
                .sorted()
                .toArray();
        List<Supplier<ResultBlock>> blocks = new ArrayList<>();
        long run = chunk.isSparse() ? groupCount() : chunk.runLength();
        for (int next = 0; next < groupCount(); ) {
            int from = next;
            int to = from + (int) Math.min(groupsPerBlock, run - from % run);
            next = to;
            blocks.add(() -> chunk.isSparse() ? sparseBlock(Arrays.copyOfRange(keys, from, to)) : denseBlock(from, to));
        }
        return blocks;
    }

    private ResultBlock denseBlock(int from, int to) {
        FinishedGroups others = finished;
        if (others == null) {
            int[] all = new int[to - from];
            for (int i = 0; i < all.length; i++) {
                all[i] = from + i;
            }
            return new ResultBlock.Dense(chunk.groupOf(from), evaluator().evaluate(all));
        }
        int[] keys = Bitmaps.list(merged, from, to);
        for (int key : keys) {
            checkState(!others.has(key), "A group that a holder finished had cells in another tile");
        }
        double[][] values = others.copyOfRange(from, to);
        double[][] own = evaluator().evaluate(keys);
        for (int entry = 0; entry < values.length; entry++) {
            for (int i = 0; i < keys.length; i++) {
                values[entry][keys[i] - from] = own[entry][i];
            }
        }
        return new ResultBlock.Dense(chunk.groupOf(from), values);
    }

    private ResultBlock sparseBlock(long[] keys) {
        return new ResultBlock.Sparse(
                Arrays.stream(keys).mapToInt(key -> (int) chunk.sliceOf(key)).toArray(),
                Arrays.stream(keys)
                        .map(key -> chunk.firstSpace() + key % chunk.spaceCount())
                        .toArray(),
                evaluator()
                        .evaluate(
                                Arrays.stream(keys).mapToInt(sparseGroups::find).toArray()));
    }

    private EntryEvaluator evaluator() {
        return states.evaluator(job, Lists.transform(selections, selection -> selection::answer));
    }

    private int groupCount() {
        return chunk.isSparse() ? sparseGroups.size() : GroupTable.maxGroups(chunk);
    }

    private long keyOf(int groupIndex) {
        return chunk.isSparse() ? sparseGroups.key(groupIndex) : groupIndex;
    }

    /** The chunk's driving cells. */
    public long cellsScanned() {
        return cellCounts.cellsScanned();
    }

    /** Those that hold a driving cell's centre, if the job groups by regions. */
    public BitSet occupiedRegions() {
        return cellCounts.occupiedRegions();
    }

    /** For every alias, in the job's order, how many of the chunk's driving cells had no partner. */
    public Map<String, Long> unmatched() {
        Map<String, Long> unmatched = new LinkedHashMap<>();
        for (int join = 0; join < job.joins().size(); join++) {
            unmatched.put(job.joins().get(join).alias(), cellCounts.unmatched(join));
        }
        return unmatched;
    }
}
