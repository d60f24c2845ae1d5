package org.trixel.compute.dense;

import java.util.Arrays;
import org.trixel.compute.scan.Router;
import org.trixel.compute.state.Moments;
import org.trixel.storage.piece.Layer;

/**
 * Counts and sums of float32 values that lie close together, as temperatures and pressures do, in 32-bit integers.
 *
 * <p>A step is taken only if its bounds show that its values are multiples of a <i>quantum</i>, and under 2^22 quanta
 * from a <i>centre</i>. Moving the centre to 1.5 * 2^23 quanta, the <i>origin</i>, then never rounds, and gives floats whose
 * bits rise by one for each quantum. So those bits are added, and 512 of them cannot overflow.
 */
public final class NarrowTotals {
    private static final double REACH = 0x1p22;
    private static final double ORIGIN = 0x1.8p23;
    private static final double FARTHEST_CENTRE = 0x1p30;
    private static final int MOST_TERMS = 512;

    private final Moments state;
    private final Router router;
    private final Bands bands;
    private final PlacedFloats floats = new PlacedFloats();
    private final int[] sums = new int[Bands.MOST_BINS];
    private final int[] counts = new int[Bands.MOST_BINS];
    private final int[] places = new int[Bands.MOST_BINS];
    private final long[] runCounts = new long[Bands.MOST_BINS];
    private final double[] runSums = new double[Bands.MOST_BINS];
    private final double[] bounds = new double[2];

    private double quantum = Double.NaN;
    private double centre;
    /** No bin has more. */
    private int terms;

    /** The state must need no more than counts and sums. */
    public NarrowTotals(Moments state, Router router, Bands bands) {
        this.state = state;
        this.router = router;
        this.bands = bands;
    }

    /** Takes some of a step's non-zero cells, or returns false. */
    public boolean add(Layer layer, int step, long[] cells) {
        double divisor = layer.floatQuantum(step);
        layer.bound(step, bounds);
        if (!suits(quantum, centre, divisor) && !aim(divisor)) {
            return false;
        }
        if (terms + bands.tallest > MOST_TERMS) {
            drain();
        }
        terms += bands.tallest;
        floats.read(layer, step);
        RowLoops.KERNELS.best().addBits(floats, cells, (float) (ORIGIN * quantum - centre), bands, sums, counts);
        return true;
    }

    private boolean suits(double quantum, double centre, double divisor) {
        return quantum <= divisor && bounds[0] > centre - REACH * quantum && bounds[1] < centre + REACH * quantum;
    }

    /** Starts again around the step in hand, if that would leave later steps as much room again on either side. */
    private boolean aim(double divisor) {
        double spread = bounds[1] - bounds[0];
        // Smaller values may have a finer quantum.
        double fine = 3 * spread < REACH * divisor ? divisor / 2 : divisor;
        double middle = Math.rint((bounds[0] + bounds[1]) / (16 * fine)) * 8 * fine;
        double addend = ORIGIN * fine - middle;
        boolean canAim = 1.5 * spread < REACH * fine
                && fine >= Float.MIN_NORMAL
                && 4 * REACH * fine < Float.MAX_VALUE
                && Math.abs(middle) < FARTHEST_CENTRE * fine
                && addend == (float) addend
                && suits(fine, middle, divisor);
        if (canAim) {
            drain();
            quantum = fine;
            centre = middle;
        }
        return canAim;
    }

    /** To be called before the bands or the router's groups change. */
    public void drain() {
        if (terms == 0) {
            return;
        }
        int found = addRuns();
        router.withSlots(places, found, slots -> {
            state.addCounts(slots, runCounts, found);
            if (state.needsSums()) {
                state.addSums(slots, runSums, found);
            }
        });
        Arrays.fill(sums, 0, bands.bins(), 0);
        Arrays.fill(counts, 0, bands.bins(), 0);
        terms = 0;
    }

    /** Lists the runs that have any cells. Under 2^15 values of under 2^31 quanta add up exactly. */
    private int addRuns() {
        int origin = Float.floatToRawIntBits((float) (ORIGIN * quantum));
        int found = 0;
        for (int run = 0; run < bands.runs; run++) {
            long quanta = 0;
            int count = 0;
            for (int bin = bands.runStarts[run], end = bands.runEnds[run]; bin < end; bin++) {
                quanta += sums[bin] - counts[bin] * origin;
                count += counts[bin];
            }
            places[found] = bands.runPlaces[run];
            runCounts[found] = count;
            runSums[found] = (double) quanta * quantum + count * centre;
            found += -count >>> 31;
        }
        return found;
    }
}
