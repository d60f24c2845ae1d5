package org.trixel.node.query.merge;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.Stopwatch;

/**
 * Judges whether the merge of one chunk advances, and says what it waits for if it does not. A partial or a block is
 * always progress. So is mere effort, such as a scan that has a core, unless a tile is lacking: asking for that again
 * and again takes effort too, and must not keep the job's timeout from running. Thread-safe.
 */
final class MergeProgress {
    /** What a merge may be waiting for. */
    interface Wait {
        /** The error that the job ends with, if its timeout passes now. */
        Optional<TrixelException> obstacle();

        default boolean lacksTiles() {
            return false;
        }
    }

    private final Effort own;
    private final Effort holders;
    private volatile Wait wait = Optional::empty;
    private long steps;

    /**
     * @param own a count that changes whenever this node works on the merge
     * @param holders one that changes whenever a holder is heard from
     */
    MergeProgress(LongSupplier own, LongSupplier holders) {
        this.own = new Effort(own);
        this.holders = new Effort(holders);
    }

    void waitsFor(Wait wait) {
        this.wait = wait;
    }

    Optional<TrixelException> obstacle() {
        return wait.obstacle();
    }

    /** The merge has got its memory, or has sent a frame. */
    synchronized void advanced() {
        own.stepped(new Stopwatch());
    }

    /** A partial has come, or the next tiles are being asked for. */
    synchronized void scansAdvanced() {
        holders.stepped(new Stopwatch());
    }

    /** A count that grows whenever the merge advances. */
    synchronized long steps() {
        own.look();
        holders.look();
        return steps;
    }

    /** How long ago it last advanced. */
    synchronized Duration idle() {
        own.look();
        return Comparators.min(own.sinceStep.elapsed(), scansIdle());
    }

    /** How long ago its scans last did. */
    synchronized Duration scansIdle() {
        holders.look();
        return holders.sinceStep.elapsed();
    }

    private final class Effort {
        private final LongSupplier count;
        private long seen;
        private Stopwatch sinceLook = new Stopwatch();
        private Stopwatch sinceStep = sinceLook;

        Effort(LongSupplier count) {
            this.count = count;
        }

        void look() {
            long now = count.getAsLong();
            if (now != seen && !wait.lacksTiles()) {
                stepped(sinceLook);
            }
            seen = now;
            sinceLook = new Stopwatch();
        }

        void stepped(Stopwatch since) {
            steps++;
            sinceStep = since;
            sinceLook = since;
        }
    }
}
