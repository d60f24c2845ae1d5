package org.trixel.cluster;

import com.google.common.base.Strings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.trixel.catalog.placement.CopyRule;
import org.trixel.catalog.raft.SeedMembers;
import org.trixel.cluster.link.EmulatorRoutes;
import org.trixel.cluster.process.PortAllocator;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.federation.MemberSettings;
import org.trixel.model.file.DurableFiles;
import org.trixel.model.time.RetentionPolicy;
import org.trixel.node.HttpSettings;
import org.trixel.node.NodeConfig;
import org.trixel.protocol.security.AccessToken;
import org.trixel.protocol.security.CertificateAuthority;
import org.trixel.protocol.security.NodeCredentials;
import org.trixel.protocol.security.PrivateFolders;
import org.trixel.protocol.security.Revocations;
import org.trixel.protocol.security.TokenHashes;

/**
 * Writes the files of a new local cluster, or of a node that is added to one: a certificate authority, tokens, and each
 * node's certificate and configuration. It starts no process. {@link Deployment} does the same for real machines.
 */
final class ClusterSetup {
    /** By these a node is reached too, whatever its own host. */
    static final List<String> LOCAL_HOSTS = List.of(EmulatorRoutes.LOOPBACK, "localhost");

    private ClusterSetup() {}

    static void write(ClusterFolder folder, ClusterSpec spec) throws IOException {
        Federation federation = spec.newFederation();
        PrivateFolders.create(folder.configFolder());
        PrivateFolders.create(folder.logs());
        PrivateFolders.create(folder.secrets());

        var authority = CertificateAuthority.forOneMachine();
        authority.saveTo(folder.secrets());
        TokenHashes tokens = TokenHashes.of(
                writeNewToken(authority, folder.tokenFile()), writeNewToken(authority, folder.operatorTokenFile()));

        // Asking for a small cluster is how its nodes are told that they may start.
        boolean allowSmall = !CopyRule.of(federation).isFullSize();
        double linkMbit = spec.wan().megabitsPerSecond();
        double repairMbit = linkMbit > 0 ? linkMbit / 2 : NodeConfig.DEFAULT_REPAIR_MBIT;
        List<LocalNode> nodes = new ArrayList<>();
        Iterator<Integer> httpPorts =
                PortAllocator.take(federation.members().size()).iterator();
        for (Member member : federation.members()) {
            int httpPort = httpPorts.next();
            String name = member.name();
            Path data = DurableFiles.createFolder(folder.dataFolder(name));
            NodeCredentials credentials = issue(folder, authority, member);
            new NodeConfig(
                            name,
                            data,
                            folder.diskFolders(name, spec.disks()),
                            EmulatorRoutes.LOOPBACK,
                            SeedMembers.of(federation),
                            credentials,
                            tokens,
                            spec.limits(),
                            repairMbit,
                            Duration.ofMillis(spec.sweepAfterMillis()),
                            RetentionPolicy.DEFAULT,
                            allowSmall,
                            HttpSettings.onPort(httpPort))
                    .write(folder.configFile(name));
            nodes.add(
                    listing(folder, spec, member, federation.settingsOf(member)).withHttpPort(httpPort));
        }
        // The nodes may be started by other means than ClusterProcesses, as in the training run.
        folder.bootstrapPermit(federation).grant();
        publish(folder, new ClusterFolder.Settings(spec, federation), new ClusterState(nodes, 0));
    }

    private static AccessToken writeNewToken(CertificateAuthority authority, Path file) throws IOException {
        AccessToken token = authority.newToken();
        PrivateFolders.write(file, token.text());
        return token;
    }

    /** Adds a node, which joins when it is started, and returns its name. The folder must be locked. */
    static String add(ClusterFolder folder, String site, MemberSettings asked) throws IOException {
        ClusterFolder.Settings settings = folder.settings();
        ClusterState clusterState = folder.state();
        List<LocalNode> neighbours = clusterState.nodes().stream()
                .filter(node -> node.site().equals(site))
                .toList();
        MemberSettings memberSettings =
                asked.rack().isEmpty() ? asked.withRack(settings.spec().emptiestRack(neighbours)) : asked;
        Member newcomer = settings.spec()
                .newMember(
                        NewNodeSetup.nextNameAt(site, settings.federation().members(), List.of()),
                        site,
                        clusterState.nodes().size());
        List<Path> configs = clusterState.nodes().stream()
                .map(node -> folder.configFile(node.name()))
                .toList();
        int httpPort = PortAllocator.take(1).getFirst();
        NodeConfig model = NewNodeSetup.readConfig(configs.getFirst());
        NodeConfig config = model.forNewcomer(
                newcomer,
                memberSettings,
                folder.dataFolder(newcomer.name()),
                folder.diskFolders(newcomer.name(), settings.spec().disks()),
                model.listen(),
                issue(folder, CertificateAuthority.loadFrom(folder.secrets()), newcomer),
                HttpSettings.onPort(httpPort));
        config.write(folder.configFile(newcomer.name()));
        Revocations.beside(NodeConfig.read(folder.configFile(newcomer.name())).credentials())
                .addAll(Revocations.beside(NodeConfig.read(configs.getFirst()).credentials())
                        .beyond(List.of()));
        NewNodeSetup.addToSeedMembers(configs, config.members().joined());
        publish(
                folder,
                new ClusterFolder.Settings(
                        settings.spec(), settings.federation().with(newcomer, MemberSettings.DEFAULT)),
                clusterState.plus(listing(folder, settings.spec(), newcomer, memberSettings)
                        .withHttpPort(httpPort)));
        return newcomer.name();
    }

    private static NodeCredentials issue(ClusterFolder folder, CertificateAuthority authority, Member member)
            throws IOException {
        return authority.issue(
                member.name(),
                Stream.concat(Stream.of(member.host()), LOCAL_HOSTS.stream()).toList(),
                folder.secrets());
    }

    private static LocalNode listing(ClusterFolder folder, ClusterSpec spec, Member member, MemberSettings settings) {
        return new LocalNode(
                member.name(),
                member.site(),
                Strings.emptyToNull(settings.rack()),
                0,
                "https://" + EmulatorRoutes.LOOPBACK + ":" + member.port(),
                null,
                folder.dataFolder(member.name()).toString(),
                folder.diskFolders(member.name(), spec.disks()).stream()
                        .map(Path::toString)
                        .toList());
    }

    private static void publish(ClusterFolder folder, ClusterFolder.Settings settings, ClusterState clusterState)
            throws IOException {
        List<String> sites = settings.federation().sites();
        if (settings.spec().wan().needsEmulator()) {
            for (String site : sites) {
                ClusterFolder.replaceText(folder.hostsFile(site), EmulatorRoutes.hostsFile(sites, site, machineName()));
            }
        }
        ClusterFolder.replace(folder.settingsFile(), settings);
        ClusterFolder.replace(folder.stateFile(), clusterState);
    }

    private static String machineName() {
        try {
            return InetAddress.getLocalHost().getHostName();
        } catch (UnknownHostException nameless) {
            return "";
        }
    }
}
