package org.trixel.compute.stage;

import org.trixel.job.Stage;

/**
 * The values of one field of a stage in one {@link Block}, row by row: the unit in which scans fetch and cache a stage.
 * Immutable.
 */
public final class StagePage {
    final double[] values;
    final int columns;
    final long[] missing;
    final long[] nonZero;

    /** @param block its number */
    public record Address(Stage.Field field, int block) {}

    public StagePage(Block block, double[] values) {
        this.values = values;
        columns = block.columns();
        missing = new long[block.rows()];
        nonZero = new long[block.rows()];
        for (int row = 0; row < missing.length; row++) {
            long nans = 0;
            long others = 0;
            for (int column = 0; column < columns; column++) {
                double value = values[row * columns + column];
                nans |= (Double.isNaN(value) ? 1L : 0) << column;
                others |= (Double.doubleToRawLongBits(value) == 0 ? 0 : 1L) << column;
            }
            missing[row] = nans;
            nonZero[row] = others & ~nans;
        }
    }

    /** Roughly, in the heap, with what refers to it. */
    public static int bytesFor(int cells) {
        return 512 + Double.BYTES * cells;
    }

    public int bytesHeld() {
        return bytesFor(values.length);
    }
}
