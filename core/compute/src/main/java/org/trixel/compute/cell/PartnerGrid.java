package org.trixel.compute.cell;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.eval.LayerCondition;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.compute.state.LongIndex;
import org.trixel.compute.task.RecentValues;
import org.trixel.compute.task.TileInput;
import org.trixel.job.Job;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tile;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Layer;
import org.trixel.piece.Patch;
import org.trixel.piece.codec.BlockBuffer;
import org.trixel.piece.codec.value.FrameReader;

/**
 * Indexes and caches one tile's patches of a rectilinear partner, for matches by row and column. {@link CellMatcher},
 * {@link RowMap} and stencils read the partner's values through it, by <i>block</i> and step. A block is the rectangle that a
 * {@link GridPatch} lies in, and a cell's <i>offset</i> is its place in that rectangle. Several patches, owned and
 * halo, may share a block at one step.
 *
 * <p>Many driving patches look into the same block, so open layers, decoded values and the outcomes of conditions are
 * cached, in bounded memory. Not thread-safe.
 */
public final class PartnerGrid {
    public static final int NO_STEP = PartnerSteps.NONE;

    /** Marks an offset for which the tile has no cell. No value is infinite. */
    private static final double ABSENT = Double.POSITIVE_INFINITY;

    /** For each kind of work that is kept, shared among the joins. */
    private static final long CACHE_BYTES = 16 << 20;

    private static final int NEARBY = 64;
    private static final int NEARBY_LAYERS = 16;

    private static final long[] NO_CELLS = new long[GridPatch.ROWS];

    /** Takes cells from the patches of a block. */
    interface Taker {
        boolean wantsMore();

        /** Whether it wants any cell of a patch's row bitmap. If so, {@link #take} gets that patch next. */
        boolean wantsAnyOf(long[] cells);

        boolean take(Layer layer, int step);
    }

    /** Takes the cells that one patch has of a row bitmap. */
    public interface ShareConsumer {
        /**
         * @param number tells the patch from the tile's others
         * @param firstStep the number that the patch's step 0 has
         */
        void accept(int number, GridPatch patch, int firstStep, long[] cells);
    }

    private record Source(int number, GridPatch patch, long[] rows) {}

    /**
     * One patch at some steps, and the next that lies in the same block at the same times.
     *
     * @param firstStep the number that the patch's step 0 has, or would have if its steps ran on without a gap
     * @param present the cells of this part and all the next
     */
    private record Part(
            Source source,
            int firstStep,
            long[] present,
            @Nullable Part next) {}

    private record LayerKey(int source, int layer, int bytes) {}

    private record OpenLayer(int source, int layer, Layer values) {}

    private record BlockKey(int block, int step, int layer) {}

    private record TestKey(int block, LayerCondition test) {}

    /** The outcome of a test in one block. Each step is tested when it is first asked for. */
    final class TestedBlock {
        private final int block;
        private final LayerCondition test;
        private final @Nullable Part[] parts;
        private final boolean[] isTested = new boolean[steps.count()];
        /** As {@link CellLink#carry} takes them. */
        private final long[] passed = scratch.zeros((steps.count() + 1) * GridPatch.ROWS);

        private TestedBlock(TestKey key) {
            block = key.block;
            test = key.test;
            parts = partsOf(block);
            Arrays.fill(passed, 0, GridPatch.ROWS, test.holdsForMissing() ? -1 : 0);
        }

        /**
         * Tests some steps, and returns the row bitmaps of the cells that pass: first for {@link #NO_STEP}, and then for
         * each step.
         *
         * @param needed a row bitmap of cells that the tile must have
         */
        @SuppressWarnings("ReferenceEquality") // Steps share the very same part where they can.
        long[] passed(int[] asked, int from, int to, long[] needed) {
            for (int end; from < to; from = end) {
                end = from + 1;
                if (asked[from] != NO_STEP) {
                    Part part = parts[asked[from]];
                    boolean areTested = isTested[asked[from]];
                    for (; end < to && asked[end] != NO_STEP && parts[asked[end]] == part; end++) {
                        areTested &= isTested[asked[end]];
                    }
                    RowBitmaps.subtract(needed, cellsOf(part), NO_CELLS, some, 0);
                    if (part == null || !RowBitmaps.isEmpty(some)) {
                        throw haloIsIncomplete();
                    }
                    if (!areTested) {
                        runTest(part, asked, from, end);
                    }
                }
            }
            return passed;
        }

