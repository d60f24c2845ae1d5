package org.trixel.catalog.membership;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.model.file.DurableFiles;
import org.trixel.model.file.FileStatus;

/**
 * A file beside the bootstrap node's configuration, which says that the federation has members whom that may not list. It
 * outlives the node's disk. A wiped bootstrap node that finds it waits for those members to call, where one without it
 * must take itself for a new node that lacks its {@link BootstrapPermit}. It is only a hint, and founds nothing. For one
 * thread.
 */
final class GrowthMark {
    private static final Logger LOG = LoggerFactory.getLogger(GrowthMark.class);

    private final Path file;
    private Optional<Boolean> written = Optional.empty();

    GrowthMark(BootstrapPermit permit) {
        file = permit.file().resolveSibling(MoreFiles.getNameWithoutExtension(permit.file()) + ".has-grown");
    }

    boolean exists() throws IOException {
        return FileStatus.exists(file);
    }

    void set(boolean hasGrown) {
        if (written.equals(Optional.of(hasGrown))) {
            return;
        }
        written = Optional.of(hasGrown);
        try {
            if (hasGrown) {
                DurableFiles.write(file, new byte[0]);
            } else {
                Files.deleteIfExists(file);
            }
        } catch (IOException e) {
            // A node may have no right to change its configuration.
            LOG.info("Cannot change {}: {}", file, e.toString());
        }
    }
}
