package org.trixel.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.trixel.catalog.peer.Configured;
import org.trixel.catalog.placement.CopyRule;
import org.trixel.cluster.link.Routes;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.time.RetentionPolicy;
import org.trixel.node.NodeConfig;
import org.trixel.protocol.security.Authority;
import org.trixel.protocol.security.Credentials;
import org.trixel.protocol.security.Token;

/** Writes everything that a new cluster's nodes need. The authority's key is never saved. */
final class Setup {
    private Setup() {}

    static void write(ClusterFolder folder, ClusterSpec spec) throws IOException {
        Federation federation = spec.newFederation();
        Files.createDirectories(folder.settingsFile().getParent());
        Files.createDirectories(folder.logs());
        Files.createDirectories(folder.secrets());
        Files.setPosixFilePermissions(folder.secrets(), PosixFilePermissions.fromString("rwx------"));

        var authority = new Authority();
        Token token = authority.newToken();
        Files.writeString(folder.tokenFile(), token.text());
        Files.setPosixFilePermissions(folder.tokenFile(), PosixFilePermissions.fromString("rw-------"));

        // Asking for a small cluster is how its nodes are told that they may start.
        boolean allowSmall = !CopyRule.of(federation).isFullSize();
        double linkMbit = spec.wan().megabitsPerSecond();
        double repairMbit = linkMbit > 0 ? linkMbit / 2 : NodeConfig.DEFAULT_REPAIR_MBIT;
        List<LocalNode> nodes = new ArrayList<>();
        for (Member member : federation.members()) {
            String name = member.name();
            Path data = Files.createDirectories(folder.data(name));
            Credentials credentials =
                    authority.issue(name, List.of(member.host(), Routes.LOOPBACK, "localhost"), folder.secrets());
            new NodeConfig(
                            name,
                            data,
                            Routes.LOOPBACK,
                            Configured.of(federation),
                            credentials,
                            token.sha256(),
                            spec.limits(),
                            repairMbit,
                            Duration.ofMillis(spec.sweepAfterMillis()),
                            RetentionPolicy.DEFAULT,
                            allowSmall)
                    .write(folder.config(name));
            String url = "https://" + Routes.LOOPBACK + ":" + member.port();
            nodes.add(new LocalNode(name, member.site(), 0, url, data.toString()));
        }
        if (spec.wan().needsEmulator()) {
            for (String site : federation.sites()) {
                Files.writeString(folder.hosts(site), Routes.hostsFile(federation.sites(), site, machineName()));
            }
        }
        ClusterFolder.replace(folder.settingsFile(), new ClusterFolder.Settings(spec, federation));
        ClusterFolder.replace(folder.rosterFile(), new Roster(nodes, 0));
    }

    private static String machineName() {
        try {
            return InetAddress.getLocalHost().getHostName();
        } catch (UnknownHostException nameless) {
            return "";
        }
    }
}
