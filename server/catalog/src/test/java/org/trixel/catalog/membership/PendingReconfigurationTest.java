package org.trixel.catalog.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.protocol.rpc.LocalHealth;

class PendingReconfigurationTest {
    private static final VoterSeat A6 = new VoterSeat("a6", "disk");
    private static final VoterSeat B6 = new VoterSeat("b6", "disk");
    private static final long COMMITTED = 5000;
    private static final Duration FOR_EVER = Duration.ofDays(1);

    private static PendingReconfiguration changeWithin(Duration maxCatchUp) {
        return new PendingReconfiguration(
                new CompletableFuture<>(), List.of(A6, B6), COMMITTED, maxCatchUp, new LocalHealth());
    }

    private static List<VoterSeat> blamed(
            PendingReconfiguration change, Map<VoterSeat, Duration> silences, Map<String, Long> acknowledged)
            throws Exception {
        List<VoterSeat> blamed = new ArrayList<>();
        change.abortIfStalled(silences, acknowledged, blamed::addAll);
        return blamed;
    }

    @Test
    void anAbortThatFailsIsRepeated() throws Exception {
        PendingReconfiguration change = changeWithin(FOR_EVER);
        Map<VoterSeat, Duration> silences = Map.of(A6, Duration.ofMinutes(1), B6, Duration.ZERO);
        assertThatIOException()
                .isThrownBy(() -> change.abortIfStalled(silences, Map.of(), _ -> {
                    throw new IOException("Ratis refuses");
                }));
        // This one is accepted, but Ratis does not step down after all.
        assertThat(blamed(change, silences, Map.of())).containsExactly(A6);

        assertThat(change.isDone()).isFalse();
        assertThat(blamed(change, silences, Map.of())).containsExactly(A6);
    }

    @Test
    void newcomersThatAnswerHaveTimeToCatchUp() throws Exception {
        assertThat(blamed(changeWithin(FOR_EVER), Map.of(A6, Duration.ZERO, B6, Duration.ZERO), Map.of()))
                .isEmpty();
    }

    @Test
    void whenTimeIsUpANewcomerThatHasCaughtUpIsNotBlamedForAnother() throws Exception {
        PendingReconfiguration late = changeWithin(Duration.ZERO);
        assertThat(blamed(late, Map.of(), Map.of(A6.id(), COMMITTED))).containsExactly(B6);
        assertThat(blamed(late, Map.of(), Map.of(A6.id(), COMMITTED + 1, B6.id(), 2 * COMMITTED)))
                .containsExactly(A6);
        assertThat(blamed(late, Map.of(), Map.of(A6.id(), COMMITTED, B6.id(), COMMITTED)))
                .containsExactly(A6, B6);
    }
}
