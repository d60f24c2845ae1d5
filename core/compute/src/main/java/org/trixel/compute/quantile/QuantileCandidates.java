package org.trixel.compute.quantile;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.state.Bitmaps;
import org.trixel.compute.state.ValueState;
import org.trixel.compute.wire.WireWriter;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;

/**
 * The scan's side of one quantile in one pass: for each group, a {@link KeyHistogram} of the values that lie in the
 * group's {@link KeyRange}. If the merger is at another site the buckets are kept coarse, so that only counts cross,
 * and never cell values.
 *
 * <p>A scanner that can tell when it has seen a group's last cell has the values {@linkplain #startListing listed} until then. If they
 * are all that the group has in any tile, the answer is selected here, and is sent as a histogram whose values are all that one.
 *
 * <p>In the first pass, all ranks of one expression have the same histograms. So later ones are its {@link Follower}s.
 */
public final class QuantileCandidates implements ValueState {
    /** For the lists of all a job's quantiles. */
    private static final long LIST_BYTES = 8 << 20;

    private static final int KEYS_PER_PAUSE = 1 << 20;

    private static final long NO_KEY = Long.MIN_VALUE;
    private static final long INFINITY_BITS = Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);

    /** Another rank among the same values. It keeps only the answers of whole groups. */
    public final class Follower {
        private final LongUnaryOperator rankOfCount;
        private long[] answerKeys = {};

        private Follower(LongUnaryOperator rankOfCount) {
            this.rankOfCount = rankOfCount;
        }

        /** As {@link QuantileCandidates#answer}. */
        public double answer(int group) {
            return answered[group] && histograms.count(group) > 0
                    ? KeyRange.valueOf(answerKeys[group])
                    : QuantileCandidates.this.answer(group);
        }

        /** @param repeatsHistograms whether the merger may be one that does not look for them at the first rank */
        public int write(int[] groupIndexes, boolean repeatsHistograms, WireWriter out) {
            return QuantileCandidates.this.write(groupIndexes, group -> answerKeys[group], repeatsHistograms, out);
        }
    }

    private final LongUnaryOperator rankOfCount;
    private final List<Follower> followers = new ArrayList<>();
    private final boolean mayShareValues;
    private final GroupHistograms histograms;
    private final KeyLists lists;
    private final QuickSelect selector = new QuickSelect();
    private long[] keys = {};
    private long[] copy = {};
    private boolean[] answered = {};
    private boolean isListing;
    private int keysSincePause;

    /** By group index, after the first pass. A group without one needs nothing more. */
    private final @Nullable KeyRange @Nullable [] keyRanges;
    /** The floor of each of those, and the mask of the bits that its keys share, side by side. The first pair is for no group. */
    private final long[] prefixes;

    /**
     * @param listers how many of the quantiles follow no other
     * @param rankOfCount gives the wanted rank, from 1, among so many values
     */
    public QuantileCandidates(
            QuantileQuery query,
            int quantile,
            int quantiles,
            int listers,
            LongUnaryOperator rankOfCount,
            int groupsOfChunk,
            boolean mayShareValues) {
        this.rankOfCount = rankOfCount;
        this.mayShareValues = mayShareValues;
        // A dense histogram has two buckets for each slot, which is more than should cross between sites.
        histograms = new GroupHistograms(query.bucketLimit(groupsOfChunk, quantiles) / (mayShareValues ? 1 : 2));
        lists = new KeyLists(LIST_BYTES / listers);
        keyRanges = query.isFirst() ? null : query.keyRanges()[quantile];
        prefixes = new long[2 * query.keys().length + 2];
        for (int group = NO_GROUP; keyRanges != null && group < keyRanges.length; group++) {
            KeyRange range = group == NO_GROUP ? null : keyRanges[group];
            prefixes[2 * group + 2] = range == null ? NO_KEY : range.floor();
            prefixes[2 * group + 3] = range == null ? -1 : -1L << range.bits();
        }
    }

    /** Only in the first pass, and before it has any group. */
    public Follower follow(LongUnaryOperator otherRankOfCount) {
        followers.add(new Follower(otherRankOfCount));
        return followers.getLast();
    }

    @Override
    public void grow(int capacity) {
        followers.forEach(follower -> follower.answerKeys = Arrays.copyOf(follower.answerKeys, capacity));
        histograms.grow(capacity);
        answered = Arrays.copyOf(answered, capacity);
        lists.grow(keyRanges == null ? capacity : 0);
    }

    /** For one tile of the first pass. It ends with {@link #stopListing}. */
    public void startListing() {
        isListing = true;
        lists.charge();
    }

    /** {@linkplain #settle Settles} the groups that are left, whose indexes are below {@code used}. */
    public void stopListing(int used, IntPredicate isWhole) {
        for (int group = 0; group < used; group++) {
            if (lists.length(group) > 0) {
                settle(group, isWhole.test(group));
            }
        }
        isListing = false;
        lists.release();
    }

    /** @param isWhole whether the group has no values but those that have been added */
    public void settle(int group, boolean isWhole) {
        int length = lists.length(group);
        checkState(length == 0 || !answered[group], "A group got values after it was settled");
        boolean selects = isWhole && histograms.hasOneKey(group);
        if (selects && length > 0) {
            long[] listed = lists.take(group);
            for (Follower follower : followers) {
                copy = copy.length < listed.length ? new long[listed.length] : copy;
                System.arraycopy(listed, 0, copy, 0, length);
                follower.answerKeys[group] = select(group, copy, length, follower.rankOfCount);
            }
            histograms.replace(group, select(group, listed, length, rankOfCount), length + histograms.count(group));
        } else if (selects && !answered[group]) {
            for (Follower follower : followers) {
                follower.answerKeys[group] = histograms.onlyKey(group);
            }
        } else if (length > 0) {
            histograms.histogramOf(group, leastShift(group)).addAll(lists.take(group), length);
        }
        answered[group] |= selects;
    }

    /** Among some keys, which it spoils, and the copies of the group's only other one. */
    private long select(int group, long[] listed, int length, LongUnaryOperator rank) {
        keysSincePause += length;
        if (keysSincePause >= KEYS_PER_PAUSE) {
            keysSincePause = 0;
            YieldPoint.offer();
        }
        long copies = histograms.count(group);
        return selector.select(
                listed, length, histograms.onlyKey(group), copies, rank.applyAsLong(length + copies) - 1);
    }

    @Override
    public void add(int[] groupIndexes, double[] values, int count) {
        if (keyRanges != null) {
            addInRanges(groupIndexes, values, count);
            return;
        }
        boolean listsMany = isListing && findKeys(values, count);
        boolean areInRuns = listsMany && areInRuns(groupIndexes, count);
        for (int i = 0; (i = listsMany ? lists.addSome(groupIndexes, keys, i, count, areInRuns) : i) < count; i++) {
            int group = groupIndexes[i];
            if (group != NO_GROUP && !Double.isNaN(values[i]) && !(isListing && lists.add(group, keys[i]))) {
                addRepeated(group, values[i], 1);
            }
        }
    }

    /** Returns false if a value is missing. */
    private boolean findKeys(double[] values, int count) {
        if (keys.length < count + KeyLoops.SLACK) {
            MemoryAccount.current().add(MemoryUse.FORMULAS, (long) Long.BYTES * values.length);
            keys = new long[values.length + KeyLoops.SLACK];
        }
        long[] found = keys;
        long beyondFinite = 0;
        for (int i = 0; i < count; i++) {
            found[i] = KeyRange.keyOf(values[i]);
            beyondFinite |= INFINITY_BITS - (Double.doubleToRawLongBits(values[i]) & Long.MAX_VALUE);
        }
        return beyondFinite >= 0;
    }

    /** Whether most of a sample have the group of the one before. */
    private static boolean areInRuns(int[] groupIndexes, int count) {
        int sample = Math.min(count, Integer.SIZE);
        int changes = 0;
        for (int i = 1; i < sample; i++) {
            changes += Math.min(1, Math.abs(groupIndexes[i] - groupIndexes[i - 1]));
        }
        return 2 * changes < sample;
    }

    /** Few are, so they are tested in a loop of their own. */
    private void addInRanges(int[] groupIndexes, double[] values, int count) {
        for (int first = 0; first < count; first += Long.SIZE) {
            long found = 0;
            for (int i = Math.min(count, first + Long.SIZE) - 1; i >= first; i--) {
                long outside = bitsOutside(groupIndexes[i], KeyRange.keyOf(values[i]));
                found = found << 1 | ~(outside | -outside) >>> 63;
            }
            for (; found != 0; found &= found - 1) {
                int i = first + Long.numberOfTrailingZeros(found);
                addRepeated(groupIndexes[i], values[i], 1);
            }
        }
    }

    /** Zero only if a key lies in the group's range. */
    private long bitsOutside(int group, long key) {
        return (key ^ prefixes[2 * group + 2]) & prefixes[2 * group + 3];
    }

    @Override
    public void addRepeated(int groupIndex, double value, long times) {
        long key = KeyRange.keyOf(value);
        if (!Double.isNaN(value) && (keyRanges == null || bitsOutside(groupIndex, key) == 0)) {
            histograms.add(groupIndex, key, times, leastShift(groupIndex));
        }
    }

    private int leastShift(int group) {
        return mayShareValues ? 0 : countingShift(group);
    }

    private int countingShift(int group) {
        return (keyRanges == null ? KeyRange.ALL : requireNonNull(keyRanges[group])).finestCountingShift();
    }

    @Override
    public void markFilled(long[] bits, int used) {
        Bitmaps.addEach(bits, used, groupIndex -> histograms.count(groupIndex) > 0);
    }

    /** Whether the {@link #answer} is known, if the group is whole. */
    public boolean hasAnswer(int group) {
        return histograms.hasOneKey(group);
    }

    public double answer(int group) {
        return histograms.count(group) == 0 ? Double.NaN : KeyRange.valueOf(histograms.onlyKey(group));
    }

    @Override
    public int write(int[] groupIndexes, WireWriter out) {
        return write(groupIndexes, histograms::onlyKey, /* writesHistograms= */ true, out);
    }

    private int write(int[] groupIndexes, IntToLongFunction answerKeys, boolean writesHistograms, WireWriter out) {
        int rawBytes = 0;
        for (int group : groupIndexes) {
            int start = out.size();
            if (histograms.count(group) == 0 || !(answered[group] || writesHistograms)) {
                out.writeUnsigned(0);
            } else if (answered[group]) {
                long key = answerKeys.applyAsLong(group);
                // Any shift that loses no digit will do, and the largest is the shortest.
                KeyHistogram.writeOne(key, histograms.count(group), Long.numberOfTrailingZeros(key) % Long.SIZE, out);
            } else if (histograms.write(group, leastShift(group), out) < countingShift(group)) {
                rawBytes += out.size() - start;
            }
        }
        return rawBytes;
    }

    @Override
    public void clear(int used) {
        histograms.clear(used);
        Arrays.fill(answered, 0, used, false);
    }

    @Override
    public long bytesHeld() {
        return histograms.bytesHeld() + lists.bytesHeld() + (long) Long.BYTES * followers.size() * answered.length;
    }
}
