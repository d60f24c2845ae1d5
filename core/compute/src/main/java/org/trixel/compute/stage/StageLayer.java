package org.trixel.compute.stage;

import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.model.cells.Packing;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Layer;
import org.trixel.piece.codec.value.FrameReader;

/** A layer of a {@link StagePatch}. Its values are plain doubles, so it offers none of the short cuts of encoded ones. */
final class StageLayer implements Layer {
    private final long[] cells;
    private final int ownBytes;
    private final IntFunction<StagePage> pages;
    private final long[] missing = new long[WORDS];
    private final long[] nonZero = new long[WORDS];
    private @Nullable StagePage page;
    private int current;

    /**
     * @param ownBytes of a page, if it is made for this layer alone
     * @param pages by step
     */
    StageLayer(long[] cells, int ownBytes, IntFunction<StagePage> pages) {
        this.ownBytes = ownBytes;
        this.cells = cells;
        this.pages = pages;
    }

    private StagePage at(int step) {
        if (page == null || step != current) {
            page = pages.apply(step);
            current = step;
            for (int row = 0; row < page.missing.length; row++) {
                missing[row] = page.missing[row] & cells[row];
                nonZero[row] = page.nonZero[row] & cells[row];
            }
        }
        return page;
    }

    /** Copies the values of a bitmap's cells, a run at a time, and returns the index after the last. */
    private int copy(int step, long[] chosen, double[] values, int at) {
        StagePage source = at(step);
        for (int row = 0; row < WORDS; row++) {
            for (long bits = chosen[row]; bits != 0; bits &= bits + Long.lowestOneBit(bits)) {
                int column = Long.numberOfTrailingZeros(bits);
                int length = Long.numberOfTrailingZeros(~(bits >>> column));
                System.arraycopy(source.values, row * source.columns + column, values, at, length);
                at += length;
            }
        }
        return at;
    }

    @Override
    public void decode(int step, double[] values) {
        copy(step, cells, values, 0);
    }

    @Override
    public int nonZeros(int step, double[] values) {
        return copy(step, nonZero(step), values, 0);
    }

    @Override
    public void pick(int step, long[] chosen, int[] places, double[] values, int at) {
        copy(step, chosen, values, at);
        for (int row = 0; row < WORDS; row++) {
            for (long bits = chosen[row]; bits != 0; bits &= bits - 1) {
                places[at++] = row * GridPatch.COLUMNS + Long.numberOfTrailingZeros(bits);
            }
        }
    }

    @Override
    public long[] missing(int step) {
        at(step);
        return missing;
    }

    @Override
    public long[] nonZero(int step) {
        at(step);
        return nonZero;
    }

    @Override
    public boolean hasMissing(int step) {
        return !RowBitmaps.isEmpty(missing(step));
    }

    @Override
    public boolean hasNonZeros(int step) {
        return !RowBitmaps.isEmpty(nonZero(step));
    }

    @Override
    public boolean hasOnlyNonZeros(int step) {
        return Arrays.equals(nonZero(step), cells);
    }

    @Override
    public int bytesHeld() {
        return ownBytes + 3 * Long.BYTES * WORDS;
    }

    @Override
    public void bound(int step, double[] bounds) {
        Arrays.fill(bounds, Double.NaN);
    }

    @Override
    public int palette(int step, double[] values) {
        return 0;
    }

    @Override
    public boolean retainClasses(int step, int classes, long whenMissing, long[] kept) {
        return false;
    }

    @Override
    public boolean mayHideZeros(int step) {
        return true;
    }

    @Override
    public boolean givesFloats(int step) {
        return false;
    }

    @Override
    public Packing packing(int step) {
        return Packing.NONE;
    }

    @Override
    public double floatQuantum(int step) {
        return 0;
    }

    @Override
    public int verify(int step) {
        throw notEncoded();
    }

    @Override
    public @Nullable FrameReader frame(int step) {
        return null;
    }

    @Override
    public void retainFloats(int step, double limit, boolean keepsBelow, long[] kept) {
        throw notEncoded();
    }

    @Override
    public void match(int step, int chosen, long[] stream) {
        throw notEncoded();
    }

    @Override
    public int floats(int step, float[] numbers, int at) {
        throw notEncoded();
    }

    private static IllegalStateException notEncoded() {
        return new IllegalStateException("A stage's layer has no encoded form");
    }
}
