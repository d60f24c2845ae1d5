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

    /** In the first pass, an earlier rank of the same values. Scans may send their histograms for that one alone. */
    private @Nullable QuantileSelection leader;

    /** @param rankOfCount gives the wanted rank, from 1, among so many values */
    public QuantileSelection(LongUnaryOperator rankOfCount, @Nullable QuantileSelection leader) {
        this.rankOfCount = rankOfCount;
        this.leader = leader;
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

    /** Ends a pass, in which every tile must have been merged once. Its leader must not have ended it yet. */
    public void narrow() {
        for (int groupIndex = 0; groupIndex < answers.length; groupIndex++) {
            Search search = searches[groupIndex];
            // Its own are complete if the group was answered by its scan, or every scan repeated the leader's.
            QuantileSelection source = leader != null && count(groupIndex) < leader.count(groupIndex) ? leader : this;
            long count = source.count(groupIndex);
            if (search != null && search.count() != count) {
                throw new TrixelException(
                        ErrorCode.INTERNAL,
                        "One pass of a quantile saw %d values where the last saw %d. Run the job again.",
                        count,
                        search.count());
            }
            if (source.histograms != null && count > 0) {
                long rank = search != null ? search.rank() : rankOfCount.applyAsLong(count);
                narrow(groupIndex, source.histograms.bucketOfRank(groupIndex, rank), rank);
            }
        }
        histograms = null;
        leader = null;
    }

    private long count(int groupIndex) {
        return histograms == null ? 0 : histograms.count(groupIndex);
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
