package org.trixel.compute.dense;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.trixel.compute.scan.GroupRouter;
import org.trixel.compute.state.GroupState;
import org.trixel.compute.state.Moments;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/**
 * A fast path for the {@link Moments} of any float64 expression over {@link CellStrips}: it sums a vector of values at
 * a time, exactly, in {@link SplitBins}. A value that is too large or too small for the bins' ceiling is added to its
 * groups on the general path. If there are many such values, the ceiling moves.
 */
public final class StripTotals {
    private static final Set<Moments.Part> SUPPORTED_PARTS =
            EnumSet.of(Moments.Part.SUM, Moments.Part.SQUARES, Moments.Part.MIN, Moments.Part.MAX);

    /** A float64 of this share of the ceiling, or more, is a multiple of what the bins can take. */
    private static final double FLOOR = 0x1p-23;
    /** And so is its square, and what rounding that loses. */
    private static final double FLOOR_FOR_SQUARES = 0x1p-11;

    /** Keeps squares and their errors well within the range of float64. */
    private static final int MAX_EXPONENT = 400;

    private static final int TOLERATED_SHARE = 16;

    private final Moments state;
    private final GroupRouter router;
    private final CellStrips strips;
    private final RowBands bands;
    private final Scratch scratch;
    private final StripSums loops;
    private final List<GroupRouter.Feed> feeds;

    private final double[] counts = new double[RowBands.MAX_BINS];
    private final SplitBins sums;
    private final SplitBins squares;
    private final SplitBins errors;
    private final double[] minima;
    private final double[] maxima;
    private double ceiling = 1;
    private int terms;
    private boolean hasErrors;

    /** Scratch arrays that all the totals of a scan may share. */
    public static final class Scratch {
        private final int[] places = new int[RowBands.MAX_BINS];
        private final int[] runs = new int[RowBands.MAX_BINS];
        private final long[] counts = new long[RowBands.MAX_BINS];
        private final double[] values = new double[RowBands.MAX_BINS];
    }

    public StripTotals(Moments state, GroupRouter router, CellStrips strips, RowBands bands, Scratch scratch) {
        int arrays = 1 + (state.needsSums() ? 2 : 0) + (state.needsSquares() ? 4 : 0) + (state.needsExtremes() ? 2 : 0);
        MemoryAccount.current().add(MemoryUse.FORMULAS, (long) arrays * Double.BYTES * RowBands.MAX_BINS);
        this.state = state;
        this.router = router;
        this.strips = strips;
        this.bands = bands;
        this.scratch = scratch;
        loops = new StripSums(strips, bands);
        feeds = List.of(new GroupRouter.Feed(state, scratch.values));
        sums = SplitBins.of(state.needsSums());
        squares = SplitBins.of(state.needsSquares());
        errors = SplitBins.of(state.needsSquares());
        minima = new double[state.needsExtremes() ? RowBands.MAX_BINS : 0];
        maxima = new double[minima.length];
        Arrays.fill(minima, Double.POSITIVE_INFINITY);
        Arrays.fill(maxima, Double.NEGATIVE_INFINITY);
    }

    /**
     * Whether these totals compute all that a state needs. Squares are exact only together with sums, since it is the
     * loop for sums that sets aside the values that do not fit the bins.
     */
    public static boolean supports(GroupState state) {
        return state instanceof Moments moments
                && moments.needsOnly(SUPPORTED_PARTS)
                && (moments.needsSums() || !moments.needsSquares());
    }

    /** @param areFloats whether the values are known to be float32, whose squares are float64 */
    public void add(double[] values, boolean areFloats) {
        int length = strips.count * CellStrips.WIDTH;
        if (terms + length > SplitBins.MAX_TERMS) {
            drain();
        }
        terms += length;
        int others = 0;
        if (state.needsSums()) {
            double floor = ceiling * (state.needsSquares() ? FLOOR_FOR_SQUARES : FLOOR);
            others = loops.add(values, floor, ceiling, sums, counts);
        } else {
            loops.count(values, counts);
        }
        if (state.needsSquares()) {
            loops.addSquares(values, ceiling, squares);
        }
        if (state.needsSquares() && !areFloats) {
            loops.addSquareErrors(values, ceiling, errors);
            hasErrors = true;
        }
        if (state.needsExtremes()) {
            loops.addExtremes(values, minima, maxima);
        }
        if (others > 0 && addOthers(values) > length / TOLERATED_SHARE) {
            aim(values);
        }
    }

