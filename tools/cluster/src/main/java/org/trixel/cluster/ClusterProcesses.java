package org.trixel.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trixel.cluster.process.Await;
import org.trixel.cluster.process.PortAllocator;
import org.trixel.model.federation.Member;
import org.trixel.model.file.DurableFiles;
import org.trixel.node.Node;
import org.trixel.node.NodeConfig;
import org.trixel.node.process.CrashReportProcess;
import org.trixel.protocol.rpc.TaskGroup;

/**
 * Starts and stops the JVMs of a {@link LocalCluster}: one for each node, and the link emulator if links are slow. It
 * chooses JVM options that let many nodes share one machine, and records each process id in {@code cluster.json}. Every
 * start and stop holds the folder's lock.
 */
final class ClusterProcesses {
    private static final int MIN_PROCESSORS = 4;
    private static final Duration PORT_TIMEOUT = Duration.ofSeconds(10);

    private final ClusterFolder folder;

    ClusterProcesses(ClusterFolder folder) {
        this.folder = folder;
    }

    boolean isRunning(LocalNode node) {
        return folder.daemon(node.name()).find(node.pid()).isPresent();
    }

    /** Starts those of the nodes that are stopped, and returns their processes by name. */
    Map<String, Process> start(List<String> names) {
        return folder.locked(() -> {
            EarlierClusterFolder.addOperatorToken(folder);
            ClusterFolder.Settings settings = folder.settings();
            ClusterState clusterState = folder.state();
            if (settings.spec().wan().needsEmulator()
                    && folder.emulator().find(clusterState.emulatorPid()).isEmpty()) {
                clusterState = new ClusterState(clusterState.nodes(), EmulatorProcess.start(folder));
                ClusterFolder.replace(folder.stateFile(), clusterState);
            }
            if (clusterState.nodes().stream().allMatch(this::hasNoCatalog)) {
                // No node can know this, but here every disk is in sight: there is no federation to be split from.
                folder.bootstrapPermit(settings.federation()).grant();
            }
            Map<String, Process> started = new HashMap<>();
            for (String name : names) {
                if (!isRunning(clusterState.node(name))) {
                    Process process = start(settings.federation().member(name), settings.spec());
                    started.put(name, process);
                    clusterState =
                            clusterState.with(withHttp(clusterState.node(name)).withPid(process.pid()));
                    ClusterFolder.replace(folder.stateFile(), clusterState);
                }
            }
            return started;
        });
    }

    /** A node that an earlier release set up has no HTTP port of its own, until its configuration is given one. */
    private LocalNode withHttp(LocalNode node) {
        return node.http() != null
                ? node
                : NodeConfig.read(folder.configFile(node.name()))
                        .http()
                        .port()
                        .map(node::withHttpPort)
                        .orElse(node);
    }

    private boolean hasNoCatalog(LocalNode node) {
        return Files.notExists(folder.dataFolder(node.name()).resolve(Node.CATALOG_FOLDER));
    }

    private Process start(Member member, ClusterSpec spec) throws IOException {
        // A node that was killed a moment ago may hold its ports yet. If they stay taken, the new one will say so.
        Await.until(PORT_TIMEOUT, () -> PortAllocator.isFree(member.port()) && PortAllocator.isFree(member.raftPort()));
        DurableFiles.createFolder(folder.dataFolder(member.name()));
        List<String> networkOptions = spec.wan().needsEmulator()
                ? List.of("-Djdk.net.hosts.file=" + folder.hostsFile(member.site()))
                : List.of();
        List<String> options = new ArrayList<>(jvmOptions(spec));
        options.addAll(compilerOptions());
        options.addAll(sharingOptions());
        options.addAll(networkOptions);
        options.add(CrashReportProcess.hookOption(folder.configFile(member.name()), networkOptions));
        return folder.daemon(member.name())
                .start(
                        options,
                        NodeProcess.class,
                        folder.configFile(member.name()).toString());
    }

    /** The JIT options that the launcher gives to {@code trixel node}. Without the launcher there are none. */
    private static List<String> compilerOptions() {
        String home = System.getProperty("trixel.home");
        return home == null
                ? List.of()
                : List.of(
                        "@" + Path.of(home, "scripts", "node.options"),
                        "-XX:CompilerDirectivesFile=" + Path.of(home, "scripts", "node-directives.json"));
    }

    /**
     * JVMs that take turns on a core keep losing its caches. Mapped where it was recorded, the AOT cache is one copy
     * for them all. That gives up its random address, which a node that listens beyond loopback keeps.
     */
    private static List<String> sharingOptions() {
        List<String> options =
                new ArrayList<>(List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:ArchiveRelocationMode=0"));
        if (System.getProperty("os.name").equals("Linux")) {
            options.add("-XX:+UseTransparentHugePages");
        }
        return options;
    }

    /** Left alone, every JVM would size its heap and its thread pools as if the machine were its own. */
    private static List<String> jvmOptions(ClusterSpec spec) {
        int cores = Runtime.getRuntime().availableProcessors();
        // A job may run at one site alone, so each site's nodes together can fill the machine.
        int share = Math.max(Math.min(cores, MIN_PROCESSORS), Math.ceilDiv(cores, spec.nodesPerSite()));
        int processors = spec.processors() > 0 ? spec.processors() : share;
        return List.of("-Xmx" + spec.heap(), "-Xms64m", "-XX:+UseParallelGC", "-XX:ActiveProcessorCount=" + processors);
    }

    /** Returns how many of the nodes were running. The emulator ends with the last node. */
    int stop(Collection<String> names) {
        return folder.locked(() -> {
            ClusterState clusterState = folder.state();
            List<LocalNode> running = names.stream()
                    .map(clusterState::node)
                    .filter(this::isRunning)
                    .toList();
            TaskGroup.forEach(running, node -> folder.daemon(node.name()).stop(node.pid()));
            if (clusterState.nodes().stream().noneMatch(this::isRunning)) {
                folder.emulator().stop(clusterState.emulatorPid());
            }
            return running.size();
        });
    }
}
