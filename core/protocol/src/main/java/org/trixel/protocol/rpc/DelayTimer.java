package org.trixel.protocol.rpc;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedSet;

/**
 * A timer whose alarms all have one delay, so that they are due in the order in which they were set. Setting or cancelling
 * one then wakes no thread, whereas each timed wait of a virtual thread wakes the JDK's timer twice. That suits timeouts
 * which every call sets and hardly any reaches. It has a thread only while it is in use. Thread-safe.
 */
public final class DelayTimer {
    private final Duration delay;
    private final SequencedSet<Alarm> alarms = new LinkedHashSet<>();
    private boolean hasThread;

    public DelayTimer(Duration delay) {
        this.delay = delay;
    }

    /** @param action runs on the timer's thread, and must neither block nor throw */
    public synchronized Alarm set(Runnable action) {
        Alarm alarm = new Alarm(action);
        alarms.add(alarm);
        if (!hasThread) {
            Thread.startVirtualThread(this::ringAll);
            hasThread = true;
        }
        return alarm;
    }

    private void ringAll() {
        // Even if the first alarm has been cancelled already. Otherwise each of many brief calls would start a thread.
        InterruptibleWaits.sleep(delay);
        for (Optional<Duration> wait = ringDue(); wait.isPresent(); wait = ringDue()) {
            InterruptibleWaits.sleep(wait.get());
        }
    }

    /** Returns the time until the next alarm. */
    private synchronized Optional<Duration> ringDue() {
        while (!alarms.isEmpty() && alarms.getFirst().timeout.isOver()) {
            alarms.removeFirst().action.run();
        }
        hasThread = !alarms.isEmpty();
        return hasThread ? Optional.of(alarms.getFirst().timeout.left()) : Optional.empty();
    }

    /** Once it is closed, its action has either ended or will never run. */
    public final class Alarm implements AutoCloseable {
        private final IdleTimeout timeout = new IdleTimeout(delay);
        private final Runnable action;

        private Alarm(Runnable action) {
            this.action = action;
        }

        @Override
        public void close() {
            synchronized (DelayTimer.this) {
                alarms.remove(this);
            }
        }
    }
}
