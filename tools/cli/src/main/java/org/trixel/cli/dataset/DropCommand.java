package org.trixel.cli.dataset;

import java.util.Map;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.client.DatasetInfo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code trixel dataset drop}: removes a dataset with all its versions. Without {@code --yes} it only says how much that is. */
@Command(
        name = "drop",
        description = {
            "Removes a dataset with all its versions. Jobs that were confirmed before still get their answers.",
            "`dataset restore` brings it back for as long as versions are kept. Then its space returns."
        })
final class DropCommand extends NamedDatasetCommand {
    /**
     * Lets the drop happen, which frees the dataset's name and space; there is no gain to measure. Off because it stops every
     * new job on the dataset. Give it once no version is needed any more (journal/decisions/collection.md).
     */
    @Option(names = "--yes", description = "Needed. Without it, this only says what would be removed.")
    boolean isSure;

    /**
     * Frees the dataset's space a week sooner. Off because nothing undoes it. Give it when disks are full, or for data that
     * must go (journal/decisions/backups.md).
     */
    @Option(names = "--purge", description = "For good: its space returns as soon as no job reads it.")
    boolean purge;

    @Override
    public void run() {
        if (!isSure) {
            DatasetInfo info = request("Asking the catalog", (client, _) -> client.dataset(name));
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "This would remove '%s', with %s and all its older versions%s. Add --yes to do so.",
                    name,
                    HumanFormat.count(info.cells(), "cell"),
                    purge ? ", for good" : "");
        }
        long version = request(
                "Dropping " + name, (client, _) -> purge ? client.purgeDataset(name) : client.dropDataset(name));
        terminal().answer(Map.of("version", version), () -> "Dropped " + name + " as of version " + version + ".");
    }
}
