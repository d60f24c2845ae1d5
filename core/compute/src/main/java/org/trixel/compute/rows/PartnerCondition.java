package org.trixel.compute.rows;

import static java.util.Objects.requireNonNull;
import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.GridPatch.ROWS;
import static org.trixel.piece.rows.Sheet.LANES;

import java.util.Arrays;
import java.util.function.Supplier;
import org.trixel.compute.eval.BoundsFilter;
import org.trixel.compute.rows.loops.WordLoops;
import org.trixel.compute.task.RecentValues;
import org.trixel.job.expression.Expression;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.GridPatch;
import org.trixel.piece.rows.Slots;

/**
 * A condition on one value of a join that has a {@link PointMap}. It is tested once for each of the partner's cells, on
 * the partner's own lines. Each driving cell then takes one word, for all its steps.
 */
final class PartnerCondition implements Condition {
    private static final long CACHE_BYTES = 2 << 20;

    private record PatchKey(Partner.Held held, int layer) {}

    @SuppressWarnings("ArrayRecordComponent") // The very same array is meant.
    private record BlockKey(int block, int[] numbers, int layer) {}

    /** @param words by place, with a bit for each driving step */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
    private record Tested(int[] words, long[] complete) {}

    private final Expression.Value value;
    private final Walk walk;
    private final Partner partner;
    private final BoundsFilter bounds;
    private final int whenMissing;

    private final Line partnerLine = new Line();
    private final LayerCursor stored = new LayerCursor(partnerLine);
    private final Condition test;
    private final RecentValues<PatchKey, int[]> ofPatches =
            RecentValues.ofBytes(CACHE_BYTES, lines -> 100 + (long) Integer.BYTES * lines.length);
    private final RecentValues<BlockKey, Tested> ofBlocks =
            RecentValues.ofBytes(CACHE_BYTES, _ -> (long) Integer.BYTES * GridPatch.MAX_CELLS);

    /** By driving row: the words of its partners. Rows with the same partners share one of the arrays that follow. */
    private final int[][] byRow = new int[ROWS][];

    private final int[][] carried = new int[ROWS + 1][COLUMNS];
    private final int[] folded = new int[COLUMNS];
    private long stamp;

    PartnerCondition(Expression condition, Expression.Value value, Walk walk, Partner partner) {
        MemoryAccount.current().add(MemoryUse.FORMULAS, 3 * DecodedLine.BYTES);
        this.value = value;
        this.walk = walk;
        this.partner = partner;
        bounds = BoundsFilter.of(condition, value.join());
        whenMissing = ValueCondition.holdsFor(condition, Double.NaN) ? -1 : 0;
        test = new ValueCondition(condition, partnerLine, new OneLeaf(stored));
        partner.onLeaving(() -> {
            ofPatches.clear();
            ofBlocks.clear();
            stored.leave();
        });
    }

    private record OneLeaf(Operand operand) implements Formula.Leaves {
        @Override
        public Supplier<Operand> operandOf(Expression.Value value) {
            return () -> operand;
        }

        @Override
        public Formula.Loader loaderOf(Expression input) {
            throw new IllegalArgumentException("The condition reads one value alone");
        }

        @Override
        public double latitudeOf(int row) {
            throw new IllegalArgumentException("The condition reads one value alone");
        }
    }

    @Override
    public int[] passing() {
        if (stamp != walk.stamp) {
            stamp = walk.stamp;
            carry(requireNonNull(walk.layout.reaches.get(value.join()).points), walk.layout.cells);
        }
        Line line = walk.line;
        return line.fold == 1 ? byRow[line.number] : fold(line);
    }

    private int[] fold(Line line) {
        Arrays.fill(folded, 0);
        WordLoops loops = WordLoops.best();
        for (int row = line.firstRow(); row < line.firstRow() + line.fold; row++) {
            if (walk.layout.cells[row] != 0) {
                loops.move(byRow[row], 0, walk.pass.steps, line.shiftOf(row), folded, 0, COLUMNS);
            }
        }
        return folded;
    }

    /** For the whole patch, a block of the partner at a time. */
    private void carry(PointMap map, long[] cells) {
        Arrays.setAll(byRow, row -> carried[map.lines[row]]);
        for (int number = 0; map.unmatched > 0 && number < carried.length; number++) {
            Arrays.fill(carried[number], whenMissing);
        }
        int[] numbers = walk.pass.partnerSteps.get(value.join()).firsts;
        for (PointMap.Link link : map.links) {
            Tested block = ofBlocks.get(new BlockKey(link.block(), numbers, walk.pass.layerOf(value)), this::testBlock);
            if (!map.areAmong(link, cells, block.complete)) {
                throw partner.haloIsIncomplete();
            }
            WordLoops.best()
                    .pick(
                            block.words,
                            map.starts,
                            link.firstLine(),
                            link.endLine(),
                            map.columns,
                            link.from(),
                            link.to(),
                            carried);
        }
    }

    private Tested testBlock(BlockKey key) {
        Partner.Block block = partner.block(key.block, key.numbers);
        int[] words = new int[GridPatch.MAX_CELLS + LANES];
        int unmatched = walk.pass.partnerSteps.get(value.join()).unmatched & whenMissing;
        if (unmatched != 0) {
            Arrays.fill(words, unmatched);
        }
        WordLoops loops = WordLoops.best();
        for (Partner.Share share : block.shares()) {
            int[] lines = ofPatches.get(new PatchKey(share.held(), key.layer), this::testPatch);
            Partner.Held held = share.held();
            for (int row = 0; lines.length > 0 && row < ROWS; row++) {
                int first = held.firstSlotOf(row);
                if (held.rows[row] != 0) {
                    loops.move(
                            lines,
                            (row >> held.foldBits) * COLUMNS,
                            share.steps() << first,
                            share.shift() - first,
                            words,
                            row * COLUMNS,
                            COLUMNS);
                }
            }
        }
        return new Tested(words, block.complete());
    }

    /** The words of the cells that pass, line after line; or none, if the patch's bounds show that none does. */
    private int[] testPatch(PatchKey key) {
        GridPatch patch = key.held.patch;
        if (bounds.rulesOut(patch)) {
            return new int[0];
        }
        Slots slots = key.held.slots;
        int steps = partner.neededSteps(key.held);
        int wanted = slots.ofSteps(steps);
        int[] lines = new int[slots.lines() * COLUMNS];
        partnerLine.enter(slots);
        stored.enter(patch, key.layer, steps);
        for (int line = 0; line < slots.lines(); line++) {
            if (partnerLine.moveTo(line, patch.rowMasks(), wanted)) {
                WordLoops.best().share(partnerLine.keep, test.passing(), lines, line * COLUMNS);
            }
        }
        return lines;
    }
}
