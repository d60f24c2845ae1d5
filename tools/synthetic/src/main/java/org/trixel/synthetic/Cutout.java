package org.trixel.synthetic;

/**
 * The cells of a synthetic dataset within a small region and period, as plain arrays. They are the input from which the
 * Python reference implementation recomputes part of an answer. A grid has three axes, and values by time, row and
 * column; in a swath, all four arrays have one element a cell.
 */
public record Cutout(
        String dataset,
        String variable,
        boolean swath,
        long[] times,
        int[] latitudes,
        int[] longitudes,
        float[] values) {}
