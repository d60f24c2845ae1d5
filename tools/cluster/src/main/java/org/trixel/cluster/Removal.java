package org.trixel.cluster;

import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;
import org.trixel.catalog.v1.CatalogPeerGrpc;
import org.trixel.catalog.v1.DescribePeerRequest;
import org.trixel.client.TrixelClient;
import org.trixel.cluster.link.EmulatorRoutes;
import org.trixel.cluster.process.Await;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.node.NodeConfig;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.security.AccessToken;
import org.trixel.protocol.security.CertificateAuthority;
import org.trixel.protocol.security.Revocations;
import org.trixel.protocol.security.TlsContexts;
import org.trixel.protocol.v1.NodeStatus;

/**
 * Removes nodes and revokes their keys, from the operator's folder. The catalog records the removal first, since a
 * signature cannot be taken back. Then the authority signs it, and each remaining member is given that directly, so that
 * no node answers for another. A node that never joined has only its key revoked. Every step may be repeated.
 */
public final class Removal {
    /** Names the operator's folder to commands that are not given it. */
    public static final String FOLDER_VARIABLE = "TRIXEL_OPERATOR_FOLDER";

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

    private final Path folder;
    private final Optional<LocalCluster> cluster;
    private final CertificateAuthority authority;

    /**
     * Changes nothing yet.
     *
     * @param folder from {@code trixel configure}, or a local cluster's
     */
    public Removal(Path folder) {
        this.folder = folder;
        this.cluster = LocalCluster.find(folder);
        authority = new OperatorFolder(folder).authority();
    }

    /** Another federation may have nodes of the same names. */
    public void checkIsOf(AccessToken token) {
        if (!authority.hasIssued(token)) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "%s belongs to another federation than TRIXEL_TOKEN. Name the right one with --folder.",
                    folder);
        }
    }

    /**
     * Returns the nodes' names once every remaining member keeps their revocations.
     *
     * @param names each is a node's, or a site's for all its nodes
     * @throws TrixelException {@code NODE_UNREACHABLE} if a member lacks them after the timeout
     */
    public List<String> run(TrixelClient client, List<String> names, Duration timeout) {
        // First, since the client may know no node but those that are about to stop.
        Set<String> lacking =
                new ConcurrentSkipListSet<>(namesOf(client.status().getNodesList()));
        try {
            Map<String, String> strangers = neverJoined(client, names, lacking);
            List<String> known = names.stream()
                    .filter(name -> !strangers.containsKey(name)
                            && (!strangers.containsValue(name)
                                    || client.members().knows(name)))
                    .toList();
            List<String> left =
                    known.isEmpty() ? List.of() : namesOf(client.members().remove(known));
            checkWereNamed(left, names, configs());
            List<String> removed =
                    Stream.concat(left.stream(), strangers.keySet().stream()).toList();
            List<String> revocations = removed.stream().map(authority::revoke).toList();
            if (cluster.isPresent()) {
                for (NodeConfig node : configs()) {
                    Revocations.beside(node.credentials()).addAll(revocations);
                }
            } else {
                Deployment.revoke(folder, revocations);
            }
            removed.forEach(lacking::remove);
            spread(removed, lacking, timeout);
            return removed;
        } catch (IOException e) {
            throw new TrixelException(
                            ErrorCode.IO_FAILURE, "The removal is not complete, since %s cannot be used: %s", folder, e)
                    .causedBy(e);
        }
    }

    /** The named nodes that were given a key, and that the catalog has never had, with their sites where those are known. */
    private Map<String, String> neverJoined(TrixelClient client, List<String> names, Set<String> members)
            throws IOException {
        List<NodeConfig> configs = configs();
        Map<String, String> issued = new TreeMap<>();
        JoinedNames.of(configs.getFirst().credentials()).forEach(name -> issued.put(name, ""));
        configs.forEach(config -> config.members().joined().forEach(node -> issued.put(node.name(), node.site())));
        issued.entrySet()
                .removeIf(node -> !(names.contains(node.getKey()) || names.contains(node.getValue()))
                        || members.contains(node.getKey())
                        || client.members().knows(node.getKey()));
        return issued;
    }

    /** The answer may have come from the very node whose key is not trusted. */
    private void checkWereNamed(List<String> removed, List<String> names, List<NodeConfig> configs) {
        List<String> named = configs.stream()
                .flatMap(config -> config.members().all().stream())
                .filter(member -> names.contains(member.name()) || names.contains(member.site()))
                .map(Member::name)
                .toList();
        if (!named.containsAll(removed)) {
            throw new TrixelException(
                            ErrorCode.BAD_ARGUMENT,
                            "The removal is not complete, since %s does not list all of %s. Use the folder that 'member join' has kept.",
                            folder,
                            removed)
                    .afterChange("The federation goes on without them.");
        }
    }

    private void spread(List<String> removed, Set<String> lacking, Duration timeout) throws IOException {
        List<NodeConfig> configs = configs().stream()
                .filter(node -> !removed.contains(node.name()))
                .toList();
        // One of these may have joined meanwhile. The others are told by their peers as they start.
        TaskGroup.forEach(
                configs.stream().filter(node -> !lacking.contains(node.name())).toList(), this::give);
        boolean isComplete = Await.until(timeout, () -> {
            TaskGroup.forEach(configs, node -> {
                if (lacking.contains(node.name()) && give(node).containsAll(removed)) {
                    lacking.remove(node.name());
                }
            });
            return lacking.isEmpty();
        });
        if (!isComplete) {
            throw new TrixelException(
                    ErrorCode.NODE_UNREACHABLE,
                    "The federation goes on without %s, but the removal is not complete: %s may still trust the old keys."
                            + " Start, upgrade or remove those nodes, see that they can write beside their keys, and"
                            + " repeat this command.",
                    String.join(", ", removed),
                    String.join(", ", lacking));
        }
    }

    /** Calls with the copy of the node's own key. Returns the names that it then has on its disk, as far as is known. */
    private Collection<String> give(NodeConfig node) {
        try {
            Revocations copy = Revocations.beside(node.credentials());
            if (cluster.isPresent() && isStopped(cluster.get(), node.name())) {
                // It is the very file that the node will read.
                return copy.namesOnDisk();
            }
            Dialer dialer = Dialer.with(TlsContexts.forPeer(node.credentials(), copy));
            String host =
                    cluster.isPresent() ? EmulatorRoutes.LOOPBACK : node.self().host();
            try (Dialer.CloseableChannel channel = dialer.dial(host, node.self().port())) {
                return CatalogPeerGrpc.newBlockingStub(channel)
                        .withDeadlineAfter(CALL_TIMEOUT)
                        .describe(DescribePeerRequest.newBuilder()
                                .setAddressee(node.name())
                                .addAllRevoked(copy.names())
                                .addAllRevocations(copy.beyond(List.of()))
                                .build())
                        .getRevokedOnDiskList();
            }
        } catch (IOException | StatusRuntimeException _) {
            return List.of();
        }
    }

    private static boolean isStopped(LocalCluster cluster, String name) {
        return cluster.nodes().stream().filter(node -> node.name().equals(name)).noneMatch(cluster::isRunning);
    }

    private List<NodeConfig> configs() throws IOException {
        return new OperatorFolder(folder).configs();
    }

    private static List<String> namesOf(List<NodeStatus> nodes) {
        return nodes.stream().map(NodeStatus::getName).toList();
    }
}
