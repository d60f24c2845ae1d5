package org.trixel.cli.federation;

import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.trixel.cli.command.ClientCommand;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code trixel backup}: writes the catalog to a file, for {@code trixel recover --from}. */
@Command(
        name = "backup",
        sortOptions = false,
        description = {
            "Writes the catalog to a file, for `recover --from`. It has no cells.",
            "The nodes keep the pieces that it names for 7 days."
        })
public final class BackupCommand extends ClientCommand {
    @Option(
            names = {"-o", "--output"},
            paramLabel = "FILE",
            description = "The file to write, or to replace.")
    Optional<Path> output = Optional.empty();

    /**
     * Frees up to a week of replaced, compacted and moved pieces. Off since the backups then name pieces that are gone.
     * Give it when disks are full, and take a new backup at once (journal/decisions/backups.md).
     */
    @Option(names = "--release", description = "Frees the space that earlier backups hold, which may spoil them.")
    boolean release;

    record Written(long version, long bytes) {}

    @Override
    public void run() {
        if (output.isPresent() == release) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "Give either -o FILE or --release.");
        }
        if (release) {
            boolean released = request("Asking the catalog", (client, _) -> {
                client.backups().release();
                return true;
            });
            terminal()
                    .answer(
                            Map.of("released", released),
                            () -> "The earlier backups hold no space any more. Take a new one now.");
            return;
        }
        Path file = output.orElseThrow();
        long version = request(
                "Backing the catalog up", (client, _) -> client.backups().write(file));
        Written written = new Written(version, file.toFile().length());
        terminal()
                .answer(
                        written,
                        () -> "Wrote the catalog at version %d to %s (%s). Its pieces are kept for 7 days."
                                .formatted(version, file, HumanFormat.bytes(written.bytes())));
    }
}
