package org.trixel.node;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.node.crash.ActiveJobTable;
import org.trixel.node.crash.CrashGuard;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.rpc.NodeConnection;
import org.trixel.protocol.security.TlsContexts;
import org.trixel.protocol.v1.Crash;
import org.trixel.protocol.v1.Crashes;
import org.trixel.protocol.v1.PeersGrpc;

/**
 * Reports which jobs a node was running when it ran out of memory, so that the {@link CrashGuard} can refuse a poison
 * job. The dying JVM starts it in a process of its own, through {@code -XX:OnOutOfMemoryError}, and waits for it. It
 * writes the crash to the node's folder, for the next start, and tells one peer, which tells all the others.
 */
public final class CrashReporter {
    private static final Logger LOG = LoggerFactory.getLogger(CrashReporter.class);
    private static final String FILE = "crashes";

    /** Some may be dying of the same job. */
    private static final int PEERS_AT_ONCE = 4;

    private static final int MAX_ROUNDS = 4;
    private static final int SECONDS_PER_ROUND = 3;

    private CrashReporter() {}

    /** Calls may still be under way when this returns. The process should then end. */
    public static void report(NodeConfig config) throws IOException, InterruptedException {
        Crash crash = Crash.newBuilder()
                .setId(UUID.randomUUID().toString())
                .setNode(config.name())
                .addAllJobs(ActiveJobTable.read(config.dir()))
                .build();
        if (crash.getJobsCount() > 0) {
            record(config.dir(), crash);
            tellAPeer(
                    config,
                    Crashes.newBuilder().addCrashes(crash).setPassOn(true).build());
        }
    }

    /** A node's own crashes, unless the last was long ago. */
    static List<Crash> recorded(Path folder) {
        Path file = folder.resolve(FILE);
        try {
            Instant last = Files.getLastModifiedTime(file).toInstant();
            return last.plus(CrashGuard.MAX_CRASH_AGE).isBefore(Instant.now())
                    ? List.of()
                    : Crashes.parseFrom(Files.readAllBytes(file)).getCrashesList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException e) {
            LOG.warn("Cannot read {}: {}", file, e.toString());
            return List.of();
        }
    }

    private static void record(Path folder, Crash crash) {
        List<Crash> crashes = new ArrayList<>(recorded(folder));
        crashes.add(crash);
        List<Crash> latest = crashes.subList(Math.max(0, crashes.size() - CrashGuard.MAX_CRASHES_KEPT), crashes.size());
        try {
            Files.write(
                    folder.resolve(FILE),
                    Crashes.newBuilder().addAllCrashes(latest).build().toByteArray());
        } catch (IOException e) {
            LOG.warn("Cannot record the crash: {}", e.toString());
        }
    }

    private static void tellAPeer(NodeConfig config, Crashes news) throws IOException, InterruptedException {
        Member self = config.self();
        // A job's scans fall on one site, so the nodes of others are likelier to be well.
        List<Member> peers = config.members().all().stream()
                .filter(node -> !node.equals(self))
                .sorted(Comparator.comparing(node -> node.site().equals(self.site())))
                .toList();
        List<List<Member>> rounds = Lists.partition(peers, PEERS_AT_ONCE);
        Dialer dialer = Dialer.with(TlsContexts.forPeer(config.credentials()));
        CountDownLatch told = new CountDownLatch(1);
        for (int round = 0; round < MAX_ROUNDS && !rounds.isEmpty(); round++) {
            // Spread over the list, since a site's nodes lie together in it and may all be down.
            for (Member peer : rounds.get(round * rounds.size() / MAX_ROUNDS)) {
                Thread.startVirtualThread(() -> tell(peer, dialer, news, told));
            }
            if (told.await(SECONDS_PER_ROUND, TimeUnit.SECONDS)) {
                return;
            }
        }
        LOG.warn("No node has been told of the crash. They will be when this one starts again.");
    }

    private static void tell(Member peer, Dialer dialer, Crashes news, CountDownLatch told) {
        try (NodeConnection connection = new NodeConnection(peer.name(), peer.host(), peer.port(), dialer, () -> {})) {
            connection.stream(PeersGrpc.getShareCrashesMethod(), news, _ -> told.countDown());
        } catch (TrixelException e) {
            LOG.info("Node {} has not been told of the crash: {}", peer, e.getMessage());
        }
    }
}
