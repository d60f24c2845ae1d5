package org.trixel.cluster;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.client.StateFolder;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.protocol.security.NodeCredentials;

/**
 * The nodes that this user has added to a federation, kept in the {@link StateFolder}. That is outside the operator's
 * folder, so {@link Resumption} knows of them even if it is given a copy of the folder from before they joined.
 */
final class JoinedNames {
    private static final Logger LOG = LoggerFactory.getLogger(JoinedNames.class);

    private JoinedNames() {}

    /** The operator's folder lists the node too, so a user without a home may still add one. */
    static void keep(NodeCredentials federation, Member newcomer) {
        try {
            Path file = fileOf(federation);
            MoreFiles.createParentDirectories(file);
            Files.write(
                    file,
                    List.of(newcomer.name()),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.APPEND,
                    StandardOpenOption.SYNC);
        } catch (IOException e) {
            LOG.warn("Only the federation's folder lists {}: {}", newcomer, e.toString());
        }
    }

    static List<String> of(NodeCredentials federation) {
        try {
            Path file = fileOf(federation);
            return Files.exists(file) ? Files.readAllLines(file) : List.of();
        } catch (IOException e) {
            throw new TrixelException(ErrorCode.BAD_FILE, "Cannot read which nodes have joined: %s", e).causedBy(e);
        }
    }

    private static Path fileOf(NodeCredentials federation) throws IOException {
        return StateFolder.ifAny(System.getenv())
                .resolve(MoreFiles.asByteSource(federation.authority()).hash(Hashing.sha256()) + ".joined");
    }
}
