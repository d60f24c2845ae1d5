package org.trixel.simulation.scenario;

import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.trixel.simulation.jvm.Monitors;
import org.trixel.simulation.world.World;

/** The main class of a simulated JVM. Its arguments: a folder, whether to print traces, and seeds. */
final class Player {
    private Player() {}

    static void main(String[] arguments) {
        boolean verbose = Boolean.parseBoolean(arguments[1]);
        Stream.of(arguments)
                .skip(2)
                .map(seed -> play(Long.parseLong(seed), Path.of(arguments[0]), verbose))
                .forEach(outcome -> System.out.println(outcome.line()));
    }

    private static Outcome play(long seed, Path folder, boolean verbose) {
        Monitors.forgetAll();
        World world = new World(seed, verbose);
        Optional<Throwable> failure = world.run(director -> new Scenario(director, folder).play());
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
