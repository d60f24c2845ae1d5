package org.trixel.protocol.rpc;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * A timer whose alarms all have one delay, so that they are due in the order in which they were set. Setting or cancelling
 * one then wakes no thread, whereas each timed wait of a virtual thread wakes the JDK's timer twice. That suits timeouts
 * which every call sets and hardly any reaches. It has a thread only while it is in use.
 *
 * <p>Thread-safe, with no lock that calls share: on a busy core they would form a convoy behind it ({@code
 * journal/measurements/faults-on-180.md}).
 */
public final class DelayTimer {
    /** Alarms may ring late by this share of the delay, so that many ring for each waking. */
    private static final int WAKINGS_A_DELAY = 10;

    private final Duration delay;
    private final Queue<Alarm> alarms = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean hasThread = new AtomicBoolean();

    public DelayTimer(Duration delay) {
        this.delay = delay;
    }

    /** @param action runs on the timer's thread, and must neither block nor throw */
    public Alarm set(Runnable action) {
        Alarm alarm = new Alarm(new IdleTimeout(delay), action);
        alarms.add(alarm);
        if (hasThread.compareAndSet(false, true)) {
            Thread.startVirtualThread(this::ringAll);
        }
        return alarm;
    }

    private void ringAll() {
        do {
            // Even if the first alarm has been cancelled already. Otherwise each of many brief calls would start a
            // thread.
            for (Alarm next = alarms.peek(); next != null; next = alarms.peek()) {
                if (next.timeout.isOver()) {
                    alarms.remove().ring();
                } else {
                    InterruptibleWaits.sleep(next.timeout.left().plus(delay.dividedBy(WAKINGS_A_DELAY)));
                }
            }
            hasThread.set(false);
        } while (!alarms.isEmpty() && hasThread.compareAndSet(false, true));
    }

    /** Once it is closed, its action has either ended or will never run. */
    public static final class Alarm implements AutoCloseable {
        private final IdleTimeout timeout;
        private @Nullable Runnable action;

        private Alarm(IdleTimeout timeout, Runnable action) {
            this.timeout = timeout;
            this.action = action;
        }

        private synchronized void ring() {
            if (action != null) {
                action.run();
            }
        }

        @Override
        public synchronized void close() {
            action = null;
        }
    }
}
