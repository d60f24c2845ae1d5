package org.trixel.cli.command;

import java.util.Optional;
import org.trixel.model.result.SnapshotName;
import picocli.CommandLine.Option;

/** The option by which a command reads an earlier version. */
public final class SnapshotOption {
    @Option(
            names = "--snapshot",
            paramLabel = "N",
            description =
                    "Reads this version or tag instead of the newest. A snapshot_id, N@HASH, is checked against the history.")
    Optional<String> snapshot = Optional.empty();

    public Optional<SnapshotName> get() {
        return snapshot.map(SnapshotName::parse);
    }
}
