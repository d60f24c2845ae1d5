package org.trixel.compute.quantile;

import static com.google.common.base.Preconditions.checkState;

import java.util.Arrays;
import org.trixel.compute.wire.WireWriter;

/**
 * A mergeable histogram of bounded size, over the keys of a quantile's values (see {@link KeyRange}). It counts keys in
 * buckets of {@code 2^shift}, as fine as its size allows. With a shift of 0 it holds the values themselves. Histograms of
 * any shifts can be merged, so it does not matter which scans could share values and which only counts.
 *
 * <p>It begins as a hash table of the occupied buckets. Once that is full it is <i>dense</i>: a plain array over the
 * range of the negative keys, the bucket of zero, and the range of the positive ones. A key outside those ranges has it laid
 * out again, more coarsely if need be.
 *
 * <p>A bucket's <i>number</i> is its keys shifted right. Its <i>tally</i> is twice its count, plus one if it holds any key but
 * its least.
 */
final class KeyHistogram {
    /** What a full histogram takes for each slot of its table. */
    static final int BYTES_PER_SLOT = 2 * Long.BYTES;

    private static final int FIRST_SLOTS = 8;
    static final int HEADER_BYTES = 80;
    private static final int EMPTY_BYTES = HEADER_BYTES + FIRST_SLOTS * BYTES_PER_SLOT;

    private static final int GROWTH = 4;
    private static final int DENSE = -1;

    /**
     * @param floor its least key
     * @param isOneKey whether every key in it is {@code floor}
     * @param below how many keys lie in lower buckets
     */
    record Bucket(long floor, int shift, boolean isOneKey, long count, long below) {}

    private final HistogramPool pool;
    private int shift;
    private long count;

    /** A number and a tally for each slot; or, if it is dense, tallies alone. */
    private long[] cells = new long[2 * FIRST_SLOTS];
    /** How many slots are taken, or {@link #DENSE}. */
    private int taken;

    /** If it is dense, the index of the bucket of zero, and what the numbers on each side of that exceed their indexes by. */
    private int zeroIndex;

    private long negativeBase;
    private long positiveBase;

    KeyHistogram(HistogramPool pool, int shift) {
        pool.charge(EMPTY_BYTES);
        this.pool = pool;
        this.shift = shift;
    }

    int shift() {
        return shift;
    }

    long count() {
        return count;
    }

    void add(long key, long times) {
        count += times;
        addTally(key, times << 1);
    }

    /** As {@link #add} for each. If they do not fit, it is laid out only once, for them all. */
    void addAll(long[] keys, int length) {
        count += length;
        for (int i = 0; i < length; i++) {
            while (!tryToAdd(keys[i], 2)) {
                int listed = list();
                pool.makeRoom(listed + length - i);
                System.arraycopy(keys, i, pool.floors, listed, length - i);
                makeRoom(listed, length - i);
            }
        }
    }

    /** Adds a bucket of another histogram. */
    void addBucket(long number, int otherShift, long tally) {
        if (otherShift > shift) {
            coarsen(otherShift);
        }
        count += tally >>> 1;
        addTally(number << otherShift, tally);
    }

    private void addTally(long key, long tally) {
        while (!tryToAdd(key, tally)) {
            int listed = list();
            pool.floors[listed] = key;
            makeRoom(listed, 1);
        }
    }

    private boolean tryToAdd(long key, long tally) {
        long number = key >> shift;
        int index = taken == DENSE ? denseIndexOf(number) : claimSlot(number);
        if (index >= 0) {
            long isAboveFloor = (number << shift) - key >>> 63;
            cells[index] = cells[index] + (tally & ~1L) | tally & 1 | isAboveFloor;
        }
        return index >= 0;
    }

    /** Negative if the bucket lies outside the ranges. */
    private int denseIndexOf(long number) {
        if (number > 0) {
            long index = number - positiveBase;
            return index > zeroIndex && index < cells.length ? (int) index : -1;
        }
        long index = number - negativeBase;
        return number == 0 ? zeroIndex : index >= 0 && index < zeroIndex ? (int) index : -1;
    }

    /** The index of a bucket's tally, or -1 if it is new and the table is full. */
    private int claimSlot(long number) {
        int mask = cells.length - 2;
        int index = (int) (number * 0x9E3779B97F4A7C15L >>> Long.numberOfLeadingZeros(mask)) & mask;
        for (; cells[index + 1] != 0; index = index + 2 & mask) {
            if (cells[index] == number) {
                return index + 1;
            }
        }
        if (8 * taken == 3 * cells.length) {
            return -1;
        }
        taken++;
        cells[index] = number;
        return index + 1;
    }

    /** The pool lists its buckets, and then some keys that are to come. */
    private void makeRoom(int listed, int coming) {
        if (cells.length < 2 * pool.maxSlots()) {
            int length = Math.min(GROWTH * cells.length, 2 * pool.maxSlots());
            pool.charge((long) Long.BYTES * (length - cells.length));
            cells = new long[length];
        } else {
            layOut(pool.floors, listed + coming);
        }
        refill(listed);
    }

