package org.trixel.cli.dataset;

import java.util.Map;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.client.DatasetInfo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * {@code trixel dataset drop}: removes a dataset with all its versions. Without {@code --yes} it only says how much
 * would be lost.
 */
@Command(
        name = "drop",
        description = {
            "Removes a dataset with all its versions, for good.",
            "Jobs that were confirmed before still get their answers, and its space returns when they have expired."
        })
final class DropCommand extends NamedDatasetCommand {
    /**
     * Lets the drop happen, which frees the dataset's name and space; there is no gain to measure. Off because nothing
     * undoes it. Give it once no version is needed any more (journal/decisions/collection.md).
     */
    @Option(names = "--yes", description = "Needed, since this cannot be undone.")
    boolean isSure;

    @Override
    public void run() {
        if (!isSure) {
            DatasetInfo info = request("Asking the catalog", (client, _) -> client.dataset(name));
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "This would remove '%s', with %s and all its older versions, for good. Add --yes to do so.",
                    name,
                    HumanFormat.count(info.cells(), "cell"));
        }
        long version = request("Dropping " + name, (client, _) -> client.dropDataset(name));
        terminal().answer(Map.of("version", version), () -> "Dropped " + name + " as of version " + version + ".");
    }
}
