package org.trixel.compute.quantile;

import java.util.Arrays;
import org.trixel.compute.state.LongIndex;
import org.trixel.compute.wire.WireReader;
import org.trixel.compute.wire.WireWriter;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/**
 * A mergeable histogram of bounded size, over the keys of a quantile's values (see {@link KeyRange}). It counts keys in
 * buckets of {@code 2^shift}, as fine as a limit on the number of occupied buckets allows: when there are too many,
 * neighbours are joined. With a shift of 0 it holds the values themselves. Histograms of any shifts can be merged, so
 * it does not matter which scans could share values and which only counts.
 */
final class KeyHistogram {
    /** What a full histogram takes for each bucket that it may hold. */
    static final int BYTES_PER_BUCKET = 24;

    /** With room for its first eight buckets. */
    static final int EMPTY_BYTES = 300;

    /**
     * @param floor its least key
     * @param isOneKey whether every key in it is {@code floor}
     * @param below how many keys lie in lower buckets
     */
    record Bucket(long floor, int shift, boolean isOneKey, long count, long below) {}

    private final int limit;
    private int shift;
    private LongIndex floors = new LongIndex();
    /** For each bucket, twice its count, plus one if it holds any key but its floor. */
    private long[] tallies = new long[8];

    /** It keeps under {@code limit} buckets, a power of two. */
    KeyHistogram(int limit, int shift) {
        MemoryAccount.current().add(MemoryUse.HISTOGRAMS, EMPTY_BYTES);
        this.limit = limit;
        this.shift = shift;
    }

    int shift() {
        return shift;
    }

    void add(long key, long times) {
        addTally(key, times << 1);
    }

    private void addTally(long key, long tally) {
        long floor = key & -1L << shift;
        int bucket = floors.add(floor);
        if (bucket == tallies.length) {
            MemoryAccount.current().add(MemoryUse.HISTOGRAMS, (long) BYTES_PER_BUCKET * bucket);
            tallies = Arrays.copyOf(tallies, 2 * bucket);
        }
        tallies[bucket] = tallies[bucket] + (tally & ~1L) | tally & 1 | (key == floor ? 0 : 1);
        if (bucket == limit - 2) {
            coarsen(shiftLeaving(limit / 2));
        }
    }

    /** The least shift at which at most so many buckets are occupied. */
    private int shiftLeaving(int buckets) {
        long[] sorted = sortedFloors();
        int[] partedAtBit = new int[Long.SIZE];
        for (int i = 1; i < sorted.length; i++) {
            partedAtBit[63 - Long.numberOfLeadingZeros(sorted[i] ^ sorted[i - 1])]++;
        }
        int least = 0;
        for (int occupied = sorted.length; occupied > buckets; least++) {
            occupied -= partedAtBit[least];
        }
        return least;
    }

    private void coarsen(int newShift) {
        LongIndex oldFloors = floors;
        long[] oldTallies = tallies;
        shift = newShift;
        floors = new LongIndex();
        tallies = new long[oldTallies.length];
        for (int bucket = 0; bucket < oldFloors.size(); bucket++) {
            addTally(oldFloors.key(bucket), oldTallies[bucket]);
        }
    }

    private long[] sortedFloors() {
        long[] sorted = new long[floors.size()];
        Arrays.setAll(sorted, floors::key);
        Arrays.sort(sorted);
        return sorted;
    }

    long count() {
        long count = 0;
        for (int bucket = 0; bucket < floors.size(); bucket++) {
            count += tallies[bucket] >>> 1;
        }
        return count;
    }

    /** The bucket that holds the key of a rank from 1 to {@link #count}. */
    Bucket bucketOfRank(long rank) {
        long below = 0;
        for (long floor : sortedFloors()) {
            long tally = tallies[floors.find(floor)];
            long count = tally >>> 1;
            if (below + count >= rank) {
                return new Bucket(floor, shift, (tally & 1) == 0, count, below);
            }
            below += count;
        }
        throw new IllegalArgumentException("Rank " + rank + " is beyond " + below + " keys");
    }

    /** Writes the number of buckets and the shift, then for each bucket its distance from the last, and its tally. */
    void write(WireWriter out) {
        out.writeUnsigned(floors.size());
        out.writeUnsigned(shift);
        long last = 0;
        for (int bucket = 0; bucket < floors.size(); bucket++) {
            long number = floors.key(bucket) >> shift;
            out.writeSigned(number - last);
            out.writeUnsigned(tallies[bucket]);
            last = number;
        }
    }

    /** Adds a histogram that was written, whose number of buckets has been read. */
    void merge(int buckets, WireReader in) {
        long otherShift = in.readUnsigned();
        in.require(otherShift >= 0 && otherShift < Long.SIZE);
        if (otherShift > shift) {
            coarsen((int) otherShift);
        }
        long number = 0;
        for (int bucket = 0; bucket < buckets; bucket++) {
            number += in.readSigned();
            addTally(number << otherShift, in.readUnsigned());
        }
    }

    long bytesHeld() {
        return 48 + floors.bytesHeld() + (long) Long.BYTES * tallies.length;
    }
}