    private void coarsen(int newShift) {
        int listed = list();
        shift = newShift;
        if (taken == DENSE) {
            layOut(pool.floors, listed);
        }
        refill(listed);
    }

    /** Makes it dense, at the least shift that leaves an eighth of its buckets spare. Those go around the ranges of some keys. */
    private void layOut(long[] keys, int length) {
        long least = 0;
        long greatestNegative = Long.MIN_VALUE;
        long leastPositive = Long.MAX_VALUE;
        long greatest = 0;
        for (int i = 0; i < length; i++) {
            least = Math.min(least, keys[i]);
            greatest = Math.max(greatest, keys[i]);
            greatestNegative = keys[i] < 0 ? Math.max(greatestNegative, keys[i]) : greatestNegative;
            leastPositive = keys[i] > 0 ? Math.min(leastPositive, keys[i]) : leastPositive;
        }
        int room = cells.length - cells.length / 8;
        long widest = Math.max(least < 0 ? greatestNegative - least : 0, greatest - leastPositive);
        shift = Math.max(shift, Long.numberOfLeadingZeros(room) - Long.numberOfLeadingZeros(widest));
        while (bucketsBetween(least, greatestNegative) > room - bucketsBetween(leastPositive, greatest)) {
            shift++;
        }
        int negatives = (int) bucketsBetween(least, greatestNegative);
        int positives = (int) bucketsBetween(leastPositive, greatest);
        int margin = (cells.length - 1 - negatives - positives) / (negatives > 0 && positives > 0 ? 4 : 2);
        zeroIndex = negatives == 0 ? 0 : negatives + 2 * margin;
        negativeBase = (least >> shift) - margin;
        positiveBase = (leastPositive >> shift) - (zeroIndex + 1 + margin);
        taken = DENSE;
    }

    private long bucketsBetween(long least, long greatest) {
        return least > greatest ? 0 : (greatest >> shift) - (least >> shift) + 1;
    }

    /** Writes the floors and tallies of the occupied buckets to the pool, and returns how many there are. They ascend if it is dense. */
    private int list() {
        pool.makeRoom(cells.length + 1);
        if (taken == DENSE) {
            int listed = list(0, zeroIndex, negativeBase, 0);
            return list(zeroIndex + 1, cells.length, positiveBase, list(zeroIndex, zeroIndex + 1, -zeroIndex, listed));
        }
        for (int index = 0, listed = 0; listed < taken; index += 2) {
            pool.floors[listed] = cells[index] << shift;
            pool.tallies[listed] = cells[index + 1];
            listed += (int) (-cells[index + 1] >>> 63);
        }
        return taken;
    }

    private int list(int from, int to, long base, int listed) {
        long[] floors = pool.floors;
        long[] tallies = pool.tallies;
        for (int index = from; index < to; index++) {
            floors[listed] = (base + index) << shift;
            tallies[listed] = cells[index];
            listed += (int) (-cells[index] >>> 63);
        }
        return listed;
    }

    private void refill(int listed) {
        Arrays.fill(cells, 0);
        taken = taken == DENSE ? DENSE : 0;
        for (int i = 0; i < listed; i++) {
            checkState(tryToAdd(pool.floors[i], pool.tallies[i]), "A histogram has no room for its own buckets");
        }
    }

    /** The bucket that holds the key of a rank from 1 to {@link #count}. */
    Bucket bucketOfRank(long rank) {
        int listed = list();
        if (taken != DENSE) {
            Arrays.sort(pool.floors, 0, listed);
        }
        long below = 0;
        for (int i = 0; i < listed; i++) {
            long tally = taken == DENSE ? pool.tallies[i] : cells[claimSlot(pool.floors[i] >> shift)];
            if (below + (tally >>> 1) >= rank) {
                return new Bucket(pool.floors[i], shift, (tally & 1) == 0, tally >>> 1, below);
            }
            below += tally >>> 1;
        }
        throw new IllegalArgumentException("Rank " + rank + " is beyond " + below + " keys");
    }

    /** Writes the number of buckets and the shift, then for each bucket its distance from the last, and its tally. */
    void write(WireWriter out) {
        int listed = list();
        out.writeUnsigned(listed);
        out.writeUnsigned(shift);
        long last = 0;
        for (int i = 0; i < listed; i++) {
            long number = pool.floors[i] >> shift;
            out.writeSigned(number - last);
            out.writeUnsigned(pool.tallies[i]);
            last = number;
        }
    }

    /** As {@link #write}, for a histogram of one key. */
    static void writeOne(long key, long count, int shift, WireWriter out) {
        out.writeUnsigned(1);
        out.writeUnsigned(shift);
        out.writeSigned(key >> shift);
        out.writeUnsigned(count << 1 | (key >> shift << shift == key ? 0 : 1));
    }
}
