package org.trixel.compute.dense;

import java.util.Arrays;
import org.trixel.compute.scan.GroupRouter;
import org.trixel.compute.state.Moments;

/**
 * The second stage of {@link NarrowTotals}: accumulates its 32-bit totals by bin (see {@link RowBands}), and converts
 * them to exact doubles for the groups' {@link Moments} before a bin can overflow. Sums are unsigned.
 */
final class NarrowBins {
    static final int SUM = 0;
    static final int HIGHS = 1;
    static final int MIXED = 2;
    static final int LOWS = 3;
    static final int GREATEST = 4;
    static final int COMPLEMENT = 5;

    /** So many mantissas fit in a bin, and half as many products of their parts. */
    private static final int MAX_TERMS = 512;

    private static final int LOW_HALF = 40;

    private final Moments state;
    private final GroupRouter router;
    private final RowBands bands;
    private final int[][] parts;
    private final int[] counts = new int[RowBands.MAX_BINS];
    /** An upper bound on the number of terms in any bin. */
    private int terms;

    private final int[] runs = new int[RowBands.MAX_BINS];
    private final int[] places = new int[RowBands.MAX_BINS];
    private final long[] runCounts = new long[RowBands.MAX_BINS];
    private final double[] runSums = new double[RowBands.MAX_BINS];

    NarrowBins(Moments state, GroupRouter router, RowBands bands) {
        this.state = state;
        this.router = router;
        this.bands = bands;
        parts = partsFor(state, RowBands.MAX_BINS);
    }

    /** Makes an array for each part. Those that the state does not need are empty. */
    static int[][] partsFor(Moments state, int length) {
        int[][] parts = new int[COMPLEMENT + 1][];
        Arrays.setAll(parts, part -> {
            boolean isNeeded = part == SUM || (part < GREATEST ? state.needsSquares() : state.needsExtremes());
            return new int[isNeeded ? length : 0];
        });
        return parts;
    }

    /** How many steps' totals may be added at once. */
    int maxSteps() {
        return maxTerms() / bands.tallest;
    }

    private int maxTerms() {
        return state.needsSquares() ? MAX_TERMS / 2 : MAX_TERMS;
    }

    /** Adds totals by rank among some cells. */
    void add(MantissaRange mantissaRange, int[][] totals, long[] cells, int steps) {
        if (terms + steps * bands.tallest > maxTerms()) {
            drain(mantissaRange);
        }
        terms += steps * bands.tallest;
        RankLoops loops = RankLoops.best();
        loops.foldCounted(totals[SUM], cells, bands, parts[SUM], counts);
        for (int part = HIGHS; state.needsSquares() && part <= LOWS; part++) {
            loops.foldSums(totals[part], cells, bands, parts[part]);
        }
        for (int part = GREATEST; state.needsExtremes() && part <= COMPLEMENT; part++) {
            loops.foldGreatest(totals[part], cells, bands, parts[part]);
        }
    }

    void drain(MantissaRange mantissaRange) {
        if (terms == 0) {
            return;
        }
        int found = listRuns(mantissaRange);
        router.withGroupIndexes(places, found, groupIndexes -> addRuns(mantissaRange, groupIndexes, found));
        for (int[] part : parts) {
            Arrays.fill(part, 0, Math.min(part.length, bands.bins()), 0);
        }
        Arrays.fill(counts, 0, bands.bins(), 0);
        terms = 0;
    }

    /**
     * Lists the runs that have any cells, and returns how many. Up to 2^15 values of under 2^31 quanta add up exactly.
     */
    private int listRuns(MantissaRange mantissaRange) {
        int[] sums = parts[SUM];
        int found = 0;
        for (int run = 0; run < bands.runs; run++) {
            long sum = 0;
            int count = 0;
            for (int bin = bands.runStarts[run], end = bands.runEnds[run]; bin < end; bin++) {
                sum += Integer.toUnsignedLong(sums[bin]);
                count += counts[bin];
            }
            runs[found] = run;
            places[found] = bands.runPlaces[run];
            runCounts[found] = count;
            runSums[found] = (double) (sum + count * mantissaRange.first()) * mantissaRange.quantum();
            found += -count >>> 31;
        }
        return found;
    }

    private void addRuns(MantissaRange mantissaRange, int[] groupIndexes, int found) {
        state.addCounts(groupIndexes, runCounts, found);
        if (state.needsSums()) {
            state.addSums(groupIndexes, runSums, found);
        }
        if (state.needsSquares()) {
            addSquares(mantissaRange, groupIndexes, found);
        }
        for (int i = 0; state.needsExtremes() && i < found; i++) {
            if (groupIndexes[i] != Moments.NO_GROUP) {
                state.addExtremes(
                        groupIndexes[i],
                        mantissaRange.valueOf(greatest(COMPLEMENT, runs[i]) ^ NarrowStep.MANTISSA),
                        mantissaRange.valueOf(greatest(GREATEST, runs[i])));
            }
        }
    }

    /** The sum of {@code (first + m)^2} has up to 76 bits, and is given as two doubles. */
    private void addSquares(MantissaRange mantissaRange, int[] groupIndexes, int found) {
        double[] highs = new double[found];
        double[] lows = new double[found];
        double unit = mantissaRange.quantum() * mantissaRange.quantum();
        for (int i = 0; i < found; i++) {
            long squares = (sum(HIGHS, runs[i]) << 2 * NarrowStep.LOW_BITS)
                    + (sum(MIXED, runs[i]) << NarrowStep.LOW_BITS + 1)
                    + sum(LOWS, runs[i]);
            long factor = 2 * sum(SUM, runs[i]) + runCounts[i] * mantissaRange.first();
            long product = mantissaRange.first() * factor;
            long productTop =
                    Math.multiplyHigh(mantissaRange.first(), factor) << Long.SIZE - LOW_HALF | product >>> LOW_HALF;
            long lowBits = (1L << LOW_HALF) - 1;
            highs[i] = Math.scalb((double) (productTop + (squares >> LOW_HALF)), LOW_HALF) * unit;
            lows[i] = (double) ((product & lowBits) + (squares & lowBits)) * unit;
        }
        state.addSquares(groupIndexes, highs, found);
        state.addSquares(groupIndexes, lows, found);
    }

    private long sum(int part, int run) {
        long sum = 0;
        for (int bin = bands.runStarts[run], end = bands.runEnds[run]; bin < end; bin++) {
            sum += Integer.toUnsignedLong(parts[part][bin]);
        }
        return sum;
    }

    private int greatest(int part, int run) {
        int greatest = 0;
        for (int bin = bands.runStarts[run], end = bands.runEnds[run]; bin < end; bin++) {
            greatest = Math.max(greatest, parts[part][bin]);
        }
        return greatest;
    }
}
