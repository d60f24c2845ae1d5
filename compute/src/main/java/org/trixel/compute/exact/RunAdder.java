package org.trixel.compute.exact;

/**
 * Adds runs of values to {@link ExactSums} at little more than the cost of a plain sum.
 *
 * <p>It takes ordinary running totals over the whole batch, so that a run's sum is the difference of two of them. What
 * each step of that lost to rounding is then computed exactly, in a loop that the JIT vectorises. For float32 data it is
 * mostly nothing. Otherwise the losses are a batch of their own, with 40 or more bits fewer, and are added in the same way.
 * Its twin, and its fallback for values that overflow or span too much, is {@link ExactSums#add}.
 */
public final class RunAdder {
    private static final int MOST_ROUNDS = 3;
    /** Above this, the rounding error of a square is itself a float64. */
    private static final double LEAST_SAFE_ROOT = 0x1p-450;

    private static final double LARGEST_SAFE_ROOT = 0x1p500;

    private final double[] totalsBefore;
    private final double[] losses;
    private final double[] terms;

    public RunAdder(int capacity) {
        totalsBefore = new double[capacity + 1];
        losses = new double[capacity];
        terms = new double[capacity];
    }

    /** The values must be finite. */
    public void add(ExactSums sums, SlotRuns runs, double[] values) {
        if (!tryAdd(sums, runs, values)) {
            addOneByOne(sums, runs, values);
        }
    }

    /** Adds nothing, and says so, if a value is NaN or a running total overflows. */
    public boolean tryAdd(ExactSums sums, SlotRuns runs, double[] values) {
        int length = runs.length();
        if (!takeTotals(values, length)) {
            return false;
        }
        boolean hasLosses = findLosses(values, length);
        // Next to the largest float64, a loss can overflow though its total did not.
        if (hasLosses && !areFinite(losses, length)) {
            return false;
        }
        addDifferences(sums, runs);
        for (int round = 2; hasLosses && round <= MOST_ROUNDS; round++) {
            takeTotals(losses, length);
            addDifferences(sums, runs);
            hasLosses = findLosses(losses, length);
        }
        if (hasLosses) {
            addOneByOne(sums, runs, losses);
        }
        return true;
    }

    private static boolean areFinite(double[] values, int length) {
        long carried = 0;
        for (int i = 0; i < length; i++) {
            // Only an exponent of all ones carries into the sign.
            carried |= (Double.doubleToRawLongBits(values[i]) & Long.MAX_VALUE) + (1L << 52);
        }
        return carried >= 0;
    }

    private boolean takeTotals(double[] values, int length) {
        double[] before = totalsBefore;
        double total = 0;
        for (int i = 0; i < length; i++) {
            before[i] = total;
            total += values[i];
        }
        before[length] = total;
        return Double.isFinite(total);
    }

    /** Returns whether there are any. */
    private boolean findLosses(double[] values, int length) {
        double[] before = totalsBefore;
        double[] lost = losses;
        for (int i = 0; i < length; i++) {
            lost[i] = ExactSums.errorOfSum(before[i], values[i], before[i] + values[i]);
        }
        return hasAny(lost, length);
    }

    private void addDifferences(ExactSums sums, SlotRuns runs) {
        double before = 0;
        for (int run = 0; run < runs.count(); run++) {
            double after = totalsBefore[runs.end(run)];
            int slot = runs.slot(run);
            if (slot != SlotRuns.NO_SLOT) {
                double difference = after - before;
                if (ExactSums.errorOfSum(after, -before, difference) == 0) {
                    sums.add(slot, difference);
                } else {
                    sums.add(slot, after);
                    sums.add(slot, -before);
                }
            }
            before = after;
        }
    }

    private static void addOneByOne(ExactSums sums, SlotRuns runs, double[] values) {
        for (int run = 0; run < runs.count(); run++) {
            for (int i = runs.start(run); i < runs.end(run) && runs.slot(run) != SlotRuns.NO_SLOT; i++) {
                sums.add(runs.slot(run), values[i]);
            }
        }
    }

    /** Adds the exact squares of finite values. */
    public void addSquares(ExactSums sums, SlotRuns runs, double[] values) {
        int length = runs.length();
        if (!haveSafeSquares(values, length)) {
            for (int run = 0; run < runs.count(); run++) {
                for (int i = runs.start(run); i < runs.end(run) && runs.slot(run) != SlotRuns.NO_SLOT; i++) {
                    sums.addProduct(runs.slot(run), values[i], values[i]);
                }
            }
            return;
        }
        for (int i = 0; i < length; i++) {
            terms[i] = values[i] * values[i];
        }
        add(sums, runs, terms);
        for (int i = 0; i < length; i++) {
            terms[i] = Math.fma(values[i], values[i], -terms[i]);
        }
        if (hasAny(terms, length)) {
            add(sums, runs, terms);
        }
    }

    private static boolean haveSafeSquares(double[] values, int length) {
        for (int i = 0; i < length; i++) {
            double size = Math.abs(values[i]);
            if (size > LARGEST_SAFE_ROOT || (size < LEAST_SAFE_ROOT && size != 0)) {
                return false;
            }
        }
        return true;
    }

    /** Whether any is not zero. */
    private static boolean hasAny(double[] values, int length) {
        for (int i = 0; i < length; i++) {
            if (values[i] != 0) {
                return true;
            }
        }
        return false;
    }
}
