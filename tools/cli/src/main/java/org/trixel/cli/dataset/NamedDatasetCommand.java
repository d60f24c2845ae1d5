package org.trixel.cli.dataset;

import org.trixel.cli.command.ClientCommand;
import picocli.CommandLine.Parameters;

/** A command about one dataset. */
abstract class NamedDatasetCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The dataset.")
    String name;
}
