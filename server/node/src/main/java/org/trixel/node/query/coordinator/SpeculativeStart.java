package org.trixel.node.query.coordinator;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.JobRecord;
import org.trixel.protocol.v1.ResultFrame;

/**
 * Speculative execution that hides the round trip of a job's confirmation: the {@link JobCoordinator} starts the job
 * from a guess at its record, while the real record is still being written to the catalog's log. No frame reaches the
 * client until then.
 *
 * <p>The work is kept only if the confirmed record equals the guess. In that case no commit came in between, and the
 * snapshot was readable from before the work began until the record pinned it, so garbage collection removed nothing
 * that the work read. Otherwise the work is cancelled, and the job starts again. Only the owning thread may call this
 * class.
 */
final class SpeculativeStart implements AutoCloseable {
    /** Work that waits holds memory, which confirmed jobs may need while the catalog is out of reach. */
    private static final Duration MAX_HOLD = Duration.ofSeconds(1);

    private final Consumer<ResultFrame> client;
    private final Duration maxHold;
    private final TaskGroup taskGroup = new TaskGroup(1);
    /** Whether the work is kept. The first to complete this decides: the owner, or the work as it gives up waiting. */
    private final CompletableFuture<Boolean> verdict = new CompletableFuture<>();

    private final Semaphore released = new Semaphore(0);
    private @Nullable JobRecord guess;

    SpeculativeStart(Consumer<ResultFrame> client) {
        this(client, MAX_HOLD);
    }

    SpeculativeStart(Consumer<ResultFrame> client, Duration maxHold) {
        this.client = client;
        this.maxHold = maxHold;
    }

    /** Only the first guess is worked on. The work must send one frame at a time. */
    void begin(JobRecord guess, Consumer<Consumer<ResultFrame>> work) {
        if (this.guess == null) {
            this.guess = guess;
            taskGroup.start(() -> {
                try {
                    work.accept(this::send);
                } catch (RuntimeException e) {
                    verdict.complete(false);
                    throw e;
                }
            });
        }
    }

    /**
     * If the guess was right and the work has not given up, lets it send, waits for its end and returns true. Otherwise
     * the work has sent nothing, and never will.
     */
    boolean finish(JobRecord confirmed) {
        verdict.complete(confirmed.equals(guess));
        released.release();
        if (verdict.resultNow()) {
            taskGroup.awaitAll();
        }
        return verdict.resultNow();
    }

    private void send(ResultFrame frame) {
        if (!verdict.isDone() && !InterruptibleWaits.tryAcquire(released, maxHold)) {
            verdict.complete(false);
        }
        if (!verdict.resultNow()) {
            throw TrixelException.interrupted();
        }
        client.accept(frame);
    }

    @Override
    public void close() {
        taskGroup.close();
    }
}
