package org.trixel.cli;

import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import picocli.CommandLine.Command;

/**
 * A placeholder in {@code trixel --help} for a command that is not part of the product. The demo and the benchmarks are
 * in a jar of their own, whose main class the launcher chooses for them, and which takes its descriptions from here.
 */
public abstract class ExternalCommand implements Runnable {
    public static final String DEMO_SUMMARY =
            "Starts a federation, loads rain and cloud, runs the main job, checks it and draws a map.";
    public static final String BENCH_SUMMARY =
            "Loads synthetic data, times the main job and the mix, and checks the answers.";

    @Command(name = "demo", description = DEMO_SUMMARY)
    static final class Demo extends ExternalCommand {}

    @Command(name = "bench", description = BENCH_SUMMARY)
    static final class Bench extends ExternalCommand {}

    ExternalCommand() {}

    @Override
    public final void run() {
        throw new TrixelException(ErrorCode.BAD_ARGUMENT, "Start this command as ./trixel demo or ./trixel bench.");
    }
}
