package org.trixel.catalog.membership;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.store.DurableFile;

/**
 * Leave to found a federation, once. An emptied disk looks like a new one, so this is a file beside the node's
 * configuration. It holds the time when it lapses, for the sake of copies; an empty one, made by hand, never does.
 */
public record BootstrapPermit(Path file) {
    private static final Logger LOG = LoggerFactory.getLogger(BootstrapPermit.class);
    private static final Duration LIFETIME = Duration.ofDays(7);

    public static BootstrapPermit beside(Path config) {
        return new BootstrapPermit(
                config.toAbsolutePath().resolveSibling(MoreFiles.getNameWithoutExtension(config) + ".may-found"));
    }

    public void issue() throws IOException {
        Files.writeString(file, Instant.now().plus(LIFETIME).truncatedTo(ChronoUnit.SECONDS) + "\n");
    }

    boolean isValid() throws IOException {
        try {
            String lapse = Files.readString(file).strip();
            return lapse.isEmpty() || Instant.now().isBefore(Instant.parse(lapse));
        } catch (NoSuchFileException | DateTimeParseException _) {
            return false;
        }
    }

    /** A configuration may well be read-only to its node, which must start all the same. */
    void revoke() {
        try {
            if (Files.exists(file) && Files.deleteIfExists(file)) {
                DurableFile.syncFolder(file.getParent());
            }
        } catch (IOException e) {
            LOG.warn(
                    "Delete {}, or this node may found a second federation if it loses its disk: {}",
                    file,
                    e.toString());
        }
    }
}
