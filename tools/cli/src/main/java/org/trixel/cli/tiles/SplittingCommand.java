package org.trixel.cli.tiles;

import java.util.Optional;
import org.trixel.cli.command.ClientCommand;
import org.trixel.protocol.v1.SplitSettingsProto;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/**
 * {@code trixel splitting}: shows or changes the settings by which the federation splits large or busy tiles
 * automatically.
 */
@Command(name = "splitting", description = "Shows or changes when hot tiles are split automatically.")
public final class SplittingCommand extends ClientCommand {
    @Parameters(paramLabel = "on|off", arity = "0..1", description = "Splits under way end even when it is off.")
    Optional<String> state = Optional.empty();

    @Mixin
    SplittingOptions options;

    @Override
    public void run() {
        options.state = state.or(() -> options.state);
        SplitSettingsProto change = options.change();
        MapView.Settings settings = MapView.Settings.of(
                request("Asking the catalog", (client, _) -> client.tiles().setSplitting(change)));
        terminal().answer(settings, () -> "Splitting is " + settings.describe() + ".");
    }
}
