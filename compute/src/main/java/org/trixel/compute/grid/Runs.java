package org.trixel.compute.grid;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.eval.Dependencies;
import org.trixel.compute.state.LongIndex;
import org.trixel.job.expression.Expression;
import org.trixel.storage.piece.GridPatch;

/**
 * Sorts the chunk's cells in a patch into <i>classes</i> whose cells are alike but for their stored values: they lie in
 * the same groups, and an expression cannot tell them apart by position. A class is made of runs along rows, so its
 * cells in a row bitmap are counted with one instruction a run.
 */
final class Runs {
    /** How much of the position an expression sees. */
    enum Grain {
        GROUP,
        ROW,
        CELL;

        static Grain of(Dependencies dependencies) {
            if (dependencies.inputs().contains(new Expression.Longitude())) {
                return CELL;
            }
            return dependencies.inputs().contains(new Expression.Latitude()) ? ROW : GROUP;
        }
    }

    private final int[] rows;
    private final long[] masks;
    private final int[] classOfRun;
    /** A cell of each class. */
    private final int[] examples;

    Runs(GridLayout layout, Grain grain) {
        long[] starts = new long[GridPatch.ROWS];
        int count = 0;
        for (int row = 0; row < GridPatch.ROWS; row++) {
            starts[row] = grain == Grain.CELL ? layout.inChunk()[row] : startsOfRuns(layout, row);
            count += Long.bitCount(starts[row]);
        }
        rows = new int[count];
        masks = new long[count];
        classOfRun = new int[count];
        int[] firstCells = new int[count];
        for (int row = 0, run = 0; row < GridPatch.ROWS; row++) {
            for (long bits = starts[row]; bits != 0; bits &= bits - 1, run++) {
                rows[run] = row;
                masks[run] = Long.lowestOneBit(bits & bits - 1) - Long.lowestOneBit(bits);
                firstCells[run] = layout.cellAt(row, bits);
            }
        }
        List<int[]> sheets = layout.placement().sheets();
        examples = classify(firstCells, grain == Grain.GROUP && sheets.size() == 1 ? sheets.getFirst() : null);
    }

    /** The columns at which the groups change. A run may span cells outside the chunk, since none is ever counted. */
    private static long startsOfRuns(GridLayout layout, int row) {
        long cells = layout.rows()[row];
        int first = layout.cellAt(row, cells);
        long changes = 0;
        for (int[] sheet : layout.placement().sheets()) {
            for (int i = Long.bitCount(cells) - 1; i > 0; i--) {
                changes |= (long) (-(sheet[first + i] ^ sheet[first + i - 1]) >>> 31) << i;
            }
        }
        long inChunk = layout.inChunk()[row];
        return Long.expand(changes, cells) & inChunk | inChunk & ~(inChunk << 1);
    }

    /** Runs of one member are one class. Without members to go by, each run is a class of its own. */
    private int[] classify(int[] firstCells, int @Nullable [] members) {
        if (members == null) {
            Arrays.setAll(classOfRun, run -> run);
            return firstCells;
        }
        LongIndex classes = new LongIndex();
        int[] cells = new int[masks.length];
        for (int run = 0; run < masks.length; run++) {
            classOfRun[run] = classes.add(members[firstCells[run]]);
            cells[classOfRun[run]] = firstCells[run];
        }
        return Arrays.copyOf(cells, classes.size());
    }

    /** Adds to each run's count how many cells of a row bitmap it has. They must all lie in the chunk. */
    void count(long[] cells, long[] countOfRun) {
        for (int run = 0; run < masks.length; run++) {
            countOfRun[run] += Long.bitCount(cells[rows[run]] & masks[run]);
        }
    }

    /** Empties the runs' counts into a list of the classes that have any, and returns the length of that list. */
    int drain(long[] countOfRun, int[] exampleCells, long[] counts) {
        Arrays.fill(counts, 0, examples.length, 0);
        for (int run = 0; run < masks.length; run++) {
            counts[classOfRun[run]] += countOfRun[run];
            countOfRun[run] = 0;
        }
        int length = 0;
        for (int i = 0; i < examples.length; i++) {
            long count = counts[i];
            exampleCells[length] = examples[i];
            counts[length] = count;
            length += count > 0 ? 1 : 0;
        }
        return length;
    }
}