        private void runTest(Part first, int[] asked, int from, int to) {
            for (Part part = first; part != null; part = part.next) {
                if (test.rulesOut(part.source.patch)) {
                    continue;
                }
                int untested = 0;
                for (int i = from; i < to; i++) {
                    untested |= isTested[asked[i]] ? 0 : 1 << asked[i] - part.firstStep;
                }
                // A patch that is tested whole is not needed again, so it is read into a buffer that stays in the
                // cache.
                GridPatch patch = part.source.patch;
                Layer layer = Integer.bitCount(untested) == patch.stepCount()
                        ? scratch.read(patch, test.layer())
                        : layerOf(part, test.layer());
                test.addPassing(layer, untested, part.source.rows, passed, CellLink.startOf(part.firstStep));
            }
            for (int i = from; i < to; i++) {
                isTested[asked[i]] = true;
            }
        }
    }

    private final Join join;
    private final Tile tile;
    private final PartnerSteps steps;
    private final LongIndex blocks = new LongIndex();
    /** By the block's number in {@link #blocks}, and by step. */
    private final List<@Nullable Part[]> parts = new ArrayList<>();

    private final RecentValues<LayerKey, Layer> layers;
    private final RecentValues<LayerKey, IndexedLayer> indexedLayers;
    private final RecentValues<BlockKey, double[]> values;
    private final RecentValues<TestKey, TestedBlock> tests;
    /** In front of {@link #values}, since neighbouring cells alternate between a few blocks and steps. */
    private final BlockKey[] nearbyKeys;

    private final TestedBlock[] nearbyTests;
    private final OpenLayer[] nearbyLayers;
    private final double[][] nearbyValues;
    private final long[] some = new long[GridPatch.ROWS];
    private final long[] unpicked = new long[GridPatch.ROWS];
    private final PartnerScratch scratch;
    private final BlockBuffer alignedBuffer = new BlockBuffer();
    private double[] decoded = {};
    private @Nullable OpenLayer aligned;
    private @Nullable CellPicker picker;

    public PartnerGrid(Job job, Join join, TileInput input) {
        this(job, join, input, new PartnerScratch());
    }

    public PartnerGrid(Job job, Join join, TileInput input, PartnerScratch scratch) {
        this.scratch = scratch;
        long share = CACHE_BYTES / Math.max(2, job.joins().size());
        layers = new RecentValues<>(share, (key, _) -> key.bytes, Layer::bytesHeld);
        indexedLayers = RecentValues.ofBytes(share, IndexedLayer::bytesHeld);
        values = RecentValues.ofBytes(share, block -> (long) Double.BYTES * block.length);
        tests = RecentValues.ofBytes(share / 2, block -> (long) Long.BYTES * block.passed.length);
        // These outlive the caches' entries, so they shrink with the caches' share.
        int sharers = Integer.highestOneBit(Math.max(1, job.joins().size() / 2));
        nearbyKeys = new BlockKey[NEARBY / sharers];
        nearbyValues = new double[nearbyKeys.length][];
        nearbyTests = new TestedBlock[nearbyKeys.length];
        nearbyLayers = new OpenLayer[Math.max(1, NEARBY_LAYERS / sharers)];
        this.join = join;
        this.tile = input.tile();
        List<Patch> patches = input.partners().getOrDefault(join.alias(), List.of());
        steps = new PartnerSteps(join.eligibility(), patches);
        int number = 0;
        for (boolean owned : new boolean[] {true, false}) {
            for (Patch patch : patches) {
                if (patch.isOwned() == owned && patch instanceof GridPatch grid) {
                    index(new Source(number++, grid, grid.rowMasks()));
                }
            }
        }
    }

    @SuppressWarnings("ReferenceEquality") // Parts and bitmaps are shared by identity.
    private void index(Source source) {
        GridPatch patch = source.patch;
        int number = blocks.add(blockOf(gridOf(join), patch.firstRow(), patch.firstColumn()));
        if (number == parts.size()) {
            MemoryAccount.current().add(MemoryUse.PARTNERS, (long) Integer.BYTES * steps.count());
            parts.add(new Part[steps.count()]);
        }
        Part[] byStep = parts.get(number);
        long[] times = patch.stepTimes();
        // Steps share the very same part where they can, so that a halo is checked once for them all.
        Part part = null;
        for (int step = 0, at = -1; step < times.length; step++) {
            at = steps.numberOf(times[step], at + 1);
            Part next = byStep[at];
            if (part == null || part.next != next || part.firstStep != at - step) {
                long[] present =
                        part != null && cellsOf(part.next) == cellsOf(next) ? part.present : union(next, source.rows);
                part = new Part(source, at - step, present, next);
            }
            byStep[at] = part;
        }
    }

