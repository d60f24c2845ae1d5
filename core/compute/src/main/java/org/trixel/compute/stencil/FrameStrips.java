package org.trixel.compute.stencil;

import org.trixel.piece.GridPatch;
import org.trixel.piece.Layer;

/** A step of a driver's layer as a {@link StripSource}. Not thread-safe. */
public final class FrameStrips implements StripSource {
    private final float[] numbers = new float[GridPatch.MAX_CELLS + GridPatch.COLUMNS];
    private final int[] firstRanks = new int[GridPatch.ROWS];

    @SuppressWarnings("NullAway.Init") // Set by tryToMoveTo().
    private Layer layer;

    private int step;

    /** Returns false unless the step {@link Layer#givesFloats gives floats}. */
    public boolean tryToMoveTo(Layer layer, int step) {
        this.layer = layer;
        this.step = step;
        if (!layer.hasNonZeros(step)) {
            return true;
        }
        if (!layer.givesFloats(step)) {
            return false;
        }
        layer.floats(step, numbers, 0);
        long[] nonZero = layer.nonZero(step);
        for (int row = 0, rank = 0; row < GridPatch.ROWS; rank += Long.bitCount(nonZero[row++])) {
            firstRanks[row] = rank;
        }
        return true;
    }

    @Override
    public int rowsNotZero(int strip) {
        return BoxLoops.best().rowsMeeting(layer.nonZero(step), layer.missing(step), BoxLoops.columnsOf(strip));
    }

    @Override
    public void write(int strip, int rows, double[] out, int at) {
        BoxLoops.best()
                .expand(
                        numbers,
                        firstRanks,
                        layer.nonZero(step),
                        layer.missing(step),
                        layer.packing(step),
                        strip * STRIP_WIDTH,
                        rows,
                        out,
                        at);
    }
}
