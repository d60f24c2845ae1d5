package org.trixel.piece.cut;

import org.trixel.mesh.Trixel;
import org.trixel.piece.GridPatch;
import org.trixel.piece.GridShape;
import org.trixel.piece.PatchShape;
import org.trixel.piece.PointWriter;

/**
 * The plan for one patch: which cells of a {@link SourceBand} go into it, and to which trixel, as owned cells or as
 * halo. It holds no values, so a grid's selections serve for all its steps and layers.
 */
sealed interface PatchSelection {
    Trixel trixel();

    /** Whether the trixel holds their centres. If not, they are in its halo. */
    boolean isInside();

    PatchShape shape();

    /** Returns each cell's index in the values from {@code topRow} on, in the given scratch array or in another. */
    int[] indexes(int topRow, int[] scratch);

    /** Copies the values that lie at the {@link #indexes}. */
    void gather(float[] values, int topRow, float[] cells);

    /** Roughly the memory that it takes. */
    int heapBytes();

    /** Cells of a rectilinear grid, of which so many columns are read, from {@code leftColumn} on. */
    record OfGrid(Trixel trixel, boolean isInside, GridShape shape, int leftColumn, int columns)
            implements PatchSelection {
        @Override
        public int[] indexes(int topRow, int[] scratch) {
            shape.indexes(topRow, leftColumn, columns, scratch);
            return scratch;
        }

        @Override
        public void gather(float[] values, int topRow, float[] cells) {
            shape.gather(values, topRow, leftColumn, columns, cells);
        }

        @Override
        public int heapBytes() {
            return 3 * CutBudget.ARRAY_OVERHEAD_BYTES + (shape.isFull() ? 0 : GridPatch.ROWS * Long.BYTES);
        }
    }

    /** Their band must be read whole, since {@code cells} counts from its top. */
    record OfPoints(Trixel trixel, boolean isInside, int[] cells, PointWriter.Encoded points)
            implements PatchSelection {
        @Override
        public PatchShape shape() {
            return points.shape();
        }

        @Override
        public int[] indexes(int topRow, int[] scratch) {
            return cells;
        }

        @Override
        public void gather(float[] values, int topRow, float[] gathered) {
            for (int cell = 0; cell < cells.length; cell++) {
                gathered[cell] = values[cells[cell]];
            }
        }

        @Override
        public int heapBytes() {
            return 8 * CutBudget.ARRAY_OVERHEAD_BYTES + cells.length * Integer.BYTES + points.block().length;
        }
    }
}
