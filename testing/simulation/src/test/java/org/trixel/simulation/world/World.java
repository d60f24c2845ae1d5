package org.trixel.simulation.world;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.trixel.simulation.clock.Clock;

/**
 * The discrete-event loop of one schedule, which owns its virtual time and its queue of events. Everything runs on the
 * thread that calls {@link #run}, one step at a time.
 */
public final class World {
    /** An odd multiplier that stirs all bits. */
    private static final long STIR = 0x9E3779B97F4A7C15L;

    private static final long MAX_STEPS = 20_000_000;

    /**
     * @param order breaks ties
     * @param origin the code that caused it, if the trace is printed
     */
    record Event(long time, long order, Host host, Runnable action, String origin) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return time == other.time ? Long.compare(order, other.order) : Long.compare(time, other.time);
        }
    }

    private final Thread carrier = Thread.currentThread();
    private final Queue<Event> events = new PriorityQueue<>();
    private final Map<String, Integer> tally = new TreeMap<>();
    private final long seed;
    private final Dice dice;
    private Knobs knobs;
    private boolean hasHeavyPartners;
    private final long salt;
    private final Trace trace;
    private long posted;
    private long threadsStarted;
    private long steps;
    private volatile @Nullable Throwable failure;

    public World(long seed, boolean verbose) {
        this.seed = seed;
        this.dice = new Dice(seed);
        this.knobs = Knobs.draw(dice);
        this.salt = dice.next();
        this.trace = new Trace(verbose);
    }

    public long seed() {
        return seed;
    }

    public Dice dice() {
        return dice;
    }

    /** Before any job has run. */
    public void enlargeResults() {
        knobs = new Knobs(knobs.cores(), 1, knobs.groupsPerBand(), knobs.sweepAfter(), knobs.removalDelay(), true);
    }

    /** From now on, the holders of placed timeless tiles scan the jobs that join them. */
    public void makePartnersHeavy() {
        hasHeavyPartners = true;
    }

    public boolean hasHeavyPartners() {
        return hasHeavyPartners;
    }

    /** Before any node starts. No result then has stripes. */
    public void keepResultsSmall() {
        knobs = new Knobs(
                knobs.cores(),
                knobs.groupsPerChunk(),
                knobs.groupsPerBand(),
                knobs.sweepAfter(),
                knobs.removalDelay(),
                false);
    }

    public Knobs knobs() {
        return knobs;
    }

    /** Runs until the script ends, or anything fails. Returns the failure. */
    public Optional<Throwable> run(Consumer<Host> script) {
        Clock.nanos = 0;
        Thread.setDefaultUncaughtExceptionHandler((_, e) -> fail(e));
        Host director = new Host(this, "director", "");
        Thread main = director.start(() -> script.accept(director));
        while (failure == null && main.isAlive()) {
            Event event = events.poll();
            if (event == null || ++steps > MAX_STEPS) {
                fail(new AssertionError("The schedule never ends"));
                break;
            }
            Clock.nanos = event.time();
            trace.step(event);
            try {
                event.host().take(event);
            } catch (RuntimeException | AssertionError e) {
                fail(e);
            }
        }
        return Optional.ofNullable(failure);
    }

    /** Ends the schedule. Unlike a throw, the code under test cannot catch it. */
    @FormatMethod
    public void check(boolean promise, String broken, Object... arguments) {
        if (!promise) {
            fail(new AssertionError(broken.formatted(arguments)));
        }
    }

    /** Adds a line to the trace. */
    public void note(Object... words) {
        trace.note(words);
    }

    public boolean isVerbose() {
        return trace.isPrinted();
    }

    /** Counts something that schedules should reach, so that a test can tell if they no longer do. */
    public void count(String what) {
        tally.merge(what, 1, Integer::sum);
    }

    public Map<String, Integer> tally() {
        return tally;
    }

    public long steps() {
        return steps;
    }

    /** Of every step's time and process, of every thread's start, and of every note. */
    public long traceHash() {
        return trace.hash();
    }

    void post(Host host, long delayNanos, Runnable action) {
        long time = Clock.nanos + Math.clamp(delayNanos, 0, Long.MAX_VALUE / 2);
        events.add(new Event(time, ++posted, host, action, trace.origin()));
    }

    /**
     * Has a thread go on after a random delay. That is a hash rather than a throw of the dice, since the JDK wakes
     * several threads in the order of their addresses.
     */
    void wake(Host host, Runnable thread, long maxDelayNanos) {
        Thread waker = Thread.currentThread();
        check(waker.isVirtual() || waker == carrier, "%s woke a thread from outside the simulation", waker);
        long number = host.threadNumbers.computeIfAbsent(thread, _ -> {
            trace.threadStarted(host, ++threadsStarted);
            return threadsStarted;
        });
        long delay = Math.floorMod(stir(stir(salt + number) + Clock.nanos), maxDelayNanos);
        events.add(new Event(Clock.nanos + 1 + delay, -number, host, thread, trace.origin()));
    }

    public void fail(Throwable cause) {
        if (failure == null) {
            failure = cause;
        }
    }

    static long stir(long bits) {
        long product = bits * STIR;
        return product ^ (product >>> Integer.SIZE);
    }
}
