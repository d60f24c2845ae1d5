package org.trixel.node.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;

@Timeout(60)
class SingleFlightTest {
    private final Semaphore begun = new Semaphore(0);
    private final Semaphore mayEnd = new Semaphore(0);
    private final List<String> cache = new CopyOnWriteArrayList<>();

    private boolean fetch() {
        begun.release();
        InterruptibleWaits.acquire(mayEnd, 1);
        return cache.add("page");
    }

    /** Returns once the caller has left it. */
    private void abandonAFlight(SingleFlight<String> flights) {
        try (TaskGroup loser = new TaskGroup(1)) {
            loser.start(() -> flights.inTurn("a", this::fetch));
            InterruptibleWaits.acquire(begun, 1);
        }
    }

    @Test
    void theNextCallerGetsWhatAnInterruptedOneBeganToFetch() {
        SingleFlight<String> flights = new SingleFlight<>(Duration.ofDays(1));
        abandonAFlight(flights);

        List<String> fetched = new CopyOnWriteArrayList<>();
        flights.forIdle(List.of("a", "b", "c"), fetched::addAll);
        assertThat(fetched).containsExactly("b", "c");

        CompletableFuture<List<String>> next = CompletableFuture.supplyAsync(
                () -> flights.inTurn("a", () -> List.copyOf(cache)), Thread::startVirtualThread);
        mayEnd.release();
        assertThat(next.join()).containsExactly("page");
    }

    @Test
    void anAbandonedFlightThatHangsGivesUpItsKey() {
        SingleFlight<String> flights = new SingleFlight<>(Duration.ofMillis(10));
        abandonAFlight(flights);

        assertThat(flights.inTurn("a", cache::size)).isZero();
    }

    @Test
    void aFailureIsItsCallersAlone() {
        SingleFlight<String> flights = new SingleFlight<>(Duration.ofDays(1));
        TrixelException failure = new TrixelException(ErrorCode.DATA_UNAVAILABLE, "No source.");

        assertThatThrownBy(() -> flights.inTurn("a", () -> {
                    throw failure;
                }))
                .isSameAs(failure);
        assertThat(flights.inTurn("a", () -> "page")).isEqualTo("page");
    }
}
