package org.trixel.node.query.coordinator;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.node.scheduler.JobShare;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.JobRecord;
import org.trixel.protocol.v1.ResultFrame;

/**
 * Speculative execution that hides the round trip of a job's confirmation: the {@link JobCoordinator} starts the job
 * from a guess at its record, while the real record is still being written to the catalog's log. No frame reaches the
 * client until then.
 *
 * <p>The work is kept if the confirmed record differs from the guess by its snapshot at most, and no version in between
 * touched what the job reads. The record then pins the very cells that the work reads, and garbage collection has removed
 * none of them. Otherwise the work is cancelled, and the job starts again. Only the owning thread may call this class.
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
    private volatile LongSupplier steps = () -> 0;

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

    /** For the work to call, since a guess at another snapshot has a share of its own. */
    void advancesWith(JobShare share) {
        steps = share::steps;
    }

    /** As {@link JobShare#steps}. Any thread may ask. */
    long steps() {
        return steps.getAsLong();
    }

    /**
     * If the guess was right and the work has not given up, lets it send, waits for its end and returns true. Otherwise
     * the work has sent nothing, and never will.
     *
     * @param readsAlike says whether the job reads the same at another snapshot as at its confirmed one
     */
    boolean finish(JobRecord confirmed, LongPredicate readsAlike) {
        boolean isExact = confirmed.equals(guess);
        verdict.complete(isExact
                || (differsInSnapshotAlone(confirmed)
                        && readsAlike.test(requireNonNull(guess).getSnapshot())));
        released.release();
        if (!verdict.resultNow()) {
            return false;
        }
        try {
            taskGroup.awaitAll();
        } catch (TrixelException e) {
            if (isExact || e.code() != ErrorCode.EXPIRED_SNAPSHOT) {
                throw e;
            }
            // Nothing pins the guess's version. The client resumes, which is at the confirmed one.
            throw new TrixelException(ErrorCode.OVERLOADED, "The job must go on from its confirmed snapshot.")
                    .causedBy(e);
        }
        return true;
    }

    private boolean differsInSnapshotAlone(JobRecord confirmed) {
        return guess != null
                && guess.toBuilder()
                        .setSnapshot(confirmed.getSnapshot())
                        .build()
                        .equals(confirmed);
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
