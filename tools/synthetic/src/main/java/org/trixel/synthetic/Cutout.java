package org.trixel.synthetic;

/**
 * A small part of a product, for the reference. A grid has three axes, and values by time, row and column; in a swath,
 * all four arrays have one element a cell.
 */
public record Cutout(
        String dataset,
        String variable,
        boolean swath,
        long[] times,
        int[] latitudes,
        int[] longitudes,
        float[] values) {}
