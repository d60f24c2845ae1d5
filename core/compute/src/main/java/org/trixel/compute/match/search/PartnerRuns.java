package org.trixel.compute.match.search;

import java.util.Arrays;

/**
 * The run-length encoded result of a search: for each numbered target, the runs of consecutive cells, in an index's
 * order, that are its partners. A {@code RunReducer} then reduces each run without visiting all its cells.
 */
public final class PartnerRuns {
    private final int[] order;
    private int[] triples = new int[48];
    private int length;

    /** @param order the number of the cell at each place */
    public PartnerRuns(int[] order) {
        this.order = order;
    }

    public int[] order() {
        return order;
    }

    /** The end is excluded. A run that continues the last one is joined to it. */
    public void add(int target, int from, int to) {
        if (from == to) {
            return;
        }
        if (length > 0 && triples[length - 1] == from && triples[length - 3] == target) {
            triples[length - 1] = to;
            return;
        }
        if (length == triples.length) {
            triples = Arrays.copyOf(triples, 2 * length);
        }
        triples[length++] = target;
        triples[length++] = from;
        triples[length++] = to;
    }

    public int count() {
        return length / 3;
    }

    public int target(int run) {
        return triples[3 * run];
    }

    public int from(int run) {
        return triples[3 * run + 1];
    }

    public int to(int run) {
        return triples[3 * run + 2];
    }

    public void clear() {
        length = 0;
    }

    public long bytes() {
        return (long) Integer.BYTES * (triples.length + order.length);
    }
}
