package org.trixel.node.rpc;

import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.trixel.protocol.rpc.InterruptibleWaits;

/**
 * Lets any thread send to a receiver that takes one at a time, and may block for as long as a client does not read.
 * Unlike at a monitor, a thread that waits here can be interrupted, and so give its memory back.
 */
public final class OneAtATime<T> implements Consumer<T> {
    private final Semaphore turn = new Semaphore(1, /* fair= */ true);
    private final Consumer<T> receiver;

    public OneAtATime(Consumer<T> receiver) {
        this.receiver = receiver;
    }

    @Override
    public void accept(T message) {
        InterruptibleWaits.acquire(turn, 1);
        try {
            receiver.accept(message);
        } finally {
            turn.release();
        }
    }
}
