package org.trixel.cli.federation;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.trixel.cli.command.ClientCommand;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.Durations;
import org.trixel.protocol.v1.CompactionSettings;
import org.trixel.protocol.v1.CompactionState;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * {@code trixel compaction}: shows or changes the settings of compaction, which rewrites the batches of many small
 * ingests as one. The settings are in the catalog, and hold for the whole federation.
 */
@Command(
        name = "compaction",
        sortOptions = false,
        description = "Shows how small ingests are merged, or changes that. No answer depends on it.")
public final class CompactionCommand extends ClientCommand {
    @Option(names = "--on", description = "Merges small ingests, as is the default.")
    boolean on;

    /**
     * Saves the rewriting, 139 s for a year of hourly ingests. Not the default, since such a year then scans 7.2 times
     * as slowly as one that was loaded in bulk, and takes twice the space. Give it for a measurement, or while a bulk
     * load needs the disks (journal/decisions/compaction.md).
     */
    @Option(names = "--off", description = "Stops that, and the rewriting of partly replaced ones.")
    boolean off;

    @Option(
            names = "--quiet",
            paramLabel = "T",
            description = "Merges a bucket that has had no ingest for this long (default: 10m). A dataset's newest"
                    + " waits 12 times as long.")
    Optional<Duration> quiet = Optional.empty();

    @Option(names = "--many", paramLabel = "N", description = "Or that has had this many (default: 64).")
    Optional<Integer> many = Optional.empty();

    record Report(boolean enabled, String quiet, int many, long batchesMade, long batchesReplaced, long bytesWritten) {
        static Report of(CompactionState state) {
            CompactionSettings settings = state.getSettings();
            return new Report(
                    settings.getEnabled(),
                    Durations.format(settings.getQuietMillis()),
                    settings.getMany(),
                    state.getBatchesMade(),
                    state.getBatchesReplaced(),
                    state.getBytesWritten());
        }

        String describe() {
            return HumanFormat.table(List.of(
                    List.of("compaction", enabled ? "on" : "off"),
                    List.of("merges a bucket", "after %s of quiet, or %d ingests".formatted(quiet, many)),
                    List.of("batches merged", "%,d into %,d".formatted(batchesReplaced, batchesMade)),
                    List.of("written", "about " + HumanFormat.bytes(bytesWritten) + " a copy")));
        }
    }

    @Override
    public void run() {
        if (on && off) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "Give --on or --off, not both.");
        }
        CompactionSettings.Builder change = CompactionSettings.newBuilder();
        if (on || off) {
            change.setEnabled(on);
        }
        quiet.map(Duration::toMillis).ifPresent(change::setQuietMillis);
        many.ifPresent(change::setMany);
        Report report = Report.of(request("Asking the catalog", (client, _) -> client.compaction(change.build())));
        terminal().answer(report, report::describe);
    }
}
