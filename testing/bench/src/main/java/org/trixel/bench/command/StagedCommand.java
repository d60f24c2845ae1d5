package org.trixel.bench.command;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.trixel.cli.command.AnsweringCommand;
import org.trixel.cli.terminal.ProgressLine;
import picocli.CommandLine.IExitCodeGenerator;

/**
 * The base of the benchmark and demo commands. It shows a progress line for each stage, and exits with status 1 if the
 * run met a wrong answer or a failure.
 */
abstract class StagedCommand extends AnsweringCommand implements IExitCodeGenerator {
    private boolean wentWell;

    interface Stage<T> {
        T run() throws IOException;
    }

    /** Returns whether all went well. */
    abstract boolean perform() throws IOException;

    @Override
    public final void run() {
        try {
            wentWell = perform();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public final int getExitCode() {
        return wentWell ? 0 : 1;
    }

    final <T> T stage(String activity, Stage<T> stage) throws IOException {
        try (var _ = new ProgressLine(terminal(), activity)) {
            return stage.run();
        }
    }
}
