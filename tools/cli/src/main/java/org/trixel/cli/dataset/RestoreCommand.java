package org.trixel.cli.dataset;

import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code trixel dataset restore}: undoes a drop. */
@Command(name = "restore", description = "Brings a dropped dataset back, while its versions are kept.")
final class RestoreCommand extends NamedDatasetCommand {
    @Option(
            names = "--dropped-in",
            paramLabel = "N",
            description = "The version of the drop to undo (default: the latest of that name).")
    Optional<Long> droppedIn = Optional.empty();

    @Override
    public void run() {
        long version = request(
                "Restoring " + name,
                (client, _) -> client.restoreDataset(
                        name, droppedIn.map(OptionalLong::of).orElseGet(OptionalLong::empty)));
        terminal().answer(Map.of("version", version), () -> "Restored " + name + " as of version " + version + ".");
    }
}
