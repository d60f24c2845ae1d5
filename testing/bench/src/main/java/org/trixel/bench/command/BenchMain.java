package org.trixel.bench.command;

import java.util.List;
import org.trixel.cli.Main;

/**
 * The entry point of {@code ./trixel demo} and {@code ./trixel bench}. It adds those two commands to the product's
 * command line, so that they report errors, print JSON and are cancelled as every other command is.
 */
final class BenchMain {
    private BenchMain() {}

    static void main(String[] arguments) {
        Main.runAndExit(arguments, List.of(DemoCommand.class, BenchCommand.class));
    }
}
