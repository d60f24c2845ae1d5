package org.trixel.cli;

import org.trixel.catalog.state.tables.StateFormat;
import org.trixel.cli.command.AnsweringCommand;
import org.trixel.protocol.Release;
import picocli.CommandLine.Command;

/** {@code trixel --version}. It is a command rather than an option, so that it takes {@code --json} as the others do. */
@Command(name = "--version", description = "Shows this release, and the formats that its nodes can run.")
final class VersionCommand extends AnsweringCommand {
    record View(String version, int oldestFormat, int newestFormat) {}

    @Override
    public void run() {
        terminal()
                .answer(
                        new View(Release.NAME, StateFormat.OLDEST, StateFormat.NEWEST),
                        () -> "trixel %s (formats %d to %d)"
                                .formatted(Release.NAME, StateFormat.OLDEST, StateFormat.NEWEST));
    }
}