    private static long[] cellsOf(@Nullable Part part) {
        return part == null ? NO_CELLS : part.present;
    }

    private static long[] union(@Nullable Part part, long[] rows) {
        if (part == null) {
            return rows;
        }
        long[] either = rows.clone();
        RowBitmaps.addAll(part.present, either);
        return either;
    }

    public static RectilinearGrid gridOf(Join join) {
        return (RectilinearGrid) join.dataset().schema().geometry();
    }

    public static int blockOf(RectilinearGrid grid, int row, int column) {
        return row / GridPatch.ROWS * Math.ceilDiv(grid.columns(), GridPatch.COLUMNS) + column / GridPatch.COLUMNS;
    }

    static int offsetOf(int row, int column) {
        return row % GridPatch.ROWS * GridPatch.COLUMNS + column % GridPatch.COLUMNS;
    }

    /** The step that a driving time is matched with, or {@link #NO_STEP}. */
    public int stepAt(long time) {
        return steps.closestTo(time);
    }

    public long timeOf(int step) {
        return steps.timeOf(step);
    }

    /** The steps that are eligible for a driving time, up to a number. */
    public int[] stepsAt(long time, int max) {
        return steps.eligibleFor(time, max);
    }

    /** A block's values, by offset. Each value that is used must go through {@link #present}. */
    double[] values(int block, int step, int layer) {
        int place = block + 5 * step + 23 * layer & nearbyKeys.length - 1;
        BlockKey key = nearbyKeys[place];
        if (key == null || key.block != block || key.step != step || key.layer != layer) {
            key = new BlockKey(block, step, layer);
            nearbyValues[place] = values.get(key, this::decode);
            nearbyKeys[place] = key;
        }
        return nearbyValues[place];
    }

    /** A block's values, by offset, but only for the cells of a row bitmap, and only until the next call. */
    double[] pick(int block, int step, int layer, long[] cells) {
        if (picker == null) {
            picker = new CellPicker();
        }
        System.arraycopy(cells, 0, unpicked, 0, unpicked.length);
        for (Part part = partsOf(block)[step]; !RowBitmaps.isEmpty(unpicked); part = part.next) {
            if (part == null) {
                throw haloIsIncomplete();
            }
            if (RowBitmaps.intersect(unpicked, part.source.rows, some) > 0) {
                picker.pick(layerOf(part, layer), step - part.firstStep, some);
                RowBitmaps.subtract(unpicked, some, NO_CELLS, unpicked, 0);
            }
        }
        return picker.block();
    }

    /**
     * The frame of the one patch of a block that has all of some cells, or null. It is valid until the next call. Such a
     * patch serves one driving patch, so it is read into a buffer that stays in the processor's cache, and is not kept.
     */
    @Nullable
    FrameReader frameWith(long[] cells, int block, int step, int layer) {
        for (Part part = partsOf(block)[step]; part != null; part = part.next) {
            Source source = part.source;
            RowBitmaps.subtract(cells, source.rows, NO_CELLS, some, 0);
            if (RowBitmaps.isEmpty(some)) {
                if (aligned == null || aligned.source != source.number || aligned.layer != layer) {
                    int before = alignedBuffer.capacity();
                    aligned = new OpenLayer(source.number, layer, source.patch.layer(layer, alignedBuffer));
                    MemoryAccount.current().add(MemoryUse.PARTNERS, alignedBuffer.capacity() - before);
                }
                return aligned.values.frame(step - part.firstStep);
            }
        }
        return null;
    }

    /** Offers the block's patches in turn, for as long as cells are wanted. Returns false if one could not be taken. */
    boolean offer(int block, int step, int layer, Taker taker) {
        for (Part part = partsOf(block)[step]; taker.wantsMore(); part = part.next) {
            if (part == null) {
                throw haloIsIncomplete();
            }
            if (taker.wantsAnyOf(part.source.rows) && !taker.take(layerOf(part, layer), step - part.firstStep)) {
                return false;
            }
        }
        return true;
    }

