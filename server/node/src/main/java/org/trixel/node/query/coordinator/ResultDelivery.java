package org.trixel.node.query.coordinator;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.node.rpc.OneAtATime;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.Progress;
import org.trixel.protocol.v1.ResultFrame;

/**
 * The last step of a job at its coordinator. It multiplexes the frames of all the job's mergers into one stream to the
 * client, adds progress and byte counts, and fails the job if its actual size passes the {@link JobLimits}. It does not
 * remove duplicates: blocks hold final values, so the client may be sent one twice. Thread-safe.
 */
final class ResultDelivery {
    private final Consumer<ResultFrame> client;
    private final JobTrafficCounter traffic;
    private final JobLimits limits;
    private final int chunkCount;
    private final Map<Integer, Double> fractionsUnderWay = new HashMap<>();
    private final int doneBefore;
    private final Set<Integer> chunksDone = new HashSet<>();
    private final Map<Integer, Long> sparseBytesByChunk = new HashMap<>();
    private final Consumer<Runnable> inTurn = new OneAtATime<>(Runnable::run);
    private long sparseBytes;

    ResultDelivery(Consumer<ResultFrame> client, JobTrafficCounter traffic, JobLimits limits, ChunkSelection chunks) {
        this.client = client;
        this.traffic = traffic;
        this.limits = limits;
        chunkCount = chunks.count();
        doneBefore = chunks.doneCount();
    }

    /** Takes the frames of one merger's attempt at a chunk. Others may run before it, or beside it. */
    Consumer<JobFrame> newAttempt(int chunk) {
        AtomicLong sent = new AtomicLong();
        return frame -> inTurn.accept(() -> {
            if (frame.hasValuesDone()) {
                sent.set(Double.BYTES * frame.getValuesDone());
            }
            // A dense result's size was known when it was admitted.
            long values =
                    (long) frame.getBlock().getTrixelsCount() * frame.getBlock().getValuesCount();
            checkSize(chunk, sent.addAndGet(Double.BYTES * values));
            accept(chunk, frame);
        });
    }

    /** Every attempt sends its chunk from the start, so only the one that has come farthest counts. */
    private void checkSize(int chunk, long sentByAttempt) {
        long counted = sparseBytesByChunk.getOrDefault(chunk, 0L);
        if (sentByAttempt > counted) {
            sparseBytesByChunk.put(chunk, sentByAttempt);
            sparseBytes += sentByAttempt - counted;
        }
        limits.checkResult(sparseBytes);
    }

    private void accept(int chunk, JobFrame frame) {
        limits.checkCrossSite(traffic.crossSiteBytes());
        switch (frame.getContentCase()) {
            case BLOCK -> send(ResultFrame.newBuilder().setBlock(frame.getBlock()));
            case DONE -> {
                send(ResultFrame.newBuilder().setDone(frame.getDone()).setTotal(traffic.total()));
                chunksDone.add(chunk);
                sendProgress();
            }
            case PROGRESS -> {
                if (frame.getProgress().hasObstacle()) {
                    send(ResultFrame.newBuilder().setProgress(frame.getProgress()));
                } else {
                    fractionsUnderWay.merge(chunk, frame.getProgress().getFraction(), Math::max);
                    sendProgress();
                }
            }
            case PARTIAL, HALO, PAGES, TOO_MANY_GROUPS, CONTENT_NOT_SET ->
                throw new IllegalStateException("A merger sent " + frame.getContentCase());
        }
    }

    private void sendProgress() {
        fractionsUnderWay.keySet().removeIf(chunksDone::contains);
        double chunks = doneBefore
                + chunksDone.size()
                + fractionsUnderWay.values().stream()
                        .mapToDouble(Double::doubleValue)
                        .sum();
        send(ResultFrame.newBuilder().setProgress(Progress.newBuilder().setFraction(Math.min(1, chunks / chunkCount))));
    }

    private void send(ResultFrame.Builder frame) {
        client.accept(frame.build());
    }
}
