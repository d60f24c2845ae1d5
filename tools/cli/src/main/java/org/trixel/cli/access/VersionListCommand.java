package org.trixel.cli.access;

import com.google.common.base.Strings;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trixel.cli.command.ClientCommand;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.protocol.v1.VersionInfo;
import picocli.CommandLine.Command;

/** {@code trixel versions}: lists the versions that can still be read, newest first. */
@Command(name = "versions", description = "Lists the versions that can still be read, and who made them.")
public final class VersionListCommand extends ClientCommand {
    record View(
            long version,
            @Nullable String time,
            String user,
            @Nullable String dataset) {
        static View of(VersionInfo info) {
            return new View(
                    info.getVersion(),
                    info.hasTimeMillis() ? HumanFormat.time(info.getTimeMillis()) : null,
                    info.getUser(),
                    Strings.emptyToNull(info.getDataset()));
        }

        List<String> row() {
            return List.of(Long.toString(version), Strings.nullToEmpty(time), user, Strings.nullToEmpty(dataset));
        }
    }

    @Override
    public void run() {
        List<View> versions = request(
                        "Asking the catalog", (client, _) -> client.versions().list())
                .stream()
                .map(View::of)
                .toList();
        terminal()
                .answer(
                        Map.of("versions", versions),
                        () -> HumanFormat.list(
                                "versions",
                                List.of("VERSION", "TIME", "USER", "DATASET"),
                                versions.stream().map(View::row)));
    }
}
