package org.trixel.client;

import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.trixel.model.result.ResultBlock;
import org.trixel.protocol.ResultWire;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.ResultFrame;

/**
 * Unpacks the blocks of one call side by side, and hands all its frames on in order, on the caller's thread. A block may wait for some
 * later ones, but never past a frame of another kind, such as the end of its chunk. So those that are dropped if the call fails belong to
 * chunks that are fetched again.
 */
final class BlockDecoder implements Consumer<ResultFrame>, AutoCloseable {
    /** A smaller block is unpacked in less time than another thread takes to wake. */
    private static final int MIN_GROUPS = 4096;

    private static final int MAX_WAITING = 8;

    private record Waiting(ResultFrame frame, Future<ResultBlock> block) {}

    private final BiConsumer<ResultFrame, Optional<ResultBlock>> next;
    private final TaskGroup threads = new TaskGroup(MAX_WAITING);
    private final Queue<Waiting> waiting = new ArrayDeque<>();

    BlockDecoder(BiConsumer<ResultFrame, Optional<ResultBlock>> next) {
        this.next = next;
    }

    static Optional<ResultBlock> blockOf(ResultFrame frame) {
        return frame.hasBlock() ? Optional.of(ResultWire.decode(frame.getBlock())) : Optional.empty();
    }

    @Override
    public void accept(ResultFrame frame) {
        if (frame.getBlock().getPackedGroups() < MIN_GROUPS) {
            handOnAllBut(0);
            next.accept(frame, blockOf(frame));
        } else {
            waiting.add(new Waiting(frame, threads.compute(() -> ResultWire.decode(frame.getBlock()))));
            handOnAllBut(MAX_WAITING);
        }
    }

    private void handOnAllBut(int count) {
        while (waiting.size() > count
                || (!waiting.isEmpty() && waiting.element().block.isDone())) {
            Waiting first = waiting.remove();
            next.accept(first.frame, Optional.of(InterruptibleWaits.join(first.block)));
        }
    }

    @Override
    public void close() {
        threads.close();
    }
}
