package org.trixel.catalog.membership;

import com.google.common.collect.EvictingQueue;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import org.trixel.catalog.v1.Head;

/**
 * Replication lag detection, on the Raft leader. A voter lags if its log lacks entries that were committed about five
 * seconds ago; a distant voter in a busy federation is always some entries behind, but never for so long.
 * {@link MembershipManager} writes the list to the log, and while it names any seat no node reports the federation as
 * fully replicated.
 */
final class LaggingVoterMonitor {
    /** Five seconds or more. */
    private static final int CHECKS_OF_GRACE = 10;

    /** How far the log was committed at each of the latest checks. */
    private final Queue<Long> marks = EvictingQueue.create(CHECKS_OF_GRACE);

    private long term = -1;

    /**
     * To be called about twice a second, by one thread.
     *
     * @param acknowledged by seat, how far its log is known to reach
     * @return the seats that lag, if they are not those that the head names
     */
    Optional<List<String>> check(Head head, Map<String, Long> acknowledged) {
        if (head.getTerm() != term) {
            term = head.getTerm();
            marks.clear();
        }
        marks.add(head.getIndex());
        // A new leader has yet to hear from the seats. Until their grace is over it only clears names.
        List<String> suspects = marks.size() < CHECKS_OF_GRACE ? head.getLaggingList() : head.getSeatsList();
        List<String> lagging = suspects.stream()
                .filter(seat -> acknowledged.getOrDefault(seat, -1L) < marks.element())
                .sorted()
                .toList();
        return Optional.of(lagging).filter(seats -> !seats.equals(head.getLaggingList()));
    }
}
