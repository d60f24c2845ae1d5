package org.trixel.simulation.scenario;

import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.trixel.simulation.jvm.Monitors;
import org.trixel.simulation.world.Host;
import org.trixel.simulation.world.World;

/**
 * The main class of a simulated JVM. It plays one {@link Scenario} for each seed, and prints each {@link Outcome}. Its
 * arguments are a folder, whether to print traces, and the seeds.
 */
public final class Player {
    /** With the seed, the line before each schedule's trace. */
    static final String HEADING = "seed ";

    private Player() {}

    static void main(String[] arguments) {
        playEach(
                arguments,
                director -> new Scenario(
                                director, Path.of(arguments[0]), Growth::draw, (nemesis, _) -> nemesis.strike())
                        .play());
    }

    /** Runs the script once for each seed. */
    public static void playEach(String[] arguments, Consumer<Host> script) {
        boolean verbose = Boolean.parseBoolean(arguments[1]);
        Stream.of(arguments)
                .skip(2)
                .map(seed -> play(Long.parseLong(seed), script, verbose))
                .forEach(outcome -> System.out.println(outcome.line()));
    }

    private static Outcome play(long seed, Consumer<Host> script, boolean verbose) {
        if (verbose) {
            System.out.println(HEADING + seed);
        }
        Monitors.forgetAll();
        World world = new World(seed, verbose);
        Optional<Throwable> failure = world.run(script);
        if (verbose) {
            failure.ifPresent(cause -> cause.printStackTrace(System.out));
        }
        return new Outcome(
                seed,
                world.traceHash(),
                world.steps(),
                world.tally(),
                failure.map(Throwable::toString).orElse(""));
    }
}
