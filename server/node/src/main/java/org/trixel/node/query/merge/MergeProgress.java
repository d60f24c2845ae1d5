package org.trixel.node.query.merge;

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

    private final LongSupplier effort;
    private volatile Wait wait = Optional::empty;
    private long effortSeen;
    private long steps;
    private Stopwatch sinceLook = new Stopwatch();
    private Stopwatch sinceStep = new Stopwatch();

    /** @param effort a count that changes whenever this node or another works on the merge */
    MergeProgress(LongSupplier effort) {
        this.effort = effort;
    }

    void waitsFor(Wait wait) {
        this.wait = wait;
    }

    Optional<TrixelException> obstacle() {
        return wait.obstacle();
    }

    synchronized void advanced() {
        steps++;
        sinceStep = new Stopwatch();
        sinceLook = sinceStep;
    }

    /** A count that grows whenever the merge advances. */
    synchronized long steps() {
        look();
        return steps;
    }

    /** How long ago it last advanced. */
    synchronized Duration idle() {
        look();
        return sinceStep.elapsed();
    }

    private void look() {
        long now = effort.getAsLong();
        if (now != effortSeen && !wait.lacksTiles()) {
            steps++;
            sinceStep = sinceLook;
        }
        effortSeen = now;
        sinceLook = new Stopwatch();
    }
}
