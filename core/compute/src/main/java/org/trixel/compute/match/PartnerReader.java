package org.trixel.compute.match;

/** Reads the values of one join's partners for the cells of one driving patch, a layer at a time. */
public interface PartnerReader {
    /** Finds the partners of some cells, ascending, at a step. Returns how many of the cells have none. */
    int moveTo(int step, int[] cells);

    /**
     * Writes a layer's value for the partner of {@code cells[i]} at {@code values[i]}, with NaN for missing. The cells
     * ascend, may repeat, and are among those that it was last moved to.
     */
    void read(int layer, int[] cells, int count, double[] values);
}
