package org.trixel.cli.federation;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.trixel.cli.command.ClientCommand;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.Durations;
import org.trixel.protocol.v1.HealingSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code trixel healing}: shows or changes when a node that stays down is made up for, for the whole federation. */
@Command(
        name = "healing",
        sortOptions = false,
        description = "Shows when a node that stays down is made up for, or changes that.")
public final class HealingCommand extends ClientCommand {
    @Option(
            names = "--replace-after",
            paramLabel = "T",
            description = "The rest of a site copies the data of a node that has been down this long (at first: 30m).")
    Optional<Duration> replaceAfter = Optional.empty();

    @Option(names = "--on", description = "Makes up for such nodes, as is the default.")
    boolean on;

    /**
     * Saves copying a node's data there and back. Not the default, since the data is a copy short for as long as the node
     * is down. Give it for planned work on a machine (journal/decisions/healing.md).
     */
    @Option(names = "--off", description = "Stops that, as for planned work on a machine.")
    boolean off;

    record Report(boolean enabled, String replaceAfter) {
        String describe() {
            return HumanFormat.table(List.of(
                    List.of("healing", enabled ? "on" : "off"),
                    List.of("makes up for a node", "that has been down for " + replaceAfter)));
        }
    }

    @Override
    public void run() {
        if (on && off) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "Give --on or --off, not both.");
        }
        HealingSettings.Builder change = HealingSettings.newBuilder();
        if (on || off) {
            change.setEnabled(on);
        }
        replaceAfter.map(Duration::toMillis).ifPresent(change::setReplaceAfterMillis);
        HealingSettings settings =
                request("Asking the catalog", (client, _) -> client.members().healing(change.build()));
        Report report = new Report(settings.getEnabled(), Durations.format(settings.getReplaceAfterMillis()));
        terminal().answer(report, report::describe);
    }
}
