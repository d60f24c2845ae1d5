package org.trixel.disk;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.PieceKey;

/**
 * Group commit on a single writer thread: puts that arrive during one sync are written together, and share the next.
 * Every other change to the store runs on that thread too. A caller's interrupt therefore cannot reach a file, which it
 * would close.
 */
final class GroupCommitQueue implements AutoCloseable {
    interface Writer {
        void write(List<Map.Entry<PieceKey, byte[]>> pieces) throws IOException;
    }

    interface Action {
        void run() throws IOException;
    }

    private record Put(List<Map.Entry<PieceKey, byte[]>> pieces, CompletableFuture<Void> done) {}

    private final Writer writer;
    private final Queue<Put> waiting = new ConcurrentLinkedQueue<>();
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("piece-writer").daemon().factory());

    GroupCommitQueue(Writer writer) {
        this.writer = writer;
    }

    /** Waits until the pieces are written. If the caller is interrupted first, they may be written all the same. */
    void put(Map<PieceKey, byte[]> pieces) throws IOException {
        if (Thread.currentThread().isInterrupted()) {
            throw TrixelException.interrupted();
        }
        Put put = new Put(List.copyOf(new LinkedHashMap<>(pieces).entrySet()), new CompletableFuture<>());
        waiting.add(put);
        try {
            thread.execute(this::writeWaiting);
            put.done().get();
        } catch (RejectedExecutionException _) {
            waiting.remove(put);
            throw DiskPieceStore.closed();
        } catch (InterruptedException _) {
            waiting.remove(put);
            throw TrixelException.interrupted();
        } catch (ExecutionException e) {
            throw unwrap(e);
        }
    }

    /** Runs work between puts. If the caller is interrupted first, it may run all the same. */
    <T> T call(Callable<T> work) throws IOException {
        try {
            return thread.submit(work).get();
        } catch (RejectedExecutionException _) {
            throw DiskPieceStore.closed();
        } catch (InterruptedException _) {
            throw TrixelException.interrupted();
        } catch (ExecutionException e) {
            throw unwrap(e);
        }
    }

    void run(Action action) throws IOException {
        call(() -> {
            action.run();
            return true;
        });
    }

    /** Waits for the puts under way. */
    @Override
    public void close() {
        thread.shutdown();
        Uninterruptibles.awaitTerminationUninterruptibly(thread);
    }

    private static IOException unwrap(ExecutionException failure) {
        Throwable cause = requireNonNull(failure.getCause());
        if (cause instanceof TrixelException known) {
            throw known;
        }
        return new IOException(cause.getMessage(), cause);
    }

    private void writeWaiting() {
        List<Put> puts = new ArrayList<>();
        for (Put put = waiting.poll(); put != null; put = waiting.poll()) {
            puts.add(put);
        }
        if (puts.isEmpty()) {
            return;
        }
        try {
            writer.write(puts.stream().flatMap(put -> put.pieces().stream()).toList());
            puts.forEach(put -> put.done().complete(null));
        } catch (IOException | RuntimeException | Error e) {
            puts.forEach(put -> put.done().completeExceptionally(e));
        }
    }
}
