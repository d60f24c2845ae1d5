package org.trixel.catalog.peer;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.trixel.catalog.v1.Command;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

class JobWriteBatcherTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** The earlier write may have its place in the log before an ingest that was acknowledged since. */
    @Test
    void aWriteThatWasSentAlreadyConfirmsNobodyWhoCameLater() throws Exception {
        CompletableFuture<Void> firstSent = new CompletableFuture<>();
        CompletableFuture<Void> firstApplied = new CompletableFuture<>();
        AtomicInteger sent = new AtomicInteger();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            JobWriteBatcher writes = new JobWriteBatcher(
                    (Command _, Duration _) -> {
                        if (sent.incrementAndGet() > 1) {
                            throw new TrixelException(ErrorCode.NODE_UNREACHABLE, "Cut off since the first write.");
                        }
                        firstSent.complete(null);
                        firstApplied.join();
                        return 0;
                    },
                    () -> 0,
                    threads);
            Future<?> first = threads.submit(() -> writes.write(Optional.empty(), TIMEOUT));
            firstSent.get();
            try {
                assertThatThrownBy(() -> writes.write(Optional.empty(), TIMEOUT))
                        .hasRootCauseMessage("Cut off since the first write.");
            } finally {
                firstApplied.complete(null);
            }
            first.get();
        }
    }

    @Test
    void aNodeThatStopsBlamesNoVoters() {
        ExecutorService threads = Executors.newCachedThreadPool();
        JobWriteBatcher writes = new JobWriteBatcher(
                (_, _) -> {
                    threads.shutdownNow();
                    throw TrixelException.interrupted();
                },
                () -> 0,
                threads);
        for (String write : List.of("under way", "later")) {
            assertThatThrownBy(() -> writes.write(Optional.empty(), TIMEOUT))
                    .as(write)
                    .hasMessageContaining("is stopping")
                    .hasMessageNotContaining("recover");
        }
    }

    @Test
    void aTimeoutBlamesNoVotersIfTheLogHasMovedOn() {
        AtomicLong index = new AtomicLong();
        JobWriteBatcher neverSent = new JobWriteBatcher((_, _) -> 0, index::get, _ -> {});
        assertThatThrownBy(() -> neverSent.write(Optional.empty(), Duration.ZERO))
                .hasMessageContaining("voters are down");

        JobWriteBatcher overtaken = new JobWriteBatcher((_, _) -> 0, index::get, _ -> index.incrementAndGet());
        assertThatThrownBy(() -> overtaken.write(Optional.empty(), Duration.ZERO))
                .hasMessageContaining("overloaded")
                .hasMessageNotContaining("voters are down");
    }
}
