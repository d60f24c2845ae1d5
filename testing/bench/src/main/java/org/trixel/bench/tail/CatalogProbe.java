package org.trixel.bench.tail;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.trixel.bench.run.TimedRequest;
import org.trixel.bench.setup.ClientPool;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;

/**
 * Measures the latency of writes to the catalog's log in the background, through each node in turn, until it is closed.
 * The probe is a request to list the datasets, which takes one such write.
 */
final class CatalogProbe implements AutoCloseable {
    static final String KIND = "catalog_write";
    private static final Duration GAP = Duration.ofMillis(400);

    private final Queue<TimedRequest> requests = new ConcurrentLinkedQueue<>();
    private final TaskGroup thread = new TaskGroup(1);
    private volatile boolean isOver;

    CatalogProbe(ClientPool clients) {
        thread.start(() -> {
            try (TaskGroup writes = new TaskGroup(Integer.MAX_VALUE)) {
                for (int turn = 0; !isOver; turn++) {
                    int user = turn;
                    writes.start(() -> time(() -> clients.of(user).datasets()));
                    InterruptibleWaits.sleep(GAP);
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
        requests.add(new TimedRequest(KIND, start, Instant.now(), 0, Optional.empty(), error));
    }

    /** Waits for the writes under way. */
    List<TimedRequest> finish() {
        isOver = true;
        thread.awaitAll();
        return List.copyOf(requests);
    }

    @Override
    public void close() {
        thread.close();
    }
}
