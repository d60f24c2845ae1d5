package org.trixel.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import org.trixel.catalog.placement.InitialVoters;
import org.trixel.catalog.raft.SeedMembers;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.federation.MemberSettings;
import org.trixel.model.file.DurableFiles;
import org.trixel.model.time.RetentionPolicy;
import org.trixel.node.HttpSettings;
import org.trixel.node.Node;
import org.trixel.node.NodeConfig;
import org.trixel.node.maintenance.gc.SweepService;
import org.trixel.node.query.coordinator.JobLimits;
import org.trixel.protocol.security.AccessToken;
import org.trixel.protocol.security.CertificateAuthority;
import org.trixel.protocol.security.ClientTokens;
import org.trixel.protocol.security.NodeCredentials;
import org.trixel.protocol.security.PrivateFolders;
import org.trixel.protocol.security.Revocations;
import org.trixel.protocol.security.TokenHashes;

/**
 * Writes the files that a federation on real machines needs, for {@code trixel configure}: a folder with each node's
 * configuration and certificate, to be copied to its machine, and a file of environment variables for each site's
 * clients. The certificate authority's key stays in the top folder, for nodes that {@link #join} later.
 *
 * @param data where each node is to keep its data, on its own machine
 */
public record Deployment(Federation federation, Path data, RetentionPolicy retention, boolean allowSmall) {
    /** Apart from the sites' files, which every user gets. No site has a dot in its name. */
    public static final String OPERATOR_ENVIRONMENT = "operator.token.env";

    private static final String CONFIG = "node.yaml";
    private static final String LOCK = ".lock";

