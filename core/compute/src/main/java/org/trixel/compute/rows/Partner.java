package org.trixel.compute.rows;

import static java.util.Objects.requireNonNull;
import static org.trixel.piece.GridPatch.ROWS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.cell.PartnerGrid;
import org.trixel.compute.cell.PartnerSteps;
import org.trixel.compute.match.search.QueryPoints;
import org.trixel.compute.task.RecentValues;
import org.trixel.compute.task.TileInput;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tile;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Patch;
import org.trixel.piece.rows.Slots;

/**
 * Indexes one tile's patches of a rectilinear partner, by <i>block</i> and step. A block is the rectangle that a {@link
 * GridPatch} lies in. Several patches, owned and halo, may share a block at one step.
 */
final class Partner {
    private static final long BLOCK_BYTES = 1 << 20;

    /** A patch, with the number of each of its steps. */
    static final class Held {
        final GridPatch patch;
        final Slots slots;
        final long[] rows;

        /** The logarithm of the rows in a line, and a word with the first slot of each. */
        final int foldBits;

        final int eachRow;
        private final int[] numbers;

        private Held(GridPatch patch, int[] numbers) {
            this.patch = patch;
            this.slots = patch.slots();
            this.numbers = numbers;
            rows = patch.rowMasks();
            foldBits = Integer.numberOfTrailingZeros(slots.fold());
            eachRow = slots.ofSteps(1);
        }

        int firstSlotOf(int row) {
            return (row & (1 << foldBits) - 1) * slots.steps();
        }
    }

    /** Some stored steps of a patch, as bits, which go to the levels that are so much higher; and those of all its shares. */
    record Share(Held held, int steps, int shift, int stepsOfPatch) {
        int levels() {
            return Integer.rotateLeft(steps, shift);
        }
    }

    /**
     * What a block has of some levels.
     *
     * @param complete a row bitmap of the cells that it has at all of them
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
    record Block(List<Share> shares, long[] complete) {}

    @SuppressWarnings("ArrayRecordComponent") // The very same array is meant.
    private record BlockKey(int block, int[] numbers) {}

    final Join join;
    final RectilinearGrid grid;
    private final Map<Integer, List<Held>> patches = new HashMap<>();
    private final RecentValues<BlockKey, Block> blocks =
            RecentValues.ofBytes(BLOCK_BYTES, block -> 400 + 32L * block.shares.size());

    /** The steps that any driving step of the tile is matched with. */
    private final BitSet needed = new BitSet();

    private final List<Runnable> caches = new ArrayList<>();
    private @Nullable PartnerSteps steps;
    private @Nullable Tile tile;

    Partner(Join join) {
        this.join = join;
        grid = PartnerGrid.gridOf(join);
    }

    void enter(TileInput input) {
        List<Patch> all = input.partners().getOrDefault(join.alias(), List.of());
        PartnerSteps numbered = new PartnerSteps(join.eligibility(), all);
        IdentityHashMap<long[], int[]> numbers = new IdentityHashMap<>();
        for (Patch each : all) {
            GridPatch patch = (GridPatch) each;
            patches.computeIfAbsent(blockOf(patch.firstRow(), patch.firstColumn()), _ -> new ArrayList<>())
                    .add(new Held(patch, numbers.computeIfAbsent(patch.stepTimes(), numbered::numbersOf)));
        }
        steps = numbered;
        tile = input.tile();
    }

    /** Has a cache of this tile's cells cleared when the tile is left. */
    void onLeaving(Runnable clear) {
        caches.add(clear);
    }

    void leave() {
        patches.clear();
        blocks.clear();
        needed.clear();
        caches.forEach(Runnable::run);
        steps = null;
    }

    int blockOf(int row, int column) {
        return PartnerGrid.blockOf(grid, row, column);
    }

    /** The steps that count for a driving step, up to a number. All must be asked for before any cell is read. */
    int[] match(Patch driver, int step, int max) {
        long time = QueryPoints.timeOfStep(join, driver, step);
        int[] found;
        if (join.match() instanceof Match.Reducing) {
            found = requireNonNull(steps).eligibleFor(time, max);
        } else {
            int closest = requireNonNull(steps).closestTo(time);
            found = closest == PartnerSteps.NONE ? new int[0] : new int[] {closest};
        }
        for (int number : found) {
            needed.set(number);
        }
        return found;
    }

