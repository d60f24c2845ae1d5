package org.trixel.simulation.world;

import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trixel.simulation.clock.Clock;

/**
 * A running hash of what happens in a schedule. If it is printed, each event's line begins with the hash so far, so two
 * runs part at the first line where that differs, whatever else the lines say.
 */
public final class Trace {
    private static final String MARK = "#";
    private static final int MAX_FRAMES = 3;

    private final boolean printed;
    private long hash;

    Trace(boolean printed) {
        this.printed = printed;
    }

    /** Empty for a printed line that is no event, such as a node's log. */
    public static Optional<String> hashIn(String line) {
        return line.startsWith(MARK) ? Optional.of(line.substring(0, line.indexOf(' '))) : Optional.empty();
    }

    boolean isPrinted() {
        return printed;
    }

    long hash() {
        return hash;
    }

    void step(World.Event event) {
        record(event.time() + event.host().name().hashCode());
        if (printed) {
            String what = event.order() < 0 ? "runs thread " + -event.order() : "acts";
            print(event.host(), what + event.origin());
        }
    }

    void threadStarted(Host host, long number) {
        record(number + host.name().hashCode());
        if (printed) {
            print(host, "starts thread " + number + origin());
        }
    }

    void note(Object... words) {
        for (Object word : words) {
            record(word instanceof String || word instanceof Number ? word.hashCode() : 0);
        }
        if (printed) {
            print(words);
        }
    }

    /** Where the running thread is in the project's code. Empty unless the trace is printed. */
    String origin() {
        if (!printed) {
            return "";
        }
        return StackWalker.getInstance()
                .walk(frames -> frames.takeWhile(frame -> !isEventLoop(frame))
                        .filter(frame -> frame.getClassName().startsWith("org.trixel.")
                                && !frame.getClassName().startsWith(Trace.class.getPackageName()))
                        .limit(MAX_FRAMES)
                        .map(frame -> " <- " + frame.getFileName() + ":" + frame.getLineNumber())
                        .collect(Collectors.joining()));
    }

    private static boolean isEventLoop(StackWalker.StackFrame frame) {
        return frame.getClassName().equals(World.class.getName())
                && frame.getMethodName().equals("run");
    }

    private void record(long fact) {
        hash = World.stir(hash + fact);
    }

    private void print(Object... words) {
        System.out.printf(
                MARK + "%016x %11.6f %s%n",
                hash,
                Clock.nanos / 1e9,
                Stream.of(words).map(String::valueOf).collect(Collectors.joining(" ")));
    }
}
