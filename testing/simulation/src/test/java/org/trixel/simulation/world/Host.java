package org.trixel.simulation.world;

import java.lang.reflect.Constructor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Delayed;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.trixel.simulation.clock.Clock;

/**
 * One simulated process, a node's or a client's, whose virtual threads are scheduled by the {@link World}. When it is
 * killed, its threads stop where they are: no {@code finally} runs.
 */
public final class Host {
    private static final Duration USUAL_LAG = Duration.ofNanos(200_000);
    private static final Constructor<?> THREAD_BUILDER = threadBuilder();

    private static @Nullable Host current;

    /** One for each process, since a look-up is a linear search where all identity hashes are equal. */
    final IdentityHashMap<Runnable, Long> threadNumbers = new IdentityHashMap<>();

    private final World world;
    private final String name;
    private final String site;
    private final long clockSkewMillis;
    private final Thread.Builder threads;
    private final List<World.Event> held = new ArrayList<>();
    private final Set<String> ids = new HashSet<>();
    private Duration lag = USUAL_LAG;
    private int freezes;
    private boolean alive = true;
    private boolean feelsBusy;

    public Host(World world, String name, String site) {
        this.world = world;
        this.name = name;
        this.site = site;
        clockSkewMillis = world.dice().between(0, Integer.MAX_VALUE / 2);
        try {
            threads = ((Thread.Builder) THREAD_BUILDER.newInstance(new Scheduler())).name(name);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    public static Host current() {
        return Objects.requireNonNull(current);
    }

    public World world() {
        return world;
    }

    public String name() {
        return name;
    }

    public String site() {
        return site;
    }

    /** Has its node take its site for busy with large jobs. Returns what undoes that. */
    public Runnable feelBusy() {
        feelsBusy = true;
        return () -> feelsBusy = false;
    }

    public boolean feelsBusy() {
        return feelsBusy;
    }

    public Thread start(Runnable task) {
        return threads.start(task);
    }

    /** The action must not block. */
    public void after(Duration delay, Runnable action) {
        world.post(this, delay.toNanos(), action);
    }

    public UUID newId() {
        UUID id = new UUID(world.dice().next(), world.dice().next());
        ids.add(id.toString());
        return id;
    }

    public boolean drew(String id) {
        return ids.contains(id);
    }

    public long wallClockMillis() {
        return clockSkewMillis + TimeUnit.NANOSECONDS.toMillis(Clock.nanos);
    }

    public boolean isAlive() {
        return alive;
    }

    public boolean isRunning() {
        return alive && freezes == 0;
    }

    public void kill() {
        alive = false;
    }

    /** Returns what undoes it. */
    public Runnable freeze() {
        freezes++;
        return () -> {
            freezes--;
            // In the order in which they were due, as sockets' buffers are read.
            held.forEach(event -> after(Duration.ZERO, event.action()));
            held.clear();
        };
    }

    /** Makes each step wait up to this long. Returns what undoes it. */
    public Runnable slowDown(Duration maxLag) {
        lag = maxLag;
        return () -> lag = USUAL_LAG;
    }

    void take(World.Event event) {
        if (isRunning()) {
            current = this;
            event.action().run();
        } else if (alive) {
            held.add(event);
        }
    }

    @Override
    public String toString() {
        return name;
    }

    private static Constructor<?> threadBuilder() {
        try {
            Constructor<?> builder = Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
            builder.setAccessible(true);
            return builder;
        } catch (NoSuchMethodException e) {
            throw new IllegalStateException("This JDK no longer lets virtual threads have their own scheduler", e);
        }
    }

    /** A virtual thread leaves its timeouts to its scheduler only if that is a pool. This one starts no thread. */
    private final class Scheduler extends ForkJoinPool {
        Scheduler() {
            super(1);
        }

        @Override
        public void execute(Runnable thread) {
            world.wake(Host.this, thread, lag.toNanos());
        }

        @Override
        public ScheduledFuture<?> schedule(Runnable action, long delay, TimeUnit unit) {
            Timer timer = new Timer(action);
            world.post(Host.this, unit.toNanos(delay), timer);
            return timer;
        }
    }

    /** It is only ever run or cancelled. */
    private static final class Timer extends FutureTask<Boolean> implements ScheduledFuture<Boolean> {
        Timer(Runnable action) {
            super(action, true);
        }

        @Override
        public long getDelay(TimeUnit unit) {
            throw new UnsupportedOperationException();
        }

        @Override
        public int compareTo(Delayed other) {
            throw new UnsupportedOperationException();
        }
    }
}
