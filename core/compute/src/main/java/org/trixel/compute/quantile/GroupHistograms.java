package org.trixel.compute.quantile;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.wire.WireReader;
import org.trixel.compute.wire.WireWriter;

/**
 * The {@link KeyHistogram}s of one quantile in one pass, by group index. Many groups have only one key, such as zero, and so
 * a group's first key is only counted, until another comes. Not thread-safe.
 */
final class GroupHistograms {
    private long[] onlyKeys = {};
    /** Zero once the group has a histogram. */
    private long[] onlyCounts = {};

    private @Nullable KeyHistogram[] histograms = {};
    private HistogramPool pool;

    GroupHistograms(int maxSlots) {
        pool = new HistogramPool(maxSlots);
    }

    void grow(int capacity) {
        onlyKeys = Arrays.copyOf(onlyKeys, capacity);
        onlyCounts = Arrays.copyOf(onlyCounts, capacity);
        histograms = Arrays.copyOf(histograms, capacity);
    }

    void clear(int used) {
        Arrays.fill(onlyCounts, 0, used, 0);
        Arrays.fill(histograms, 0, used, null);
        pool = new HistogramPool(pool.maxSlots());
    }

    long count(int group) {
        KeyHistogram histogram = histograms[group];
        return histogram == null ? onlyCounts[group] : histogram.count();
    }

    /** Whether all of a group's keys, if it has any, are its {@link #onlyKey}. */
    boolean hasOneKey(int group) {
        return histograms[group] == null;
    }

    long onlyKey(int group) {
        return onlyKeys[group];
    }

    /** For a group that {@link #hasOneKey}. */
    void replace(int group, long key, long count) {
        onlyKeys[group] = key;
        onlyCounts[group] = count;
    }

    /** @param shift the least that the group's histogram may have */
    void add(int group, long key, long times, int shift) {
        if (hasOneKey(group) && (onlyKeys[group] == key || onlyCounts[group] == 0)) {
            replace(group, key, onlyCounts[group] + times);
        } else {
            histogramOf(group, shift).add(key, times);
        }
    }

    KeyHistogram histogramOf(int group, int shift) {
        KeyHistogram histogram = histograms[group];
        if (histogram == null) {
            histogram = histograms[group] = new KeyHistogram(pool, shift);
            if (onlyCounts[group] > 0) {
                histogram.add(onlyKeys[group], onlyCounts[group]);
                onlyCounts[group] = 0;
            }
        }
        return histogram;
    }

    /** Returns the shift that it has written, which is the one given unless the group has a histogram. */
    int write(int group, int shift, WireWriter out) {
        KeyHistogram histogram = histograms[group];
        if (histogram != null) {
            histogram.write(out);
            return histogram.shift();
        }
        KeyHistogram.writeOne(onlyKeys[group], onlyCounts[group], shift, out);
        return shift;
    }

    /** Adds what was written for a group, whose number of buckets has been read. */
    void merge(int group, int buckets, WireReader in) {
        long shift = in.readUnsigned();
        in.require(shift >= 0 && shift < Long.SIZE);
        long number = 0;
        for (int bucket = 0; bucket < buckets; bucket++) {
            number += in.readSigned();
            long tally = in.readUnsigned();
            in.require(tally > 1);
            if ((tally & 1) == 0) {
                add(group, number << shift, tally >>> 1, 0);
            } else {
                histogramOf(group, (int) shift).addBucket(number, (int) shift, tally);
            }
        }
    }

    KeyHistogram.Bucket bucketOfRank(int group, long rank) {
        KeyHistogram histogram = histograms[group];
        return histogram == null
                ? new KeyHistogram.Bucket(onlyKeys[group], 0, true, onlyCounts[group], 0)
                : histogram.bucketOfRank(rank);
    }

    long bytesHeld() {
        return (2L * Long.BYTES + Integer.BYTES) * histograms.length + pool.bytesHeld();
    }
}
