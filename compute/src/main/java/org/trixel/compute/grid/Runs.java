package org.trixel.compute.grid;

import java.util.Arrays;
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

    private final int[] firstRunOfRow = new int[GridPatch.ROWS + 1];
    private final long[] masks;
    private final int[] classOfRun;
    /** A cell of each class. */
    private final int[] examples;

    Runs(GridLayout layout, Grain grain) {
        int[][] sheets = layout.placement().sheets().toArray(int[][]::new);
        long[] found = new long[layout.placement().cells().length];
        int[] firstCells = new int[found.length];
        int count = 0;
        for (int row = 0; row < GridPatch.ROWS; row++) {
            for (long bits = layout.inChunk()[row]; bits != 0; bits &= bits - 1) {
                int cell = layout.cellAt(row, bits);
                if (grain == Grain.CELL
                        || count == firstRunOfRow[row]
                        || !shareGroups(sheets, cell, firstCells[count - 1])) {
                    firstCells[count++] = cell;
                }
                found[count - 1] |= Long.lowestOneBit(bits);
            }
            firstRunOfRow[row + 1] = count;
        }
        masks = Arrays.copyOf(found, count);
        classOfRun = new int[count];
        examples = classify(firstCells, grain == Grain.GROUP && sheets.length == 1 ? sheets[0] : null);
    }

    private static boolean shareGroups(int[][] sheets, int cell, int other) {
        for (int[] sheet : sheets) {
            if (sheet[cell] != sheet[other]) {
                return false;
            }
        }
        return true;
    }

    /** Runs of one member are one class. Without members to go by, each run is a class of its own. */
    private int[] classify(int[] firstCells, int @Nullable [] members) {
        LongIndex classes = new LongIndex();
        int[] cells = new int[masks.length];
        for (int run = 0; run < masks.length; run++) {
            classOfRun[run] = members == null ? run : classes.add(members[firstCells[run]]);
            cells[classOfRun[run]] = firstCells[run];
        }
        return Arrays.copyOf(cells, members == null ? masks.length : classes.size());
    }

    /** Adds to each run's count how many cells of a row bitmap it has. */
    void count(long[] cells, long[] countOfRun) {
        for (int row = 0; row < GridPatch.ROWS; row++) {
            long word = cells[row];
            for (int run = firstRunOfRow[row], end = firstRunOfRow[row + 1]; run < end; run++) {
                countOfRun[run] += Long.bitCount(word & masks[run]);
            }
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
