package org.trixel.storage.piece;

/** The values of one layer of a {@link Patch}. */
public interface Layer {
    /** Writes the value of each of the patch's cells, unpacked and with NaN for missing, from index 0 on. */
    void decode(int step, double[] values);
}
