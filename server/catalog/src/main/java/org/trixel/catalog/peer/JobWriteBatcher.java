package org.trixel.catalog.peer;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import java.util.function.ToLongBiFunction;
import java.util.stream.Stream;
import org.trixel.catalog.v1.Command;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.IdleTimeout;

/**
 * Group commit for job confirmations and read barriers: concurrent calls of {@code Catalog.confirm} and
 * {@code Catalog.sync} share one log entry. A job joins only a write that has not been sent yet, so its snapshot is
 * never older than its arrival. Several writes may be under way, so a job waits for another's round trip only when many
 * arrive at once. Thread-safe.
 */
public final class JobWriteBatcher {
    private static final int MAX_CONCURRENT_WRITES = 8;
    /** A larger job goes alone, so that its size fails or delays no other. */
    private static final int MAX_BATCHED_JOB_BYTES = 32 << 10;

    private static final int MAX_JOBS_PER_WRITE = 128;

    /** Beyond this many, a job must wait for its own write, which holds its client back. */
    private static final int MAX_WAITING_FOR_LATER = 256;

    private record Waiter(Optional<Command.Job> job, IdleTimeout idleTimeout, CompletableFuture<Void> written) {}

    private final ToLongBiFunction<Command, Duration> writer;
    private final LongSupplier logIndex;
    private final Executor threads;
    private final Deque<Waiter> waiting = new ArrayDeque<>();
    private int writesUnderWay;

    /**
     * @param writer see {@link CommandWriter#write}
     * @param logIndex see {@link CatalogTimeout}
     */
    public JobWriteBatcher(ToLongBiFunction<Command, Duration> writer, LongSupplier logIndex, Executor threads) {
        this.logIndex = logIndex;
        this.writer = writer;
        this.threads = threads;
    }

    /**
     * Returns when the replica has applied a write that was sent after this call began, with the job if there is one.
     */
    public void write(Optional<Command.Job> job, Duration timeout) {
        if (job.filter(large -> large.getSerializedSize() > MAX_BATCHED_JOB_BYTES)
                .isPresent()) {
            var _ = writer.applyAsLong(confirm(job.stream()), timeout);
            return;
        }
        CatalogTimeout failure = new CatalogTimeout(logIndex);
        Waiter waiter = new Waiter(job, new IdleTimeout(timeout), new CompletableFuture<>());
        try {
            enqueue(waiter);
            waiter.written().get(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS);
        } catch (RejectedExecutionException e) {
            throw CatalogTimeout.nodeIsStopping().causedBy(e);
        } catch (TimeoutException | ExecutionException e) {
            // Nothing else interrupts a write that jobs share.
            if (e.getCause() instanceof TrixelException cause && cause.code() == ErrorCode.CANCELLED) {
                throw CatalogTimeout.nodeIsStopping().causedBy(e);
            }
            throw failure.describe().causedBy(e);
        } catch (InterruptedException e) {
            throw TrixelException.interrupted();
        } finally {
            withdraw(waiter);
        }
    }

    /** Returns at once, and false if it has not taken the job. Nobody learns whether the write succeeds. */
    public synchronized boolean writeLater(Command.Job job, Duration timeout) {
        if (waiting.size() >= MAX_WAITING_FOR_LATER || job.getSerializedSize() > MAX_BATCHED_JOB_BYTES) {
            return false;
        }
        try {
            enqueue(new Waiter(Optional.of(job), new IdleTimeout(timeout), new CompletableFuture<>()));
        } catch (RejectedExecutionException e) {
            throw CatalogTimeout.nodeIsStopping().causedBy(e);
        }
        return true;
    }

    private synchronized void enqueue(Waiter waiter) {
        waiting.add(waiter);
        if (writesUnderWay < MAX_CONCURRENT_WRITES) {
            threads.execute(this::writeWhileAnyWait);
            writesUnderWay++;
        }
    }

    @SuppressWarnings("ReferenceEquality") // A record's equals would compare whole jobs.
    private synchronized void withdraw(Waiter waiter) {
        waiting.removeIf(other -> other == waiter);
    }

    private synchronized List<Waiter> nextBatch() {
        List<Waiter> batch = new ArrayList<>();
        while (!waiting.isEmpty() && batch.size() < MAX_JOBS_PER_WRITE) {
            batch.add(waiting.remove());
        }
        if (batch.isEmpty()) {
            writesUnderWay--;
        }
        return batch;
    }

    private void writeWhileAnyWait() {
        for (List<Waiter> batch; !(batch = nextBatch()).isEmpty(); ) {
            try {
                Duration timeout = Collections.max(batch.stream()
                        .map(waiter -> waiter.idleTimeout().left())
                        .toList());
                var _ = writer.applyAsLong(confirm(batch.stream().flatMap(waiter -> waiter.job().stream())), timeout);
                batch.forEach(waiter -> waiter.written().complete(null));
            } catch (RuntimeException e) {
                batch.forEach(waiter -> waiter.written().completeExceptionally(e));
            }
        }
    }

    private static Command confirm(Stream<Command.Job> jobs) {
        return Command.newBuilder()
                .setConfirm(Command.Confirm.newBuilder().addAllJobs(jobs.toList()))
                .build();
    }
}
