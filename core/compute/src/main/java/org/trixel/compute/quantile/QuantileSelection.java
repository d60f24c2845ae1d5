package org.trixel.compute.quantile;

import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.wire.WireReader;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * The merger's side of one exact quantile, by distributed radix selection. It merges the scans' histograms, and after
 * each pass finds, for every open group, the bucket that holds the wanted rank. If that bucket has one value, that is
 * the answer; otherwise the bucket is the next pass's {@link KeyRange}.
 */
public final class QuantileSelection {
    /** A group that needs another pass: the answer has this rank among the {@code count} values in the key range. */
    private record Search(KeyRange keyRange, long rank, long count) {}

    private final LongUnaryOperator rankOfCount;
    private @Nullable GroupHistograms histograms;
    private @Nullable Search[] searches = {};
    private double[] answers = {};

    /** @param rankOfCount gives the wanted rank, from 1, among so many values */
    public QuantileSelection(LongUnaryOperator rankOfCount) {
        this.rankOfCount = rankOfCount;
    }

    public void grow(int capacity) {
        int known = answers.length;
        if (histograms != null) {
            histograms.grow(capacity);
        }
        searches = Arrays.copyOf(searches, capacity);
        answers = Arrays.copyOf(answers, capacity);
        Arrays.fill(answers, known, capacity, Double.NaN);
    }

    /** Adds what {@link QuantileCandidates} wrote for a group. */
    public void merge(int groupIndex, WireReader in, int bucketLimit) {
        int buckets = in.readLength();
        if (buckets > 0) {
            in.require(Double.isNaN(answers[groupIndex]));
            if (histograms == null) {
                histograms = new GroupHistograms(bucketLimit);
                histograms.grow(answers.length);
            }
            histograms.merge(groupIndex, buckets, in);
        }
    }

    /** Ends a pass, in which every tile must have been merged once. */
    public void narrow() {
        for (int groupIndex = 0; groupIndex < answers.length; groupIndex++) {

            Search search = searches[groupIndex];
            long count = histograms == null ? 0 : histograms.count(groupIndex);
            if (search != null && search.count() != count) {
                throw new TrixelException(
                        ErrorCode.INTERNAL,
                        "One pass of a quantile saw %d values where the last saw %d. Run the job again.",
                        count,
                        search.count());
            }
            if (histograms != null && count > 0) {
                long rank = search != null ? search.rank() : rankOfCount.applyAsLong(count);
                narrow(groupIndex, histograms.bucketOfRank(groupIndex, rank), rank);
            }
        }
        histograms = null;
    }

    private void narrow(int groupIndex, KeyHistogram.Bucket bucket, long rank) {
        if (bucket.isOneKey()) {
            answers[groupIndex] = KeyRange.valueOf(bucket.floor());
            searches[groupIndex] = null;
        } else {
            searches[groupIndex] =
                    new Search(new KeyRange(bucket.floor(), bucket.shift()), rank - bucket.below(), bucket.count());
        }
    }

    /** Where the next pass must look, or null if the group needs none. */
    public @Nullable KeyRange keyRange(int groupIndex) {
        return searches[groupIndex] == null ? null : searches[groupIndex].keyRange();
    }

    /** NaN for a group without values. Only once the group has no key range. */
    public double answer(int groupIndex) {
        return answers[groupIndex];
    }
}
