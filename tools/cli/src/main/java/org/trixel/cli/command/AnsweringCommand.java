package org.trixel.cli.command;

import org.trixel.cli.terminal.Terminal;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * The base of every command that prints one answer: text for people, or one JSON object if {@code --json} is given. A
 * subclass does its work in {@link #run}, and ends by calling {@link Terminal#answer}.
 */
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
