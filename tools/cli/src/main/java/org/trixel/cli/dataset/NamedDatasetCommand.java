package org.trixel.cli.dataset;

import org.trixel.cli.command.ClientCommand;
import picocli.CommandLine.Parameters;

/** The base of the commands whose first argument is a dataset's name. */
abstract class NamedDatasetCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The dataset.")
    String name;
}
