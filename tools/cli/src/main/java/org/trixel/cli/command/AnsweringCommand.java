package org.trixel.cli.command;

import org.trixel.cli.terminal.Terminal;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that ends with one answer, for people or in JSON. */
public abstract class AnsweringCommand implements Runnable {
    @Spec
    CommandSpec command;

    /** Declared for the parser and the help; the {@link Terminal} already knows. */
    @Option(names = "--json", description = "Prints one JSON object, also on failure.")
    boolean json;

    final CommandContext context() {
        return (CommandContext) command.root().userObject();
    }

    protected final Terminal terminal() {
        return context().terminal();
    }
}