    /** The folder must be new: nodes would not accept the certificates of a second authority. */
    public void writeTo(Path folder) {
        NodeConfig.checkSize(federation, allowSmall);
        if (Files.exists(folder)) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "%s exists. Choose a new folder, so that no federation's keys are lost.",
                    folder);
        }
        try {
            DurableFiles.createFolder(requireNonNull(folder.toAbsolutePath().getParent()));
            Files.createDirectory(
                    folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            DurableFiles.syncParent(folder);
            CertificateAuthority authority = new CertificateAuthority();
            authority.saveTo(folder);
            AccessToken token = authority.newToken();
            AccessToken operatorToken = authority.newToken();
            for (Member member : federation.members()) {
                writeNode(member, authority, TokenHashes.of(token, operatorToken), folder.resolve(member.name()));
            }
            Member first = InitialVoters.bootstrapNode(federation);
            Node.permitOf(folder.resolve(first.name()).resolve(CONFIG)).grantWithFolder(first.host());
            writeEnvironments(folder, federation.members(), Set.of(), token);
            writeOperatorEnvironment(folder, operatorToken);
        } catch (IOException e) {
            throw new TrixelException(ErrorCode.IO_FAILURE, "Cannot write to %s: %s", folder, e).causedBy(e);
        }
    }

    /** Lets the first node found a new catalog, once, if this user runs it on this machine. Returns its name. */
    public static String allowFounding(Path configFile) {
        NodeConfig config = NodeConfig.read(configFile);
        Member first = InitialVoters.bootstrapNode(config.members().initialMembers());
        if (!config.members().joined().isEmpty()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "Nodes have joined this federation, so it has been founded. Start them. If its catalog is lost, run"
                            + " 'trixel recover'.");
        }
        if (!config.self().equals(first)) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "Only the first node founds the catalog. Run this on the machine of %s.",
                    first);
        }
        try {
            Node.permitOf(configFile).grant();
            return first.name();
        } catch (IOException e) {
            throw new TrixelException(ErrorCode.IO_FAILURE, "Cannot let %s found the catalog: %s", first, e)
                    .causedBy(e);
        }
    }

    /**
     * Adds a node's folder to those that were written before, with the settings of its site's newest node. The node
     * joins by itself when it is started.
     */
    public static Member join(Path folder, String site, String host, OptionalInt port, MemberSettings memberSettings) {
        // Joins take turns, or they would choose the same name.
        try (var turn = FileChannel.open(folder.resolve(LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = turn.lock()) {
            CertificateAuthority authority = CertificateAuthority.loadFrom(folder);
            List<Path> configs = configsIn(folder);
            NodeConfig model = configs.stream()
                    .map(NewNodeSetup::readConfig)
                    .max(Comparator.comparingInt((NodeConfig config) ->
                                    config.members().joined().size())
                            .thenComparing(config -> config.self().site().equals(site))
                            .thenComparingInt(config -> config.members().all().indexOf(config.self())))
                    .orElseThrow();
            AccessToken token = readToken(folder.resolve(model.self().site() + ".env"));
            HostAndPort address =
                    HostsFile.address(host, port.orElse(model.self().port()));
            // A folder that was restored lacks the later names, whose keys may still be good.
            List<String> spent =
                    JoinedNames.of(NodeConfig.read(configs.getFirst()).credentials());
            String name = NewNodeSetup.nextNameAt(site, model.members().all(), spent);
            Member newcomer = new Member(name, site, address.getHost(), address.getPort(), address.getPort() + 1);
            Path own = folder.resolve(newcomer.name());
            NodeConfig config = model.forNewcomer(
                    newcomer,
                    memberSettings,
                    model.dir(),
                    model.disks(),
                    listenAddress(model, newcomer),
                    issue(newcomer, authority, own),
                    HttpSettings.DEFAULT);
            config.write(own.resolve(CONFIG));
            NewNodeSetup.addToSeedMembers(configs, config.members().joined());
            Revocations removed =
                    Revocations.beside(NodeConfig.read(configs.getFirst()).credentials());
            Revocations.beside(NodeConfig.read(own.resolve(CONFIG)).credentials())
                    .addAll(removed.beyond(List.of()));
            writeEnvironments(folder, config.members().all(), removed.names(), token);
            return newcomer;
        } catch (IOException e) {
            throw new TrixelException(
                            ErrorCode.BAD_ARGUMENT,
                            "Cannot add a node to %s, which must be the folder that 'trixel configure' wrote: %s",
                            folder,
                            e)
                    .causedBy(e);
        }
    }

    /** If the model binds one address of its own machine, the newcomer binds its own. */
    private static String listenAddress(NodeConfig model, Member newcomer) {
        boolean bindsAll = InetAddresses.isInetAddress(model.listen())
                && InetAddresses.forString(model.listen()).isAnyLocalAddress();
        return bindsAll || newcomer.host().equals(model.self().host()) ? model.listen() : newcomer.host();
    }

    /** A call to each node that has a folder here, which lists all that any of those knows. */
    static List<ResumeCall> resumeCalls(Path folder) {
        try {
            List<NodeConfig> configs =
                    configsIn(folder).stream().map(NodeConfig::read).toList();
            List<Member> members = configs.stream()
                    .flatMap(config -> config.members().all().stream())
                    .distinct()
                    .toList();
            return configs.stream()
                    .map(config -> new ResumeCall(config, config.self().host(), members))
                    .toList();
        } catch (IOException e) {
            throw new TrixelException(
                            ErrorCode.BAD_ARGUMENT,
                            "%s must be the folder that 'trixel configure' wrote: %s",
                            folder,
                            e)
                    .causedBy(e);
        }
    }

    /** Gives every node's folder these revocations, and takes the revoked nodes out of the clients' files. Their keys go. */
    static void revoke(Path folder, List<String> revocations) throws IOException {
        try (var turn = FileChannel.open(folder.resolve(LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = turn.lock()) {
            Map<Path, NodeConfig> configs = Maps.toMap(configsIn(folder), NodeConfig::read);
            Set<String> removed = new HashSet<>();
            Set<Member> members = new LinkedHashSet<>();
            for (NodeConfig config : configs.values()) {
                Revocations list = Revocations.beside(config.credentials());
                list.addAll(revocations);
                removed.addAll(list.names());
                members.addAll(config.members().all());
            }
            AccessToken token =
                    readToken(folder.resolve(members.iterator().next().site() + ".env"));
            writeEnvironments(folder, List.copyOf(members), removed, token);
            for (Map.Entry<Path, NodeConfig> config : configs.entrySet()) {
                if (removed.contains(config.getValue().name())) {
                    Files.deleteIfExists(config.getValue().credentials().key());
                    Files.delete(config.getKey());
                }
            }
        }
    }

    static List<Path> configsIn(Path folder) throws IOException {
        List<Path> configs = MoreFiles.listFiles(folder).stream()
                .map(node -> node.resolve(CONFIG))
                .filter(Files::exists)
                .toList();
        if (configs.isEmpty()) {
            throw new IOException("it has no node's folder");
        }
        return configs;
    }

    private static NodeCredentials issue(Member member, CertificateAuthority authority, Path folder)
            throws IOException {
        NodeCredentials issued = authority.issue(member.name(), List.of(member.host()), folder);
        return new NodeCredentials(
                issued.authority().getFileName(),
                issued.certificate().getFileName(),
                issued.key().getFileName());
    }

    private static AccessToken readToken(Path environment) throws IOException {
        return AccessToken.parse(Files.readString(environment).replaceFirst("(?s).*TRIXEL_TOKEN=(\\S*).*", "$1"));
    }

    private static void writeOperatorEnvironment(Path folder, AccessToken token) throws IOException {
        String quoted = folder.toRealPath().toString().replace("'", "'\\''");
        PrivateFolders.write(
                folder.resolve(OPERATOR_ENVIRONMENT),
                "export %s='%s'\nexport %s=%s\n"
                        .formatted(Removal.FOLDER_VARIABLE, quoted, ClientTokens.OPERATOR_VARIABLE, token.text()));
    }

    private static void writeEnvironments(Path folder, List<Member> members, Set<String> removed, AccessToken token)
            throws IOException {
        List<Member> remaining = members.stream()
                .filter(member -> !removed.contains(member.name()))
                .toList();
        for (String site : members.stream().map(Member::site).distinct().toList()) {
            PrivateFolders.write(folder.resolve(site + ".env"), environment(remaining, site, token));
        }
    }

    private void writeNode(Member member, CertificateAuthority authority, TokenHashes tokens, Path folder)
            throws IOException {
        new NodeConfig(
                        member.name(),
                        data,
                        List.of(),
                        "0.0.0.0",
                        SeedMembers.of(federation),
                        issue(member, authority, folder),
                        tokens,
                        JobLimits.DEFAULT,
                        NodeConfig.DEFAULT_REPAIR_MBIT,
                        SweepService.DEFAULT_SWEEP_AFTER,
                        retention,
                        allowSmall,
                        HttpSettings.DEFAULT)
                .write(folder.resolve(CONFIG));
    }

    /** Lists a site's own nodes first. The others are for when it is lost. */
    private static String environment(List<Member> members, String site, AccessToken token) {
        String urls = members.stream()
                .sorted(Comparator.comparing(member -> !member.site().equals(site)))
                .map(member -> "https://" + HostAndPort.fromParts(member.host(), member.port()))
                .collect(Collectors.joining(","));
        return "export TRIXEL_URL='%s'\nexport TRIXEL_TOKEN=%s\n".formatted(urls, token.text());
    }
}
