package org.trixel.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.trixel.client.TrixelClient;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.user.UserNames;
import org.trixel.node.NodeConfig;
import org.trixel.protocol.rpc.ClientDialer;
import org.trixel.protocol.security.AccessToken;
import org.trixel.protocol.security.CertificateAuthority;

/** The folder that has a federation's authority and its nodes' configurations: from {@code trixel configure}, or a local cluster's. */
public record OperatorFolder(Path path) {
    /**
     * Gives nodes new certificates for the keys that they have, and returns those files by the nodes' names.
     *
     * @param names each is a node's, or a site's for all its nodes; none for every node
     */
    public Map<String, Path> renewCertificates(List<String> names) {
        CertificateAuthority authority = authority();
        List<String> otherHosts = LocalCluster.find(path).isPresent() ? ClusterSetup.LOCAL_HOSTS : List.of();
        try {
            List<NodeConfig> configs = configs();
            for (String name : names) {
                if (configs.stream().noneMatch(config -> isNamed(config.self(), List.of(name)))) {
                    throw new TrixelException(ErrorCode.BAD_ARGUMENT, "%s has no node or site '%s'.", path, name);
                }
            }
            Map<String, Path> renewed = new TreeMap<>();
            for (NodeConfig config : configs) {
                if (names.isEmpty() || isNamed(config.self(), names)) {
                    authority.renew(
                            config.name(),
                            Stream.concat(Stream.of(config.self().host()), otherHosts.stream())
                                    .toList(),
                            config.credentials());
                    renewed.put(config.name(), config.credentials().certificate());
                }
            }
            return renewed;
        } catch (IOException e) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "Cannot renew the certificates in %s: %s", path, e)
                    .causedBy(e);
        }
    }

    /** A client that may recover the catalog, and do nothing else. It shows the authority's key, and no token. */
    public TrixelClient recoveryClient(List<String> urls, Duration timeout) {
        try {
            return new TrixelClient(urls, new ClientDialer(authority().credentialsAs(UserNames.AUTHORITY)), timeout);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A token for a user who is yet to be added. */
    public AccessToken drawToken() {
        return authority().newToken().drawForUser();
    }

    private static boolean isNamed(Member node, List<String> names) {
        return names.contains(node.name()) || names.contains(node.site());
    }

    CertificateAuthority authority() {
        try {
            return CertificateAuthority.loadFrom(
                    LocalCluster.find(path).isPresent() ? new ClusterFolder(path).secrets() : path);
        } catch (IOException e) {
            throw new TrixelException(
                            ErrorCode.BAD_ARGUMENT,
                            "%s is not the folder that 'trixel configure' wrote (%s). Name that one with --folder.",
                            path,
                            e)
                    .causedBy(e);
        }
    }

    List<NodeConfig> configs() throws IOException {
        Optional<LocalCluster> cluster = LocalCluster.find(path);
        List<Path> files = cluster.isPresent()
                ? cluster.get().nodes().stream().map(cluster.get()::configOf).toList()
                : Deployment.configsIn(path);
        return files.stream().map(NodeConfig::read).toList();
    }
}
