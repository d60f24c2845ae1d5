package org.trixel.catalog.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.placement.CopyRule;
import org.trixel.catalog.raft.DiskMark;
import org.trixel.model.federation.Federation;
import org.trixel.model.file.DurableFiles;
import org.trixel.model.file.FileStatus;
import org.trixel.protocol.security.NodeCredentials;

/**
 * A one-use bootstrap token. Without it, nodes whose disks were wiped would look new, and start a second federation. An
 * operator's command {@link #grant grants} it in the memory of the node's machine, where no backup and no copy of a
 * folder has it. {@link CatalogBootstrap} revokes it once the node belongs to a catalog.
 *
 * <p>A full-sized federation may instead carry it to the machine, as a file beside the node's configuration. Such a file
 * can be put back, but founding also takes fifteen empty voters at three sites, which no promised loss leaves. All the
 * first voters of a smaller federation can be one promised loss, once it has grown, so there the file counts for nothing.
 * Both forms hold the time when they expire. An empty file, made by hand, never does.
 */
public final class BootstrapPermit {
    private static final Logger LOG = LoggerFactory.getLogger(BootstrapPermit.class);
    private static final Duration LIFETIME = Duration.ofDays(7);

    private final Path inMemory;
    private final Path file;
    private final boolean isPortable;

    /** For the node with this configuration and these credentials. */
    public BootstrapPermit(Path config, NodeCredentials credentials, Federation initialMembers) throws IOException {
        inMemory = DiskMark.folder()
                .orElseGet(() -> Path.of(System.getProperty("java.io.tmpdir")))
                .resolve(MoreFiles.asByteSource(credentials.key()).hash(Hashing.sha256()) + ".may-found");
        file = config.toAbsolutePath().resolveSibling(MoreFiles.getNameWithoutExtension(config) + ".may-found");
        isPortable = CopyRule.of(initialMembers).isFullSize();
    }

    /** For a node that this user runs on this machine, until it reboots. */
    public void grant() throws IOException {
        issueAs(inMemory);
    }

    /**
     * For a node whose folder may yet be copied to its host. A node that runs on another machine cannot revoke a permit in
     * this one's memory, so none is left here for it.
     */
    public void grantWithFolder(String host) throws IOException {
        if (isPortable) {
            issueAs(file);
        } else if (isThisMachine(host)) {
            grant();
        }
    }

    /** False in doubt, as for a name that is not known yet. */
    private static boolean isThisMachine(String host) throws IOException {
        try {
            InetAddress address = InetAddress.getByName(host);
            return address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null;
        } catch (UnknownHostException _) {
            return false;
        }
    }

    private static void issueAs(Path place) throws IOException {
        DurableFiles.write(
                place, (Instant.now().plus(LIFETIME).truncatedTo(ChronoUnit.SECONDS) + "\n").getBytes(UTF_8));
    }

    boolean isValid() throws IOException {
        return isGranted() || ageOfFile().isPresent();
    }

    /** Whether it is in this machine's memory, and so is no copy of one that was used. */
    boolean isGranted() throws IOException {
        return lapseOf(inMemory).isPresent();
    }

    /** The time since the file was issued, if it counts. */
    Optional<Duration> ageOfFile() throws IOException {
        Instant now = Instant.now();
        return lapseOf(file)
                .filter(_ -> isPortable)
                .map(lapse -> lapse.minus(LIFETIME))
                .map(issued -> now.isAfter(issued) ? Duration.between(issued, now) : Duration.ZERO);
    }

    /** Empty if there is no permit there, or it has expired. */
    private static Optional<Instant> lapseOf(Path place) throws IOException {
        try {
            String lapse = Files.readString(place).strip();
            return Optional.of(lapse.isEmpty() ? Instant.MAX : Instant.parse(lapse))
                    .filter(Instant.now()::isBefore);
        } catch (NoSuchFileException | DateTimeParseException _) {
            return Optional.empty();
        }
    }

    /** Takes back a {@link #grant}. */
    void withdraw() throws IOException {
        if (Files.exists(inMemory)) {
            Files.deleteIfExists(inMemory);
        }
    }

    /**
     * Ends both forms, or warns: a node may have no right to change its configuration, and must start all the same.
     */
    void revoke() {
        try {
            withdraw();
            if (FileStatus.exists(file) && Files.deleteIfExists(file)) {
                DurableFiles.syncParent(file);
            }
        } catch (IOException e) {
            LOG.warn(
                    "Delete {}, or this node may bootstrap a second federation if it loses its disk: {}",
                    file,
                    e.toString());
        }
    }
}
