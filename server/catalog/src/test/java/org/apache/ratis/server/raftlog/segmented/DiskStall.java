package org.apache.ratis.server.raftlog.segmented;

import java.util.concurrent.CompletableFuture;
import org.apache.ratis.util.DataBlockingQueue;

/** Holds up the thread that writes a Raft log, until it is closed. Only this package can give that thread a task. */
public final class DiskStall extends SegmentedRaftLog.Task implements AutoCloseable {
    private final DataBlockingQueue<SegmentedRaftLog.Task> tasks;
    private final CompletableFuture<Boolean> begun = new CompletableFuture<>();
    private final CompletableFuture<Boolean> over = new CompletableFuture<>();

    /** @param tasks the queue that Ratis shows to a hook as the thread starts */
    @SuppressWarnings("unchecked")
    public DiskStall(Object tasks) {
        this.tasks = (DataBlockingQueue<SegmentedRaftLog.Task>) tasks;
        this.tasks.offer(this);
    }

    public int tasksWaiting() {
        return tasks.getNumElements();
    }

    /** Returns once all earlier tasks have ended. */
    public void awaitBegun() {
        begun.join();
    }

    @Override
    void execute() {
        begun.complete(true);
        over.join();
    }

    @Override
    long getEndIndex() {
        return -1;
    }

    @Override
    public void close() {
        over.complete(true);
    }
}
