package org.trixel.node.query.merge;

import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * Says when a merge that keeps others waiting must give its memory back. That wastes its scans, so it must have stalled,
 * or be far from its end. As in a multilevel feedback queue, each turn's quantum is twice the last, so a merge that
 * can end does end, and wastes about as much work as it needs at most.
 *
 * @param patience how long it may hold its memory while nobody works on it
 * @param isDemoted whether it waits with the other long merges, which together get half of the memory
 */
record MergeTurn(Duration quantum, Duration patience, boolean isDemoted) {
    /** Longer than it takes to notice a frozen holder. */
    static final MergeTurn FIRST = new MergeTurn(Duration.ofSeconds(4), Duration.ofSeconds(4), /* isDemoted= */ false);

    private static final Duration MIN_DEMOTED_QUANTUM = Duration.ofSeconds(30);

    /** A merge whose client is frozen is stopped again and again, and its quantum must not overflow. */
    private static final Duration MAX_QUANTUM = Duration.ofDays(365);

    /** Others wait for a merge that advances, if it should end within this time. */
    private static final Duration NEAR_END = Duration.ofMinutes(2);

    /** A stall is borne for as long as the work before it took, but for no more quanta than this. */
    private static final int MAX_QUANTA_STALLED = 8;

    /** A merge that lacks a tile cannot end, so it gets only a part of that time. */
    private static final int HASTE_IF_LACKING = 4;

    /**
     * @param worked from the turn's start to its latest partial or block
     * @param stalled since then
     * @param fraction how much of the merge is done
     * @param lacksTiles whether every holder of some tile has failed to scan it
     */
    boolean isOver(Duration worked, Duration stalled, double fraction, boolean lacksTiles) {
        Duration borne = Comparators.max(quantum, Comparators.min(worked, quantum.multipliedBy(MAX_QUANTA_STALLED)));
        if (stalled.compareTo(lacksTiles ? borne.dividedBy(HASTE_IF_LACKING) : borne) > 0) {
            return true;
        }
        return worked.compareTo(quantum) > 0
                && worked.toMillis() * (1 - fraction)
                        > fraction * Comparators.max(NEAR_END, quantum).toMillis();
    }

    /** For a merge that only holds its memory. It gives way to any other, however long its quantum has become. */
    boolean isOverForIdling(Duration worked, Duration idle) {
        Duration earned = Comparators.min(worked, FIRST.patience.multipliedBy(MAX_QUANTA_STALLED));
        return idle.compareTo(Comparators.max(patience, earned)) > 0;
    }

    /** Even if it keeps nobody waiting, a merge that lacks a tile holds on only for as long as its work has taken. */
    boolean isOverForLack(Duration worked, Duration idle) {
        return idle.compareTo(Comparators.max(patience, worked)) > 0;
    }

    MergeTurn morePatient() {
        return new MergeTurn(quantum, patience.multipliedBy(2), isDemoted);
    }

    /** A merge that only lacked a tile is no long one. */
    MergeTurn next(Duration worked, boolean lackedTiles) {
        Duration doubled = Comparators.min(Comparators.max(quantum, worked).multipliedBy(2), MAX_QUANTUM);
        return lackedTiles
                ? new MergeTurn(doubled, patience, isDemoted)
                : new MergeTurn(Comparators.max(doubled, MIN_DEMOTED_QUANTUM), patience, /* isDemoted= */ true);
    }
}
