package org.trixel.simulation.jvm;

import static java.util.Objects.requireNonNull;

import java.util.IdentityHashMap;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The locks that the {@link Rewriter} puts in place of {@code synchronized}. With real monitors, the JVM would wake a
 * waiting thread from a thread of its own, at a moment that no seed decides.
 */
public final class Monitors {
    private static final IdentityHashMap<Object, ReentrantLock> HELD = new IdentityHashMap<>();

    private Monitors() {}

    public static void enter(Object monitor) {
        HELD.computeIfAbsent(monitor, _ -> new ReentrantLock()).lock();
    }

    public static void exit(Object monitor) {
        ReentrantLock lock = requireNonNull(HELD.get(monitor));
        lock.unlock();
        if (!lock.isLocked() && !lock.hasQueuedThreads()) {
            HELD.remove(monitor);
        }
    }

    /** Killed processes never let go of theirs. */
    public static void forgetAll() {
        HELD.clear();
    }
}
