package org.trixel.node.query.merge;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.JobFrame;

/**
 * The output stage of a merge: it makes the frames of finished blocks in parallel, and sends them in order from a
 * thread of its own. So a slow client never holds up the scans whose partials are being merged.
 */
final class BlockSender implements AutoCloseable {
    private static final Supplier<List<JobFrame.Builder>> END = List::of;

    private final BlockingQueue<Supplier<List<JobFrame.Builder>>> queue = new LinkedBlockingQueue<>();
    private final TaskGroup sender = new TaskGroup(1);
    private volatile @Nullable RuntimeException failure;

    /** @param width how many tasks may be made at once */
    BlockSender(int width, Consumer<JobFrame.Builder> out) {
        sender.start(() -> {
            try {
                sendAll(width, out);
            } catch (RuntimeException e) {
                failure = e;
                throw e;
            }
        });
    }

    /** For any thread. Never waits, but throws if sending has failed. */
    void add(Supplier<List<JobFrame.Builder>> task) {
        RuntimeException failed = failure;
        if (failed != null) {
            throw failed;
        }
        queue.add(task);
    }

    /** Returns when all has been sent. */
    void finish() {
        queue.add(END);
        sender.awaitAll();
    }

    private void sendAll(int width, Consumer<JobFrame.Builder> out) {
        for (boolean isOver = false; !isOver; ) {
            List<Supplier<List<JobFrame.Builder>>> tasks = new ArrayList<>(List.of(InterruptibleWaits.take(queue)));
            queue.drainTo(tasks);
            isOver = tasks.remove(END);
            TaskGroup.inOrder(tasks, width, Supplier::get, frames -> frames.forEach(out));
        }
    }

    @Override
    public void close() {
        sender.close();
    }
}
