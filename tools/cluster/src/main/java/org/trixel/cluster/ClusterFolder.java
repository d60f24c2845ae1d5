package org.trixel.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import org.trixel.catalog.membership.BootstrapPermit;
import org.trixel.catalog.placement.InitialVoters;
import org.trixel.cluster.process.DaemonProcess;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.file.DurableFiles;
import org.trixel.model.file.FileStatus;
import org.trixel.node.Node;
import org.trixel.protocol.security.AccessToken;
import org.trixel.protocol.security.ClientTokens;

/**
 * The folder that holds all the state of a {@link LocalCluster}, and the lock that guards changes to it. Files that
 * other processes read are replaced atomically.
 *
 * <pre>
 * cluster.json        the nodes and their processes, for scripts
 * links.json          bytes between sites, if links are emulated
 * config/             the cluster's settings, each node's configuration, and each site's host names
 * secrets/            certificates, keys and tokens, for the owner alone
 * logs/NODE.log
 * nodes/NODE/         the node's disk
 * disks/NODE/N/       its pieces, if it lists disks
 * </pre>
 */
record ClusterFolder(Path root) {
    private static final ObjectMapper JSON = new ObjectMapper().addMixIn(Federation.class, FederationJson.class);

    /** A file lock keeps out other processes, but not other threads. */
    private static final ReentrantLock THREADS = new ReentrantLock();

    /** @param federation with every node that it ever had, so that sites keep their numbers and names are not reused */
    record Settings(ClusterSpec spec, Federation federation) {}

    interface LockedAction<T> {
        T make() throws IOException;
    }

    /** Creates the folder if need be, and resolves its real path, since that identifies the cluster's processes. */
    static ClusterFolder create(Path dir) {
        try {
            return new ClusterFolder(DurableFiles.createFolder(dir).toRealPath());
        } catch (IOException e) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "%s cannot be a cluster's folder: %s", dir, e);
        }
    }

    Path stateFile() {
        return root.resolve("cluster.json");
    }

    Path trafficFile() {
        return root.resolve("links.json");
    }

    Path configFolder() {
        return root.resolve("config");
    }

    Path cutsFile() {
        return root.resolve("config/cuts.json");
    }

    Path settingsFile() {
        return root.resolve("config/settings.json");
    }

    Path configFile(String node) {
        return root.resolve("config/" + node + ".yaml");
    }

    BootstrapPermit bootstrapPermit(Federation federation) throws IOException {
        return Node.permitOf(configFile(InitialVoters.bootstrapNode(federation).name()));
    }

    Path hostsFile(String site) {
        return root.resolve("config/" + site + ".hosts");
    }

    Path secrets() {
        return root.resolve("secrets");
    }

    Path tokenFile() {
        return secrets().resolve("token");
    }

    Path operatorTokenFile() {
        return secrets().resolve("operator-token");
    }

    Path logs() {
        return root.resolve("logs");
    }

    Path dataFolder(String node) {
        return root.resolve("nodes/" + node);
    }

    /** The node creates them. */
    List<Path> diskFolders(String node, int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(number -> root.resolve("disks/" + node + "/" + number))
                .toList();
    }

    DaemonProcess daemon(String node) {
        return new DaemonProcess(configFile(node), logs().resolve(node + ".log"));
    }

    DaemonProcess emulator() {
        return new DaemonProcess(trafficFile(), logs().resolve("links.log"));
    }

    /** {@code cluster.json} is written last, so a set-up that was cut short counts for nothing. */
    boolean holdsCluster() {
        try {
            return FileStatus.exists(stateFile());
        } catch (IOException e) {
            throw unreadable(stateFile(), e);
        }
    }

    ClusterState state() {
        return read(stateFile(), ClusterState.class);
    }

    ClientTokens tokens() {
        return new ClientTokens(
                readToken(tokenFile()),
                // A cluster from before there was an operator's token has none.
                Optional.of(operatorTokenFile()).filter(Files::exists).map(ClusterFolder::readToken));
    }

    private static AccessToken readToken(Path file) {
        try {
            return AccessToken.parse(Files.readString(file));
        } catch (IOException e) {
            throw new TrixelException(ErrorCode.BAD_TOKEN, "Cannot read the cluster's token: %s", e);
        }
    }

    Settings settings() {
        try {
            return JSON.treeToValue(
                    EarlierClusterFolder.withPresentNames(read(settingsFile(), ObjectNode.class)), Settings.class);
        } catch (IOException e) {
            throw unreadable(settingsFile(), e);
        }
    }

    /** Every change of {@code cluster.json}, and every start or stop of a process, happens in here. */
    <T> T locked(LockedAction<T> change) {
        THREADS.lock();
        try (var file = FileChannel.open(root.resolve(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = file.lock()) {
            return change.make();
        } catch (IOException e) {
            throw new TrixelException(ErrorCode.IO_FAILURE, "Cannot change the cluster in %s: %s", root, e).causedBy(e);
        } finally {
            THREADS.unlock();
        }
    }

    static <T> T read(Path file, Class<T> type) {
        try {
            return JSON.readValue(file.toFile(), type);
        } catch (IOException e) {
            throw unreadable(file, e);
        }
    }

    private static TrixelException unreadable(Path file, IOException cause) {
        return new TrixelException(ErrorCode.BAD_FILE, "Cannot read %s: %s", file, cause.getMessage()).causedBy(cause);
    }

    /** A reader sees the old content or the new, never a part. */
    static void replace(Path file, Object content) throws IOException {
        replaceText(file, JSON.writerWithDefaultPrettyPrinter().writeValueAsString(content) + "\n");
    }

    static void replaceText(Path file, String text) throws IOException {
        DurableFiles.write(file, text.getBytes(UTF_8));
    }
}
