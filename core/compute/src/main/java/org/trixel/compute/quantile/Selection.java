package org.trixel.compute.quantile;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.wire.WireReader;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * A merger's side of one quantile. After each pass it finds, for every open group, the bucket that holds the wanted
 * rank. If that bucket has one value, it is the answer; otherwise it is the next pass's {@link Window}.
 */
public final class Selection {
    /** A group that needs another pass: the answer has this rank among the {@code count} values in the window. */
    private record Search(Window window, long rank, long count) {}

    private final double q;
    private @Nullable Histogram[] histograms = {};
    private @Nullable Search[] searches = {};
    private double[] answers = {};

    public Selection(double q) {
        this.q = q;
    }

    public void grow(int capacity) {
        int known = answers.length;
        histograms = Arrays.copyOf(histograms, capacity);
        searches = Arrays.copyOf(searches, capacity);
        answers = Arrays.copyOf(answers, capacity);
        Arrays.fill(answers, known, capacity, Double.NaN);
    }

    /** Adds what {@link Candidates} wrote for a group. */
    public void merge(int slot, WireReader in, int bucketLimit) {
        int buckets = in.readLength();
        if (buckets > 0) {
            in.require(Double.isNaN(answers[slot]));
            if (histograms[slot] == null) {
                histograms[slot] = new Histogram(bucketLimit, 0);
            }
            histograms[slot].merge(buckets, in);
        }
    }

    /** Ends a pass, in which every tile must have been merged once. */
    public void narrow() {
        for (int slot = 0; slot < histograms.length; slot++) {
            Histogram histogram = histograms[slot];
            Search search = searches[slot];
            long count = histogram == null ? 0 : histogram.count();
            if (search != null && search.count() != count) {
                throw new TrixelException(
                        ErrorCode.INTERNAL,
                        "One pass of a quantile saw %d values where the last saw %d. Run the job again.",
                        count,
                        search.count());
            }
            if (count > 0) {
                long rank = search != null ? search.rank() : Math.clamp((long) Math.ceil(q * count), 1, count);
                narrow(slot, histogram.bucketOfRank(rank), rank);
            }
        }
        Arrays.fill(histograms, null);
    }

    private void narrow(int slot, Histogram.Bucket bucket, long rank) {
        if (bucket.isOneKey()) {
            answers[slot] = Window.valueOf(bucket.floor());
            searches[slot] = null;
        } else {
            searches[slot] =
                    new Search(new Window(bucket.floor(), bucket.shift()), rank - bucket.below(), bucket.count());
        }
    }

    /** Where the next pass must look, or null if the group needs none. */
    public @Nullable Window window(int slot) {
        return searches[slot] == null ? null : searches[slot].window();
    }

    /** NaN for a group without values. Only once the group has no window. */
    public double answer(int slot) {
        return answers[slot];
    }
}
