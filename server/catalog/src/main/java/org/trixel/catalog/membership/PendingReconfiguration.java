package org.trixel.catalog.membership;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.LocalHealth;

/**
 * A Raft configuration change or leadership transfer that is under way, with the timeouts that Ratis lacks. Ratis waits
 * for ever for a new voter that answers but does not catch up, and for a silent one while the log is busy, and allows
 * no other change meanwhile. {@link VoterAssignment} polls this class, and aborts the change if it has stalled.
 */
final class PendingReconfiguration {
    /** Longer than Ratis itself would wait for a newcomer, were its log idle. */
    private static final Duration MAX_NEWCOMER_SILENCE = Duration.ofSeconds(15);

    /** Aborts the change. That may fail, so it is repeated at every check until the change has ended. */
    interface Abort {
        void because(List<VoterSeat> stalled) throws InterruptedException, IOException;
    }

    private final Future<?> outcome;
    private final List<VoterSeat> newcomers;
    private final long committedAtStart;
    private final IdleTimeout catchUp;
    private final LocalHealth health;

    /** @param newcomers the seats that it would add, which have {@code maxCatchUp} to catch up */
    PendingReconfiguration(
            Future<?> outcome,
            List<VoterSeat> newcomers,
            long committedAtStart,
            Duration maxCatchUp,
            LocalHealth health) {
        this.health = health;
        this.outcome = outcome;
        this.newcomers = newcomers;
        this.committedAtStart = committedAtStart;
        this.catchUp = new IdleTimeout(maxCatchUp);
    }

    static PendingReconfiguration withoutNewcomers(Future<?> outcome) {
        return new PendingReconfiguration(outcome, List.of(), 0, Duration.ZERO, new LocalHealth());
    }

    boolean isDone() {
        return outcome.isDone();
    }

    /** @param acknowledged by seat id, how far its log is known to reach */
    void abortIfStalled(Map<VoterSeat, Duration> silences, Map<String, Long> acknowledged, Abort abort)
            throws InterruptedException, IOException {
        List<VoterSeat> stalled = catchUp.isOver() ? late(acknowledged) : silent(silences);
        if (!stalled.isEmpty()) {
            abort.because(stalled);
        }
    }

    private List<VoterSeat> silent(Map<VoterSeat, Duration> silences) {
        Duration maxSilence = health.stretch(MAX_NEWCOMER_SILENCE);
        return newcomers.stream()
                .filter(seat -> silences.getOrDefault(seat, Duration.ZERO).compareTo(maxSilence) > 0)
                .toList();
    }

    /**
     * The newcomers that hold the change up. Those that have caught up are not to blame; if none stands out, all are.
     */
    private List<VoterSeat> late(Map<String, Long> acknowledged) {
        long furthest = newcomers.stream()
                .mapToLong(seat -> acknowledged.getOrDefault(seat.id(), -1L))
                .max()
                .orElse(-1);
        long minIndex = Math.max(committedAtStart, furthest - VoterAssignment.MAX_ENTRIES_BEHIND);
        List<VoterSeat> behind = newcomers.stream()
                .filter(seat -> acknowledged.getOrDefault(seat.id(), -1L) < minIndex)
                .toList();
        return behind.isEmpty() ? newcomers : behind;
    }
}
