package org.trixel.client;

/** Decides where the parts of an ingest begin, as its units go by in order. */
final class PartSizes {
    /** So that nodes get about equal shares, whatever the order in which they finish. */
    private static final int PARTS_A_LANE = 3;

    /** The commit names every part. */
    private static final int MAX_PARTS = 8192;

    private final PartLimits limits;
    private final int lanes;
    private final long minValues;
    private long valuesLeft;
    private long wanted;
    private long values;
    private int units;

    PartSizes(PartLimits limits, long valuesInAll, int lanes) {
        this.limits = limits;
        this.lanes = lanes;
        minValues = Math.max(limits.minValues(), valuesInAll / MAX_PARTS);
        valuesLeft = valuesInAll;
    }

    /**
     * Takes the next unit, and returns whether it is the first of a part.
     *
     * @param isGoodPlace whether a part may end before it without shortening any piece
     */
    boolean beginsPart(long valuesOfUnit, boolean isGoodPlace) {
        boolean isFull = values >= wanted && valuesLeft >= minValues / 2;
        boolean begins = units == 0
                || units == limits.maxUnits()
                || (isGoodPlace && (isFull || units > limits.maxUnits() * 3 / 4));
        if (begins) {
            wanted = Math.max(minValues, Math.min(limits.maxValues(), valuesLeft / ((long) PARTS_A_LANE * lanes)));
            values = 0;
            units = 0;
        }
        values += valuesOfUnit;
        valuesLeft -= valuesOfUnit;
        units++;
        return begins;
    }
}
