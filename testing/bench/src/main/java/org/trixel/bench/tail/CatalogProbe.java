package org.trixel.bench.tail;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.trixel.bench.run.Attempt;
import org.trixel.bench.setup.Clients;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.Crew;
import org.trixel.protocol.rpc.Waits;

/** Times a write to the catalog's log through each node in turn, until closed. To describe a dataset takes one. */
final class CatalogProbe implements AutoCloseable {
    static final String KIND = "catalog_write";
    private static final Duration GAP = Duration.ofMillis(400);

    private final Queue<Attempt> attempts = new ConcurrentLinkedQueue<>();
    private final Crew thread = new Crew(1);
    private volatile boolean isOver;

    CatalogProbe(Clients clients, String dataset) {
        thread.start(() -> {
            try (Crew writes = new Crew(Integer.MAX_VALUE)) {
                for (int turn = 0; !isOver; turn++) {
                    int user = turn;
                    writes.start(() -> time(() -> clients.of(user).dataset(dataset)));
                    Waits.sleep(GAP);
                }
                writes.awaitAll();
            }
        });
    }

    private void time(Runnable write) {
        Instant start = Instant.now();
        String error = "";
        try {
            write.run();
        } catch (TrixelException e) {
            error = e.code() + ": " + e.getMessage();
        }
        attempts.add(new Attempt(KIND, start, Instant.now(), 0, Optional.empty(), error));
    }

    /** Waits for the writes under way. */
    List<Attempt> finish() {
        isOver = true;
        thread.awaitAll();
        return List.copyOf(attempts);
    }

    @Override
    public void close() {
        thread.close();
    }
}
