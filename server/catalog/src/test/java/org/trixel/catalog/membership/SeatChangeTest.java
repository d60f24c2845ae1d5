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
import org.trixel.catalog.placement.Seat;
import org.trixel.protocol.rpc.LocalHealth;

class SeatChangeTest {
    private static final Seat A6 = new Seat("a6", "disk");
    private static final Seat B6 = new Seat("b6", "disk");
    private static final long COMMITTED = 5000;
    private static final Duration FOR_EVER = Duration.ofDays(1);

    private static SeatChange changeWithin(Duration maxCatchUp) {
        return new SeatChange(new CompletableFuture<>(), List.of(A6, B6), COMMITTED, maxCatchUp, new LocalHealth());
    }

    private static List<Seat> blamed(SeatChange change, Map<Seat, Duration> silences, Map<String, Long> acknowledged)
            throws Exception {
        List<Seat> blamed = new ArrayList<>();
        change.abortIfStalled(silences, acknowledged, blamed::addAll);
        return blamed;
    }

    @Test
    void anAbortThatFailsIsRepeated() throws Exception {
        SeatChange change = changeWithin(FOR_EVER);
        Map<Seat, Duration> silences = Map.of(A6, Duration.ofMinutes(1), B6, Duration.ZERO);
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
        SeatChange late = changeWithin(Duration.ZERO);
        assertThat(blamed(late, Map.of(), Map.of(A6.id(), COMMITTED))).containsExactly(B6);
        assertThat(blamed(late, Map.of(), Map.of(A6.id(), COMMITTED + 1, B6.id(), 2 * COMMITTED)))
                .containsExactly(A6);
        assertThat(blamed(late, Map.of(), Map.of(A6.id(), COMMITTED, B6.id(), COMMITTED)))
                .containsExactly(A6, B6);
    }
}
