package org.trixel.cli.dataset;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * {@code trixel delete}: removes a range of a grid's time steps, or one granule of a swath. A deletion is committed as
 * an ingest without cells, so it makes a new version, and older versions still have the data.
 */
@Command(name = "delete", description = "Removes steps or a granule, from a new version on.")
public final class DeleteCommand extends NamedDatasetCommand {
    @Option(
            names = "--time",
            arity = "2",
            paramLabel = "START END",
            hideParamSyntax = true,
            description = "A grid's steps from START, and before END: ISO 8601 in the dataset's calendar.")
    List<String> time = List.of();

    @Option(names = "--granule", paramLabel = "G", description = "A swath's granule: the base name of its file.")
    Optional<String> granule = Optional.empty();

    @Override
    public void run() {
        if (time.size() != (granule.isPresent() ? 0 : 2)) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "Give either --time START END, for a grid, or --granule G, for a swath.");
        }
        if (granule.filter(String::isEmpty).isPresent()) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "--granule is empty. Give the base name of a file.");
        }
        if (granule.filter(given -> given.contains("/")).isPresent()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "A granule is known by its file's base name. Leave the folder out of '%s'.",
                    granule.get());
        }
        long version = request(
                "Deleting from " + name,
                (client, _) -> granule.isPresent()
                        ? client.deleteGranule(name, granule.get())
                        : client.deleteSteps(name, range(time, client)));
        terminal().answer(Map.of("version", version), () -> "Deleted from " + name + " as of version " + version + ".");
    }
}
