package org.trixel.bench.catalog;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.trixel.catalog.peer.NodeIdentity;
import org.trixel.catalog.placement.InitialVoters;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.state.CatalogReplica;
import org.trixel.catalog.state.tables.StateFormat;
import org.trixel.catalog.store.DurableFile;
import org.trixel.catalog.v1.Bootstrap;
import org.trixel.catalog.v1.Head;
import org.trixel.client.TrixelClient;
import org.trixel.cluster.ClusterSpec;
import org.trixel.cluster.LocalCluster;
import org.trixel.cluster.LocalNode;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.NodeStatus;

/**
 * A local federation of 180 nodes whose catalog starts from a prepared state. Only a bare majority of the voters run,
 * as real processes. Their disks look as if they had reached that state themselves and then purged their Raft logs, so
 * a new node must copy the whole state.
 */
final class SeededCluster implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofMinutes(20);
    private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("Total +\\d+ +(\\d+)");

    private final Path folder;
    private final LocalCluster cluster;

    SeededCluster(Path folder) {
        this.folder = folder;
        this.cluster = LocalCluster.prepare(folder, ClusterSpec.of(3, 60).withHeap("1g"));
    }

    LocalCluster cluster() {
        return cluster;
    }

    /** @param catalog a folder with the state, which must be closed */
    void startVoters(Path catalog) throws IOException {
        List<Member> voters = InitialVoters.of(cluster.federation());
        List<Member> running = voters.subList(0, voters.size() / 2 + 1);
        Bootstrap.Builder bootstrap =
                Bootstrap.newBuilder().setId(UUID.randomUUID().toString()).setFormat(StateFormat.NEWEST);
        for (Member voter : voters) {
            bootstrap.addSeats(new NodeIdentity(Files.createDirectories(catalogOf(voter)), voter)
                    .seat()
                    .id());
        }
        Head head;
        try (CatalogReplica replica = new CatalogReplica(catalog, cluster.federation(), 1, () -> {})) {
            head = replica.head();
        }
        bootstrap.addAllFederation(org.trixel.catalog.peer.CatalogNodeContext.textOf(cluster.federation()));
        for (Member voter : running) {
            NodeIdentity identity = new NodeIdentity(catalogOf(voter), voter);
            identity.join(bootstrap.build());
            copyState(catalog, catalogOf(voter));
            checkpoint(catalogOf(voter), identity.seat(), head);
        }
        TaskGroup.forEach(running, voter -> cluster.startNode(voter.name()));
        running.forEach(voter -> awaitReady(nodeOf(voter)));
    }

    /** Starts a member that has never run. It has no pieces, so it lacks as many as any node can. */
    CatalogReport.NewNode startNewNode() throws IOException {
        Member member = cluster.federation().members().getLast();
        Stopwatch sinceLaunch = new Stopwatch();
        cluster.startNode(member.name());
        LocalNode node = nodeOf(member);
        awaitReady(node);
        double following = sinceLaunch.elapsed().toMillis() / 1e3;
        try (TrixelClient client = cluster.client(List.of(node), TIMEOUT)) {
            NodeStatus status = await(
                    node,
                    () -> client.status().getNodesList().stream()
                            .filter(each -> each.getName().equals(node.name()) && each.getCaughtUp())
                            .findFirst());
            double surveyed = sinceLaunch.elapsed().toMillis() / 1e3;
            return new CatalogReport.NewNode(following, surveyed, status.getMissingPieces(), liveHeapBytes(node));
        }
    }

    @Override
    public void close() throws IOException {
        // Cancellation must not cancel the cleaning up.
        Thread.interrupted();
        cluster.down();
        MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    /** RocksDB never changes a table once it is written, so copies can share those. */
    static void copyState(Path from, Path to) throws IOException {
        Path copy = Files.createDirectories(to.resolve("state"));
        for (Path file : MoreFiles.listFiles(from.resolve("state"))) {
            if (file.toString().endsWith(".sst")) {
                Files.createLink(copy.resolve(file.getFileName()), file);
            } else {
                Files.copy(file, copy.resolve(file.getFileName()));
            }
        }
    }

    private static void checkpoint(Path catalog, VoterSeat seat, Head head) throws IOException {
        Path log = Files.createDirectories(catalog.resolve("raft").resolve(seat.disk()));
        // Ratis takes a log that ends in term 0 for an empty one, and does not count its votes.
        new DurableFile(log.resolve("checkpoint"))
                .write(head.toBuilder().setTerm(1).build());
    }

    private void awaitReady(LocalNode node) {
        try (TrixelClient client = cluster.client(List.of(node), TIMEOUT)) {
            await(node, () -> Optional.of(client.isReady()).filter(isReady -> isReady));
        }
    }

    private <T> T await(LocalNode node, Supplier<Optional<T>> outcome) {
        IdleTimeout idleTimeout = new IdleTimeout(TIMEOUT);
        while (true) {
            checkState(cluster.isRunning(node), "Node %s has stopped; it may have run out of heap", node.name());
            checkState(!idleTimeout.isOver(), "Gave up waiting for node %s", node.name());
            Optional<T> found = outcome.get();
            if (found.isPresent()) {
                return found.get();
            }
            InterruptibleWaits.sleep(Duration.ofMillis(250));
        }
    }

    private static long liveHeapBytes(LocalNode node) throws IOException {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        Process histogram = new ProcessBuilder(jcmd, String.valueOf(node.pid()), "GC.class_histogram").start();
        Matcher total =
                HISTOGRAM_TOTAL.matcher(new String(histogram.getInputStream().readAllBytes(), UTF_8));
        checkState(total.find(), "Node %s did not tell its heap", node.name());
        return Long.parseLong(total.group(1));
    }

    private Path catalogOf(Member member) {
        return Path.of(nodeOf(member).dir(), "catalog");
    }

    private LocalNode nodeOf(Member member) {
        return cluster.nodes().stream()
                .filter(node -> node.name().equals(member.name()))
                .findFirst()
                .orElseThrow();
    }
}