    /** A bit for each of a patch's stored steps that the tile has any use for. */
    int neededSteps(Held held) {
        int found = 0;
        for (int step = 0; step < held.numbers.length; step++) {
            found |= needed.get(held.numbers[step]) ? 1 << step : 0;
        }
        return Integer.expand(found, held.slots.visible());
    }

    /** @param numbers a step for each level, as a {@link StepMap} has them */
    Block block(int block, int[] numbers) {
        return blocks.get(new BlockKey(block, numbers), this::divide);
    }

    private Block divide(BlockKey key) {
        int levels = 0;
        int least = Integer.MAX_VALUE;
        int greatest = -1;
        for (int level = 0; level < Slots.MAX; level++) {
            if (key.numbers[level] != StepMap.NONE) {
                levels |= 1 << level;
                least = Math.min(least, key.numbers[level]);
                greatest = Math.max(greatest, key.numbers[level]);
            }
        }
        List<Share> shares = new ArrayList<>();
        for (Held held : patches.getOrDefault(key.block, List.of())) {
            if (held.numbers[0] <= greatest && held.numbers[held.numbers.length - 1] >= least) {
                addShares(held, key.numbers, levels, shares);
            }
        }
        return new Block(shares, completeCells(shares, levels));
    }

    private static void addShares(Held held, int[] numbers, int levels, List<Share> shares) {
        int first = shares.size();
        int all = 0;
        int run = 0;
        int shift = 0;
        for (int step = -1; levels != 0; levels &= levels - 1) {
            int level = Integer.numberOfTrailingZeros(levels);
            boolean isNext = step >= -1 && step + 1 < held.numbers.length && held.numbers[step + 1] == numbers[level];
            step = isNext ? step + 1 : Arrays.binarySearch(held.numbers, numbers[level]);
            if (step >= 0) {
                int stored = held.slots.storedStep(step);
                if (run != 0 && level - stored != shift) {
                    shares.add(new Share(held, run, shift, 0));
                    run = 0;
                }
                run |= 1 << stored;
                all |= run;
                shift = level - stored;
            }
        }
        if (run != 0) {
            shares.add(new Share(held, run, shift, 0));
        }
        for (int i = first; i < shares.size(); i++) {
            shares.set(i, new Share(held, shares.get(i).steps, shares.get(i).shift, all));
        }
    }

    private static long[] completeCells(List<Share> shares, int levels) {
        long[] complete = new long[ROWS];
        long[] present = new long[ROWS];
        Arrays.fill(complete, -1);
        while (levels != 0) {
            // The levels that have the very same shares as the lowest one.
            int alike = levels;
            Arrays.fill(present, 0);
            for (Share share : shares) {
                if ((share.levels() & levels & -levels) != 0) {
                    alike &= share.levels();
                    long[] rows = share.held.patch.rowMasks();
                    Arrays.setAll(present, row -> present[row] | rows[row]);
                } else {
                    alike &= ~share.levels();
                }
            }
            Arrays.setAll(complete, row -> complete[row] & present[row]);
            levels &= ~alike;
        }
        return complete;
    }

    /** The patch that has the partner of every cell of a walk, at that cell's own place and slot; or null. */
    @Nullable
    GridPatch twinOf(Walk walk, int number) {
        PointMap points = walk.layout.reaches.get(number).points;
        StepMap map = walk.pass.partnerSteps.get(number);
        if (points == null || points.alignedBlock == PointMap.OUTSIDE || !map.isOneToOne) {
            return null;
        }
        for (Share share : block(points.alignedBlock, map.numbers).shares) {
            long[] rows = share.held.patch.rowMasks();
            long lacking = 0;
            for (int row = 0; row < ROWS; row++) {
                lacking |= walk.layout.cells[row] & ~rows[row];
            }
            if (lacking == 0
                    && share.shift == 0
                    && share.steps == map.levels
                    && share.held.slots.steps() == walk.pass.slots.steps()) {
                return share.held.patch;
            }
        }
        return null;
    }

    TrixelException haloIsIncomplete() {
        return PartnerGrid.haloIsIncomplete(requireNonNull(tile), join);
    }
}
