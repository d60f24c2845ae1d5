package org.trixel.node.work;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.function.IntConsumer;

/** Decides how many tiles of a request are scanned side by side. Each lane costs memory. Thread-safe. */
public final class Lanes {
    private final int cores;
    private final Multiset<String> ofLargeJobs = HashMultiset.create();

    public Lanes(int cores) {
        this.cores = cores;
    }

    /** A small job may use every core. A large one gets what is left of its user's part of them, and at least one. */
    public void with(Share share, int tiles, IntConsumer work) {
        if (share.isSmall()) {
            work.accept(Math.min(cores, tiles));
            return;
        }
        int lanes = take(share.user(), tiles);
        try {
            work.accept(lanes);
        } finally {
            release(share.user(), lanes);
        }
    }

    private synchronized int take(String user, int tiles) {
        int users = ofLargeJobs.elementSet().size() + (ofLargeJobs.contains(user) ? 0 : 1);
        int lanes = Math.max(1, Math.min(tiles, Math.ceilDiv(cores, users) - ofLargeJobs.count(user)));
        ofLargeJobs.add(user, lanes);
        return lanes;
    }

    private synchronized void release(String user, int lanes) {
        ofLargeJobs.remove(user, lanes);
    }
}
