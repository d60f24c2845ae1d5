package org.trixel.node.job;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.trixel.node.net.Meter;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.Progress;
import org.trixel.protocol.v1.ResultFrame;

/** Joins the frames of several mergers into one stream to the client, and holds the job to its limits. Thread-safe. */
final class Delivery {
    private final Consumer<ResultFrame> client;
    private final Meter meter;
    private final Limits limits;
    private final int chunkCount;
    private final Map<Integer, Double> fractionsUnderWay = new HashMap<>();
    private final Set<Integer> chunksDone;
    private long sparseBytes;

    Delivery(Consumer<ResultFrame> client, Meter meter, Limits limits, int chunkCount, Set<Integer> chunksDone) {
        this.client = client;
        this.meter = meter;
        this.limits = limits;
        this.chunkCount = chunkCount;
        this.chunksDone = new HashSet<>(chunksDone);
    }

    synchronized void accept(int chunk, JobFrame frame) {
        limits.checkCrossSite(meter.crossSiteBytes());
        switch (frame.getContentCase()) {
            case BLOCK -> {
                // A dense result's size was known when it was admitted.
                sparseBytes += (long) Double.BYTES
                        * frame.getBlock().getTrixelsCount()
                        * frame.getBlock().getValuesCount();
                limits.checkResult(sparseBytes);
                send(ResultFrame.newBuilder().setBlock(frame.getBlock()));
            }
            case DONE -> {
                send(ResultFrame.newBuilder().setDone(frame.getDone()));

                chunksDone.add(chunk);
                sendProgress();
            }
            case PROGRESS -> {
                fractionsUnderWay.merge(chunk, frame.getProgress().getFraction(), Math::max);
                sendProgress();
            }
            case PARTIAL, HALO, TOO_MANY_GROUPS, CONTENT_NOT_SET ->
                throw new IllegalStateException("A merger sent " + frame.getContentCase());
        }
    }

    private void sendProgress() {
        fractionsUnderWay.keySet().removeIf(chunksDone::contains);
        double chunks = chunksDone.size()
                + fractionsUnderWay.values().stream()
                        .mapToDouble(Double::doubleValue)
                        .sum();
        send(ResultFrame.newBuilder().setProgress(Progress.newBuilder().setFraction(Math.min(1, chunks / chunkCount))));
    }

    private void send(ResultFrame.Builder frame) {
        client.accept(frame.setUsage(meter.drain()).build());
    }
}
