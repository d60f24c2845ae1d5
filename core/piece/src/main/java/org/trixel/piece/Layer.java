package org.trixel.piece;

import org.jspecify.annotations.Nullable;
import org.trixel.model.cells.Packing;
import org.trixel.piece.codec.value.FrameReader;
import org.trixel.piece.codec.value.StoredFrames;

/**
 * Reads the values of one layer (a variable, or one level of it) of a {@link Patch}, step by step, with the file's
 * scale and offset applied. This is the interface between storage and scans. Used by one thread at a time.
 *
 * <p>A step is stored as a bitmap of the missing cells, a bitmap of the non-zero cells, and the non-zero values.
 * {@link #decode} expands all that. The other methods let a scan filter and add values in their encoded form, which is
 * much less work.
 *
 * <p>A bitmap has {@link #WORDS} words. In a {@link GridPatch}, word {@code r} is row {@code r}, with the bits of
 * {@link GridPatch#rowMask}. In a {@link PointPatch}, cell {@code c} is bit {@code c % 64} of word {@code c / 64}. Bits
 * that are no cell of the patch are clear. A cell in neither bitmap is +0; minus zero counts as non-zero.
 */
public interface Layer {

    int WORDS = Patch.MAX_CELLS / Long.SIZE;
    int MAX_PALETTE = 16;

    /**
     * Throws {@link org.trixel.model.error.ErrorCode#CORRUPT_DATA} unless the other methods keep their promises for a
     * step, whoever wrote it. Returns the number of bytes that it takes, uncompressed.
     */
    int verify(int step);

    /** Roughly its size in the heap. */
    int bytesHeld();

    /** Writes the value of each of the patch's cells, with NaN for missing, from index 0 on. */
    void decode(int step, double[] values);

    /** The bitmap of missing cells, in an array that is valid until another step is asked for. Decodes no value. */
    long[] missing(int step);

    /** The bitmap of non-zero cells. It is valid as long as {@link #missing}, and never overlaps that. */
    long[] nonZero(int step);

    /** False only if the bitmap of missing cells is empty. */
    boolean hasMissing(int step);

    /** False only if the bitmap of non-zero cells is empty. */
    boolean hasNonZeros(int step);

    /** True only if every cell of the patch is in the non-zero bitmap. */
    boolean hasOnlyNonZeros(int step);

    /**
     * Writes the values of the cells in the non-zero bitmap, in order and from index 0 on, and returns their number.
     */
    int nonZeros(int step, double[] values);

    /**
     * Writes the values of some cells of the step's non-zero bitmap, and the numbers of their bits there, in order and
     * from index {@code at} on. It may overwrite more.
     */
    void pick(int step, long[] chosen, int[] places, double[] values, int at);

    /** The step as it is encoded, valid until another step is asked for; or null if it is not encoded. */
    @Nullable
    FrameReader frame(int step);

    /**
     * Clears the non-zero cells of a bitmap that are not below a limit; or, unless {@code keepsBelow}, those that are.
     * The step must have a {@link #floatQuantum}.
     */
    void retainFloats(int step, double limit, boolean keepsBelow, long[] cells);

    /** Writes a number that no non-zero value lies below and one that none lies above, or NaN. Reads no value. */
    void bound(int step, double[] bounds);

    /**
     * Writes some numbers, of which each non-zero value is one, and returns how many; 0 if that would take more than
     * {@link #MAX_PALETTE}. Those that no cell has need not be finite.
     */
    int palette(int step, double[] values);

    /**
     * Writes a bit for each non-zero value, in order: whether its place in a {@link #palette} of more than one is set
     * in {@code chosen}. Later bits are undefined.
     */
    void match(int step, int chosen, long[] stream);

    /**
     * Clears the cells of a bitmap whose value is not in a set of the whole numbers from 0 to 15, and the missing ones
     * unless {@code whenMissing} is all ones. Does nothing, and returns false, unless the step is stored as such
     * classes.
     */
    boolean retainClasses(int step, int classes, long whenMissing, long[] cells);

    /** All steps as they are encoded, or null if they are not. */
    default @Nullable StoredFrames frames() {
        return null;
    }

    /** True only if each of a step's values is a whole number, and none is minus zero. Decodes nothing. */
    default boolean hasOnlyWholeNumbers(int step) {
        return false;
    }

    /** False only if no cell in a step's non-zero bitmap compares equal to zero, as minus zero does. */
    boolean mayHideZeros(int step);

    /** Whether a step's numbers, before its {@link #packing}, are all float32. */
    boolean givesFloats(int step);

    /** The step's scale and offset, or {@link Packing#NONE} itself if it has none. */
    Packing packing(int step);

    /** A power of two that divides each of a step's values, if those are plain {@link #floats}; otherwise 0. */
    double floatQuantum(int step);

    /**
     * As {@link #nonZeros}, but before the packing and from index {@code at} on. It may overwrite 16 more. The step
     * must {@link #givesFloats give floats}.
     */
    int floats(int step, float[] numbers, int at);
}
