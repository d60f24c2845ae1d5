package org.trixel.compute.match.reduce;

import java.util.Arrays;
import org.trixel.compute.exact.ExactSums;
import org.trixel.compute.wire.WireReader;
import org.trixel.compute.wire.WireWriter;
import org.trixel.job.join.Reduce;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;

/**
 * The accumulators of a join's {@code reduce}: for each numbered <i>target</i> and each layer, the count and the exact
 * sum or the extreme of the partners so far. A target is a driving cell, or anything else that partners are reduced
 * for, such as a time or a block of cells. No order of adding changes the totals. Not thread-safe.
 */
public final class PartnerTotals implements PartnerSequence {
    private static final int BYTES_PER_ENTRY = 24;
    private static final int VALUES_PER_PAUSE = 1 << 16;

    /** Totals are made from a few others, and all but those are held softly. */
    private static final int ALIVE_AT_ONCE = 4;

    /** What a reduction keeps besides the count. */
    private enum Kept {
        NOTHING,
        SUM,
        GREATEST,
        GREATEST_NEGATED
    }

    private final Reduce reduce;
    private final boolean hasSums;
    private final boolean hasExtremes;
    private final boolean negates;
    private final boolean keepsMinusZero;
    private final int layers;
    private final boolean[] hasPartner;

    /** Of the values that are not missing; these three arrays have an entry for each layer of each target. */
    private final long[] counts;

    private final ExactSums sums;

    /** The greatest value, or under {@code min} the greatest negated value. */
    private final double[] extremes;

    private long valuesSincePause;

    public PartnerTotals(Reduce reduce, int layers, int targets) {
        this(reduce, false, layers, targets);
    }

    /** For a match with at most one partner, whose values stay as they are, even minus zero. */
    public static PartnerTotals ofOnePartner(int layers, int targets) {
        // The greatest of one value is that value.
        return new PartnerTotals(Reduce.MAX, true, layers, targets);
    }

    private PartnerTotals(Reduce reduce, boolean keepsMinusZero, int layers, int targets) {
        this.keepsMinusZero = keepsMinusZero;
        this.reduce = reduce;
        this.layers = layers;
        Kept kept = switch (reduce) {
            case COUNT -> Kept.NOTHING;
            case SUM, MEAN -> Kept.SUM;
            case MIN -> Kept.GREATEST_NEGATED;
            case MAX -> Kept.GREATEST;
        };
        hasSums = kept == Kept.SUM;
        negates = kept == Kept.GREATEST_NEGATED;
        hasExtremes = kept == Kept.GREATEST || negates;
        charge((long) BYTES_PER_ENTRY * layers * targets);
        hasPartner = new boolean[targets];
        counts = new long[Math.multiplyExact(layers, targets)];
        sums = new ExactSums(hasSums ? counts.length : 0, _ -> charge(bytes()));
        extremes = new double[hasExtremes ? counts.length : 0];
        Arrays.fill(extremes, Double.NEGATIVE_INFINITY);
    }

    private static void charge(long bytes) {
        MemoryAccount.current().raiseTo(MemoryUse.SEARCH, ALIVE_AT_ONCE * bytes);
    }

    /** Empty totals of the same kind. */
    PartnerTotals alike(int targets) {
        return new PartnerTotals(reduce, keepsMinusZero, layers, targets);
    }

    /** Adds a run of partners, given their values by layer. */
    public void add(int target, double[][] values, int from, int to) {
        pauseIfLong(to - from);
        hasPartner[target] = true;
        for (int layer = 0; layer < layers; layer++) {
            for (int place = from; place < to; place++) {
                add(target * layers + layer, values[layer][place]);
            }
        }
    }

    private void add(int entry, double value) {
        if (Double.isNaN(value)) {
            return;
        }
        counts[entry]++;
        if (hasSums) {
            sums.add(entry, value);
        } else if (hasExtremes) {
            extremes[entry] = Math.max(extremes[entry], negates ? -value : value);
        }
    }

    @Override
    public void addTo(PartnerTotals other, int target, int from, int to) {
        other.pauseIfLong(to - from);
        for (int source = from; source < to; source++) {
            other.hasPartner[target] |= hasPartner[source];
            for (int layer = 0; layer < layers; layer++) {
                other.merge(target * layers + layer, this, source * layers + layer);
            }
        }
    }

    /** Adds other totals of the same targets. */
    public void merge(PartnerTotals other) {
        for (int target = 0; target < hasPartner.length; target++) {
            other.addTo(this, target, target, target + 1);
        }
    }

    private void merge(int entry, PartnerTotals other, int otherEntry) {
        counts[entry] += other.counts[otherEntry];
        if (hasSums) {
            sums.merge(entry, other.sums, otherEntry);
        } else if (hasExtremes) {
            extremes[entry] = Math.max(extremes[entry], other.extremes[otherEntry]);
        }
    }

    /** Writes a target's result to {@code values[layer][index]}, and returns whether it has a partner. */
    public boolean finish(int target, double[][] values, int index) {
        for (int layer = 0; layer < layers; layer++) {
            values[layer][index] = result(target * layers + layer);
        }
        return hasPartner[target];
    }

    /** Writes each target's result at its own number, and returns how many have no partner. */
    public int finish(double[][] values) {
        int unmatched = 0;
        for (int target = 0; target < hasPartner.length; target++) {
            unmatched += finish(target, values, target) ? 0 : 1;
        }
        return unmatched;
    }

    private double result(int entry) {
        if (counts[entry] == 0) {
            return switch (reduce) {
                case COUNT -> 0;
                case SUM, MEAN, MIN, MAX -> Double.NaN;
            };
        }
        double result = switch (reduce) {
            case COUNT -> (double) counts[entry];
            case SUM -> sums.round(entry);
            case MEAN -> sums.round(entry) / (double) counts[entry];
            case MIN -> -extremes[entry];
            case MAX -> extremes[entry];
        };
        if (keepsMinusZero) {
            return result;
        }
        return Double.isFinite(result) ? result + 0.0 : Double.NaN;
    }

    /** Writes a target that has a partner. */
    void write(int target, WireWriter out) {
        for (int entry = target * layers; entry < (target + 1) * layers; entry++) {
            out.writeUnsigned(counts[entry]);
            if (hasSums) {
                sums.write(entry, out);
            } else if (hasExtremes) {
                out.writeDouble(extremes[entry]);
            }
        }
    }

    /** Adds a target that was written. */
    public void merge(int target, WireReader in) {
        hasPartner[target] = true;
        for (int entry = target * layers; entry < (target + 1) * layers; entry++) {
            long count = in.readUnsigned();
            in.require(count >= 0);
            counts[entry] += count;
            if (hasSums) {
                sums.merge(entry, in);
            } else if (hasExtremes) {
                extremes[entry] = Math.max(extremes[entry], in.readDouble());
            }
        }
    }

    public long bytes() {
        return hasPartner.length + (long) Long.BYTES * (counts.length + extremes.length) + sums.bytesHeld();
    }

    /** With hundreds of layers, reducing the partners of one patch can take a minute. */
    private void pauseIfLong(int items) {
        valuesSincePause += (long) items * layers + 1;
        if (valuesSincePause >= VALUES_PER_PAUSE) {
            valuesSincePause = 0;
            YieldPoint.offer();
        }
    }
}
