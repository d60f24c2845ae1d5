package org.trixel.compute.stencil;

import java.util.Arrays;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.GridPatch;

/**
 * Sweeps a {@link Stencil} over an array that is laid out as its canvas, in plain doubles, and writes a number for each place of the
 * rows that have cells. A whole window slides along rows and then columns, and any other stencil goes by its runs. Not thread-safe.
 */
final class StencilSweeps {
    /** A window's partners, reduced along their rows. */
    private double[] across = {};

    private int[] startsAcross = {};

    /** @param prefixSums scratch space, as long as the terms */
    void sum(Stencil stencil, double[] terms, double[] prefixSums, double[] out) {
        if (stencil.window instanceof Stencil.WholeWindow(int height, int width, int[] starts)) {
            makeRoom(starts.length);
            StencilLoops loops = StencilLoops.best();
            loops.slideSum(terms, starts, starts.length, width, 1, across, 0);
            loops.slideSum(
                    across,
                    startsAcross,
                    starts.length + 1 - height,
                    height,
                    GridPatch.COLUMNS,
                    out,
                    stencil.firstPlace);
            return;
        }
        int[] starts = stencil.layout.starts();
        for (int row = 0; row + 1 < starts.length; row++) {
            double sum = 0;
            for (int index = starts[row], end = starts[row + 1]; index < end; index++) {
                prefixSums[index] = sum;
                sum += terms[index];
            }
        }
        Arrays.fill(out, stencil.firstPlace, stencil.endPlace, 0);
        for (StencilLine line : stencil.lines) {
            addRuns(prefixSums, line.from(), line.to(), out, line.row() * GridPatch.COLUMNS);
        }
    }

    private static void addRuns(double[] prefixSums, int[] from, int[] to, double[] out, int at) {
        for (int column = 0; column < GridPatch.COLUMNS; column++) {
            out[at + column] += prefixSums[to[column]] - prefixSums[from[column]];
        }
    }

    /** A cell without partners gets minus infinity. The terms are spoilt. */
    void greatest(Stencil stencil, double[] terms, double[] out) {
        if (stencil.window instanceof Stencil.WholeWindow(int height, int width, int[] starts)) {
            makeRoom(starts.length);
            StencilLoops loops = StencilLoops.best();
            loops.slideGreatest(terms, starts, starts.length, width, 1, across, 0);
            loops.slideGreatest(
                    across,
                    startsAcross,
                    starts.length + 1 - height,
                    height,
                    GridPatch.COLUMNS,
                    out,
                    stencil.firstPlace);
            return;
        }
        Arrays.fill(out, stencil.firstPlace, stencil.endPlace, Double.NEGATIVE_INFINITY);
        // A sparse table, built in place: each term becomes the greatest of a span, and two spans cover any run of up
        // to twice that.
        for (int span = 1; span == 1 || span < stencil.longestRun; span *= 2) {
            for (int index = 0, end = (int) stencil.layout.size() - span / 2; span > 1 && index < end; index++) {
                terms[index] = Math.max(terms[index], terms[index + span / 2]);
            }
            for (StencilLine line : stencil.lines) {
                coverRuns(terms, span, line.from(), line.to(), out, line.row() * GridPatch.COLUMNS);
            }
        }
    }

    private static void coverRuns(double[] spans, int span, int[] from, int[] to, double[] out, int at) {
        for (int column = 0; column < GridPatch.COLUMNS; column++) {
            if (to[column] - from[column] >= span) {
                out[at + column] = Math.max(out[at + column], Math.max(spans[from[column]], spans[to[column] - span]));
            }
        }
    }

    private void makeRoom(int rows) {
        if (startsAcross.length < rows) {
            MemoryAccount.current()
                    .add(MemoryUse.FORMULAS, (long) Double.BYTES * GridPatch.COLUMNS * (rows - startsAcross.length));
            across = new double[rows * GridPatch.COLUMNS];
            startsAcross = new int[rows];
            Arrays.setAll(startsAcross, row -> row * GridPatch.COLUMNS);
        }
    }
}