    /** Divides some cells of a block among its patches at a step. Returns the next step at which those patches are others. */
    @SuppressWarnings("ReferenceEquality") // Steps share the very same part where they can.
    public int divide(int block, int step, long[] cells, ShareConsumer shares) {
        Part[] byStep = partsOf(block);
        long[] open = cells.clone();
        for (Part part = byStep[step]; !RowBitmaps.isEmpty(open); part = part.next) {
            if (part == null) {
                throw haloIsIncomplete();
            }
            Source source = part.source;
            if (RowBitmaps.intersect(open, source.rows, some) > 0) {
                RowBitmaps.subtract(open, some, NO_CELLS, open, 0);
                shares.accept(source.number, source.patch, part.firstStep, some.clone());
            }
        }
        int end = step + 1;
        while (end < byStep.length && byStep[end] == byStep[step]) {
            end++;
        }
        return end;
    }

    /** A layer of a patch that {@link #divide} has given. */
    public IndexedLayer indexed(int number, GridPatch patch, int layer) {
        return indexedLayers.get(new LayerKey(number, layer, 0), _ -> new IndexedLayer(patch, layer));
    }

    public Match match() {
        return join.match();
    }

    double present(double value) {
        if (value == ABSENT) {
            throw haloIsIncomplete();
        }
        return value;
    }

    /** See {@link TestedBlock#passed}. */
    public long[] passed(int block, LayerCondition test, int[] asked, int from, int to, long[] needed) {
        return tested(block, test).passed(asked, from, to, needed);
    }

    TestedBlock tested(int block, LayerCondition test) {
        int place = block + test.hashCode() & nearbyTests.length - 1;
        TestedBlock found = nearbyTests[place];
        if (found == null || found.block != block || found.test != test) {
            found = nearbyTests[place] = tests.get(new TestKey(block, test), TestedBlock::new);
        }
        return found;
    }

    private double[] decode(BlockKey key) {
        double[] block = new double[Patch.MAX_CELLS];
        Part first = partsOf(key.block)[key.step];
        if (first != null && first.source.patch.cellCount() == Patch.MAX_CELLS) {
            layerOf(first, key.layer).decode(key.step - first.firstStep, block);
            return block;
        }
        Arrays.fill(block, ABSENT);
        decoded = decoded.length == 0 ? new double[Patch.MAX_CELLS] : decoded;
        for (Part part = first; part != null; part = part.next) {
            layerOf(part, key.layer).decode(key.step - part.firstStep, decoded);
            spread(part.source.rows, block);
        }
        return block;
    }

    private void spread(long[] rows, double[] block) {
        for (int row = 0, cell = 0; row < GridPatch.ROWS; row++) {
            for (long bits = rows[row]; bits != 0; bits &= bits + Long.lowestOneBit(bits)) {
                int column = Long.numberOfTrailingZeros(bits);
                int length = Long.numberOfTrailingZeros(~(bits >>> column));
                System.arraycopy(decoded, cell, block, row * GridPatch.COLUMNS + column, length);
                cell += length;
            }
        }
    }

    /** By step. */
    private @Nullable Part[] partsOf(int block) {
        int number = blocks.find(block);
        return number == LongIndex.ABSENT ? new Part[steps.count()] : parts.get(number);
    }

    private Layer layerOf(Part part, int layer) {
        Source source = part.source;
        int place = source.number + 7 * layer & nearbyLayers.length - 1;
        OpenLayer open = nearbyLayers[place];
        if (open == null || open.source != source.number || open.layer != layer) {
            int bytes = 1024 + Float.BYTES * source.patch.cellCount() * source.patch.stepCount();
            Layer values = layers.get(new LayerKey(source.number, layer, bytes), _ -> source.patch.layer(layer));
            open = nearbyLayers[place] = new OpenLayer(source.number, layer, values);
        }
        return open.values;
    }

    TrixelException haloIsIncomplete() {
        return haloIsIncomplete(tile, join);
    }

    /** A step covers its whole grid, so a hole is a fault in the tile's input, and never a missing partner. */
    public static TrixelException haloIsIncomplete(Tile tile, Join join) {
        return new TrixelException(
                ErrorCode.INTERNAL,
                "%s lacks cells of dataset '%s' that its halo should hold, so join '%s' has no exact answer.",
                tile,
                join.dataset().name(),
                join.alias());
    }
}
