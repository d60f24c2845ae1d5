package org.trixel.cli.federation;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.trixel.cli.command.ClientCommand;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.cli.terminal.JsonObject;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.Durations;
import org.trixel.protocol.v1.HealingSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code trixel healing}: shows or changes when a node that stays down is made up for, and the rate of repairs. */
@Command(
        name = "healing",
        sortOptions = false,
        description = "Shows when a node that stays down is made up for and how fast repairs may be, or changes that.")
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

    @Option(
            names = "--repair-mbit",
            paramLabel = "N",
            description = "What a whole site may send to another for repairs, in Mbit/s (at first: as in node.yaml).")
    Optional<Double> repairMbit = Optional.empty();

    @Option(names = "--reset-repair-mbit", description = "Lets each node go by its node.yaml again.")
    boolean resetsRepairMbit;

    /** @param repairMbit null, and left out, while each node goes by its configuration */
    record Report(
            boolean enabled, String replaceAfter, @Nullable Double repairMbit) implements JsonObject {
        @Override
        public Map<String, @Nullable Object> members() {
            Map<String, @Nullable Object> members = JsonObject.membersOf(this);
            members.remove("repair_mbit", null);
            return members;
        }

        String describe() {
            return HumanFormat.table(List.of(
                    List.of("healing", enabled ? "on" : "off"),
                    List.of("makes up for a node", "that has been down for " + replaceAfter),
                    List.of(
                            "repairs between sites",
                            repairMbit == null
                                    ? "as in each node.yaml"
                                    : BigDecimal.valueOf(repairMbit)
                                                    .stripTrailingZeros()
                                                    .toPlainString() + " Mbit/s at most")));
        }
    }

    @Override
    public void run() {
        if (on && off) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "Give --on or --off, not both.");
        }
        if (repairMbit.isPresent() && (resetsRepairMbit || !(repairMbit.get() > 0))) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "Give either --repair-mbit, above 0, or --reset-repair-mbit.");
        }
        HealingSettings.Builder change = HealingSettings.newBuilder();
        if (repairMbit.isPresent() || resetsRepairMbit) {
            change.setRepairMbit(repairMbit.orElse(0.0));
        }
        if (on || off) {
            change.setEnabled(on);
        }
        replaceAfter.map(Duration::toMillis).ifPresent(change::setReplaceAfterMillis);
        HealingSettings settings =
                request("Asking the catalog", (client, _) -> client.members().healing(change.build()));
        Report report = new Report(
                settings.getEnabled(),
                Durations.format(settings.getReplaceAfterMillis()),
                settings.getRepairMbit() > 0 ? settings.getRepairMbit() : null);
        terminal().answer(report, report::describe);
    }
}