    /** Adds the values that the bins did not take, one by one. Returns how many were not missing. */
    private int addOthers(double[] values) {
        int count = 0;
        for (int strip = 0; strip < strips.count; strip++) {
            for (int bits = strips.masks[strip] ^ loops.taken[strip]; bits != 0; bits &= bits - 1) {
                int lane = Integer.numberOfTrailingZeros(bits);
                double value = values[strip * CellStrips.WIDTH + lane];
                scratch.places[count] = strips.places[strip] + lane;
                scratch.values[count] = value;
                count += Double.isNaN(value) ? 0 : 1;
            }
        }
        router.add(scratch.places, count, feeds);
        return count;
    }

    /** Moves the ceiling, with room for later values to be a few times larger than these. */
    private void aim(double[] values) {
        int largest = -MAX_EXPONENT;
        for (int strip = 0; strip < strips.count; strip++) {
            for (int bits = strips.masks[strip]; bits != 0; bits &= bits - 1) {
                int exponent = Math.getExponent(values[strip * CellStrips.WIDTH + Integer.numberOfTrailingZeros(bits)]);
                largest = Math.max(largest, exponent > MAX_EXPONENT ? largest : exponent);
            }
        }
        double wanted = Math.scalb(1.0, largest + 3);
        if (wanted != ceiling) {
            drain();
            ceiling = wanted;
        }
    }

    /** To be called before the bands or the router's groups change. */
    public void drain() {
        if (terms == 0) {
            return;
        }
        int found = listRuns();
        router.withGroupIndexes(scratch.places, found, groupIndexes -> addRuns(groupIndexes, found));
        int bins = bands.bins();
        for (double[] totals : List.of(counts, sums.high(), sums.low(), squares.high(), squares.low())) {
            Arrays.fill(totals, 0, Math.min(bins, totals.length), 0);
        }
        if (hasErrors) {
            Arrays.fill(errors.high(), 0, bins, 0);
            Arrays.fill(errors.low(), 0, bins, 0);
        }
        if (state.needsExtremes()) {
            Arrays.fill(minima, 0, bins, Double.POSITIVE_INFINITY);
            Arrays.fill(maxima, 0, bins, Double.NEGATIVE_INFINITY);
        }
        terms = 0;
        hasErrors = false;
    }

    /** Lists the runs that have any cells, and returns how many. */
    private int listRuns() {
        int found = 0;
        for (int run = 0; run < bands.runs; run++) {
            long count = (long) total(counts, run);
            scratch.runs[found] = run;
            scratch.places[found] = bands.runPlaces[run];
            scratch.counts[found] = count;
            found += (int) (-count >>> 63);
        }
        return found;
    }

    private void addRuns(int[] groupIndexes, int found) {
        state.addCounts(groupIndexes, scratch.counts, found);
        if (state.needsSums()) {
            state.addSums(groupIndexes, totals(sums.high(), found), found);
            state.addSums(groupIndexes, totals(sums.low(), found), found);
        }
        if (state.needsSquares()) {
            state.addSquares(groupIndexes, totals(squares.high(), found), found);
            state.addSquares(groupIndexes, totals(squares.low(), found), found);
        }
        if (hasErrors) {
            state.addSquares(groupIndexes, totals(errors.high(), found), found);
            state.addSquares(groupIndexes, totals(errors.low(), found), found);
        }
        for (int i = 0; state.needsExtremes() && i < found; i++) {
            addExtremes(groupIndexes[i], scratch.runs[i]);
        }
    }

    private double[] totals(double[] bins, int found) {
        for (int i = 0; i < found; i++) {
            scratch.values[i] = total(bins, scratch.runs[i]);
        }
        return scratch.values;
    }

    private double total(double[] bins, int run) {
        double total = 0;
        for (int bin = bands.runStarts[run], end = bands.runEnds[run]; bin < end; bin++) {
            total += bins[bin];
        }
        return total;
    }

    private void addExtremes(int groupIndex, int run) {
        double least = Double.POSITIVE_INFINITY;
        double greatest = Double.NEGATIVE_INFINITY;
        for (int bin = bands.runStarts[run], end = bands.runEnds[run]; bin < end; bin++) {
            least = Math.min(least, minima[bin]);
            greatest = Math.max(greatest, maxima[bin]);
        }
        if (groupIndex != Moments.NO_GROUP) {
            state.addExtremes(groupIndex, least, greatest);
        }
    }
}
