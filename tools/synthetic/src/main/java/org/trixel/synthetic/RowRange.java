package org.trixel.synthetic;

/**
 * Some columns of a grid's row, which may wrap round the globe, with room to work them out in. It is used for row after
 * row, since new arrays would cost more than the arithmetic.
 */
record RowRange(int firstColumn, float[] values, float[] spare, float[] turned) {
    RowRange(int firstColumn, int columns) {
        this(firstColumn, new float[columns], new float[columns], new float[columns]);
    }
}
