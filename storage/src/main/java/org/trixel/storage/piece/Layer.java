package org.trixel.storage.piece;

/**
 * The values of one layer of a {@link Patch}, unpacked. Used by one thread at a time.
 *
 * <p>They are stored as two bitmaps and the non-zero values, so kernels that take them in that form do the least work.
 * A bitmap has {@link #WORDS} words. In a {@link GridPatch}, word {@code r} is row {@code r}, with the bits of {@link
 * GridPatch#rowMask}. In a {@link PointPatch}, cell {@code c} is bit {@code c % 64} of word {@code c / 64}. Bits that
 * are no cell of the patch are clear. A cell in neither bitmap is +0; minus zero counts as non-zero.
 */
public interface Layer {
    int WORDS = Patch.MAX_CELLS / Long.SIZE;

    /** Writes the value of each of the patch's cells, with NaN for missing, from index 0 on. */
    void decode(int step, double[] values);

    /** Writes both bitmaps, which never overlap, without touching any value. */
    void bitmaps(int step, long[] missing, long[] nonZero);

    /** Writes the values of the cells in the non-zero bitmap, in order and from index 0 on, and returns their number. */
    int nonZeros(int step, double[] values);

    /** As {@link #nonZeros(int, double[])}, but only those at the first {@code count} of some places in that order. */
    void nonZeros(int step, int[] ranks, int count, double[] values);

    /** False only if no cell in a step's non-zero bitmap compares equal to zero, as minus zero does. */
    boolean mayHideZeros(int step);

    /** Whether a step's values are known to be exactly representable as float32. */
    boolean isFloat32(int step);

    /** As {@link #nonZeros(int, double[])}, for a step that {@link #isFloat32}. */
    int nonZeros(int step, float[] values);
}
