package org.trixel.synthetic;

/**
 * A reusable buffer for a range of columns in one row of a grid, which may wrap round the globe, with scratch arrays
 * for computing its values. It serves row after row, since new arrays would cost more than the arithmetic.
 */
record RowRange(int firstColumn, float[] values, float[] spare, float[] rotated) {
    RowRange(int firstColumn, int columns) {
        this(firstColumn, new float[columns], new float[columns], new float[columns]);
    }
}
