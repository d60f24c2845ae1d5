package org.trixel.compute.quantile;

import java.util.Arrays;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/** What the {@link KeyHistogram}s of one quantile share in one pass: their limit, their account of memory, and a scratch list of buckets. */
final class HistogramPool {
    private static final int BYTES_PER_CHARGE = 4096;

    long[] floors = {};
    long[] tallies = {};

    private final int maxSlots;
    private long bytesHeld;
    private long bytesCharged;

    /** @param maxSlots a power of two */
    HistogramPool(int maxSlots) {
        this.maxSlots = maxSlots;
    }

    int maxSlots() {
        return maxSlots;
    }

    /** Keeps what is listed. */
    void makeRoom(int buckets) {
        if (floors.length < buckets) {
            charge(2L * Long.BYTES * (buckets - floors.length));
            floors = Arrays.copyOf(floors, buckets);
            tallies = Arrays.copyOf(tallies, buckets);
        }
    }

    void charge(long bytes) {
        bytesHeld += bytes;
        if (bytesHeld > bytesCharged) {
            MemoryAccount.current().add(MemoryUse.HISTOGRAMS, bytes + BYTES_PER_CHARGE);
            bytesCharged += bytes + BYTES_PER_CHARGE;
        }
    }

    long bytesHeld() {
        return bytesHeld;
    }
}
