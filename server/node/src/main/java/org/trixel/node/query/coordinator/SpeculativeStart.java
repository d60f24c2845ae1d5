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
 * Work on a job whose snapshot is still being written, from a guess at its record. The work stands only if the log has
 * that very record. Then no commit came in between, and the version was on offer from before the work began until the
 * record pinned it, so nothing was collected from under it. Until then, no frame leaves. Only its owner may call it.
 */
final class SpeculativeStart implements AutoCloseable {
    /** Work that waits holds memory, which confirmed jobs may need while the catalog is out of reach. */
    private static final Duration MAX_HOLD = Duration.ofSeconds(1);

    private final Consumer<ResultFrame> client;
    private final Duration maxHold;
    private final TaskGroup taskGroup = new TaskGroup(1);
    /** Whether the work stands. The first to say decides: the owner, or the work as it gives up. */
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

    /** If the work stands, lets it send and waits for its end. If not, it has sent nothing, and never will. */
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
