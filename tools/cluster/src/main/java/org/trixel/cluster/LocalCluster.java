package org.trixel.cluster;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.trixel.catalog.placement.InitialVoters;
import org.trixel.catalog.state.tables.StateFormat;
import org.trixel.catalog.v1.ResumeReply;
import org.trixel.client.TrixelClient;
import org.trixel.cluster.link.EmulatorRoutes;
import org.trixel.cluster.link.LinkCut;
import org.trixel.cluster.link.LinkTraffic;
import org.trixel.cluster.process.Await;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.MemberSettings;
import org.trixel.node.NodeConfig;
import org.trixel.protocol.rpc.ClientDialer;
import org.trixel.protocol.security.ClientTokens;
import org.trixel.protocol.security.NodeCredentials;
import org.trixel.protocol.security.TlsContexts;

/**
 * A federation on this machine, for {@code trixel cluster}, the demo, the benchmarks and the tests. Each node is a
 * process with its own data folder and ports. All the cluster's state is in its folder, so any number of threads and
 * processes may control it at once. The nodes outlive this JVM, and run until {@link #down}.
 *
 * {@snippet :
 * LocalCluster cluster = LocalCluster.up(dir, ClusterSpec.DEFAULT);
 * try (TrixelClient client = cluster.client(cluster.nodesAt("fjordvik"), Duration.ofMinutes(1))) {
 *     client.status();
 * } finally {
 *     cluster.down();
 * }
 * }
 */
public final class LocalCluster {
    private static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration FIRST_MOVES_TIMEOUT = Duration.ofMinutes(5);

    private final ClusterFolder folder;
    private final ClusterProcesses processes;

    private LocalCluster(ClusterFolder folder) {
        this.folder = folder;
        this.processes = new ClusterProcesses(folder);
    }

    /** {@link #prepare}, then {@link #start}. */
    public static LocalCluster up(Path dir, ClusterSpec spec) {
        LocalCluster cluster = prepare(dir, spec);
        cluster.start(_ -> {});
        return cluster;
    }

    /** Sets a cluster up without starting it. One that is already there must match, but for its heap. */
    public static LocalCluster prepare(Path dir, ClusterSpec spec) {
        ClusterFolder folder = ClusterFolder.create(dir);
        return folder.locked(() -> {
            if (!folder.holdsCluster()) {
                ClusterSetup.write(folder, spec);
            }
            ClusterFolder.Settings saved = folder.settings();
            if (!saved.spec().withHeap(spec.heap()).equals(spec)) {
                throw new TrixelException(
                        ErrorCode.BAD_ARGUMENT,
                        "%s holds a cluster with other settings (see %s). Leave the options out to start it as it"
                                + " was, or choose another --dir.",
                        dir,
                        folder.settingsFile());
            }
            if (!saved.spec().equals(spec)) {
                ClusterFolder.replace(folder.settingsFile(), new ClusterFolder.Settings(spec, saved.federation()));
            }
            return new LocalCluster(folder);
        });
    }

    public static Optional<LocalCluster> find(Path dir) {
        return new ClusterFolder(dir).holdsCluster()
                ? Optional.of(new LocalCluster(ClusterFolder.create(dir)))
                : Optional.empty();
    }

    public static LocalCluster open(Path dir) {
        return find(dir)
                .orElseThrow(() -> new TrixelException(
                        ErrorCode.BAD_ARGUMENT,
                        "There is no cluster in %s. Start one with: ./trixel cluster up --dir %s",
                        dir,
                        dir));
    }

    /**
     * Starts the nodes that are stopped, and returns when all serve. If that fails, those are stopped again,
     * unless they wait for the recovery of their catalog.
     *
     * @param readyCount is told how many nodes serve so far, from any thread
     */
    public void start(LongConsumer readyCount) {
        Map<String, Process> started = processes.start(names());
        StartupMonitor monitor = new StartupMonitor(this, folder, started);
        Optional<String> obstacle;
        try {
            obstacle = awaitMembers(monitor, started.size() < names().size(), readyCount);
            if (obstacle.isEmpty()) {
                return;
            }
        } catch (RuntimeException e) {
            // Cancellation must not cancel the cleaning up.
            Thread.interrupted();
            processes.stop(names().stream().filter(started::containsKey).toList());
            throw e;
        }
        throw new TrixelException(ErrorCode.CATALOG_UNAVAILABLE, "%s", obstacle.get());
    }

    /** Returns what keeps the nodes from serving, if anything. Those that turn out to have left are forgotten. */
    private Optional<String> awaitMembers(StartupMonitor monitor, boolean someWereRunning, LongConsumer readyCount) {
        while (true) {
            try {
                Optional<String> obstacle = obstacleToServing(monitor, someWereRunning);
                if (obstacle.isEmpty()) {
                    monitor.awaitAllReady(nodes(), readyCount);
                }
                return obstacle;
            } catch (TrixelException e) {
                List<String> former = names().stream().filter(monitor::hasLeft).toList();
                if (former.isEmpty() || former.equals(names())) {
                    throw e;
                }
                forget(former);
            }
        }
    }

    /** A new federation of over three sites begins by moving slots, and some jobs need that to have ended. */
    public void awaitFirstMoves() {
        if (federation().sites().size() > InitialVoters.SITES) {
            try (TrixelClient client = observer(nodes(), FIRST_MOVES_TIMEOUT)) {
                Await.until(FIRST_MOVES_TIMEOUT, () -> client.status().getCopiesToMake() == 0);
            }
        }
    }

    private Optional<String> obstacleToServing(StartupMonitor monitor, boolean someWereRunning) {
        List<ResumeReply> replies = monitor.resumeAll(nodes());
        // A node says whether it held pieces when it started, which may be long ago.
        boolean hasServed = someWereRunning && replies.stream().anyMatch(ResumeReply::getReady);
        if (!hasServed && replies.stream().noneMatch(ResumeReply::getHoldsPieces)) {
            return Optional.empty();
        }
        if (replies.stream().noneMatch(ResumeReply::getHasCatalog)) {
            return Optional.of(
                    "The nodes hold pieces, but none has their catalog. They run, and keep the pieces. Restore the catalog from a backup, or"
                            + " to begin anew, take the cluster down and empty the nodes' folders.");
        }

        return monitor.awaitLeader(nodes())
                ? Optional.empty()
                : Optional.of(
                        "The nodes run, but have elected no leader: see 'trixel status'. If most have lost their catalog, run"
                                + " 'trixel recover' with this cluster's --folder, and add --restored if they come from a backup.");
    }

    /** Starts a node unless it runs. Returns true when it serves, or false if it answers but the catalog is down. */
    public boolean startNode(String name) {
        Map<String, Process> started =
                processes.start(List.of(folder.state().node(name).name()));
        LocalNode node = folder.state().node(name);
        try {
            return new StartupMonitor(this, folder, started).awaitReadyIfPossible(node);
        } catch (TrixelException e) {
            // It seemed to be running, but had been signalled and was on its way out.
            if (started.isEmpty() && !isRunning(node)) {
                return startNode(name);
            }
            throw e;
        }
    }

    /**
     * Starts new nodes, and returns when they have joined and serve. They get their share of the data afterwards.
     *
     * @param sites one for each node: a site's name or number, or a new name
     * @param memberSettings if they name no rack and the cluster has racks, each node gets its site's emptiest
     */
    public List<LocalNode> addNodes(List<String> sites, MemberSettings memberSettings) {
        List<String> named = sites.stream()
                .map(site -> site.matches("\\d+") ? nodesAt(site).getFirst().site() : site)
                .toList();
        checkMayJoin(memberSettings);
        List<String> names = folder.locked(() -> {
            List<String> added = new ArrayList<>();
            for (String site : named) {
                added.add(ClusterSetup.add(folder, site, memberSettings));
            }
            return added;
        });
        Map<String, Process> started = processes.start(names);
        List<LocalNode> added = names.stream().map(folder.state()::node).toList();
        StartupMonitor monitor = new StartupMonitor(this, folder, started);
        monitor.resumeAll(added);
        monitor.awaitAllReady(added, _ -> {});
        return added;
    }

    /** Stops nodes that have left the federation, and drops them from {@code cluster.json}. Their folders stay. */
    public void forget(List<String> names) {
        processes.stop(names().stream().filter(names::contains).toList());
        folder.locked(() -> {
            ClusterFolder.replace(folder.stateFile(), folder.state().without(names));
            return names;
        });
    }

    private void checkMayJoin(MemberSettings memberSettings) {
        try (TrixelClient client = observer(nodes(), CATALOG_TIMEOUT)) {
            client.datasets();
            if (!memberSettings.rack().isEmpty()) {
                StateFormat.require(
                        Feature.RACKS.since(), client.upgrade().status().getFormat(), "A rack");
            }
        }
    }

    /** Ends every process, frozen ones too, and keeps the data. Returns how many nodes were running. */
    public int down() {
        return processes.stop(names());
    }

    /** Silently drops what one site sends to another, until {@link #heal}. Returns all the links that are cut. */
    public Set<LinkCut> cut(String fromSite, String toSite) {
        LinkCut cut = new LinkCut(
                nodesAt(fromSite).getFirst().site(), nodesAt(toSite).getFirst().site());
        if (cut.from().equals(cut.to())) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "A link joins two different sites, not %s with itself.", cut.to());
        }
        return folder.locked(() -> EmulatorProcess.changeCuts(folder, cuts -> Sets.union(cuts, Set.of(cut))));
    }

    public void heal() {
        folder.locked(() -> EmulatorProcess.changeCuts(folder, _ -> Set.of()));
    }

    /** Whether the link between two sites is cut, in either direction. */
    boolean isCut(String site, String other) {
        return Files.exists(folder.cutsFile())
                && !Collections.disjoint(
                        ClusterFolder.read(folder.cutsFile(), EmulatorProcess.Cuts.class)
                                .cuts(),
                        List.of(new LinkCut(site, other), new LinkCut(other, site)));
    }

    public ClusterSpec spec() {
        return folder.settings().spec();
    }

    /** The nodes of {@code cluster.json}, the founders with their first racks. Only the catalog knows the present settings. */
    public Federation federation() {
        List<String> names = names();
        Federation all = folder.settings().federation();
        return new Federation(
                all.members().stream()
                        .filter(member -> names.contains(member.name()))
                        .toList(),
                all.tilings().base(),
                all.settingsByName(),
                List.of());
    }

    /** The nodes as they are now: a node's pid changes when it is started again. */
    public List<LocalNode> nodes() {
        return folder.state().nodes();
    }

    /** The nodes of a site, which is given by its name, or by its number from 1. */
    public List<LocalNode> nodesAt(String site) {
        List<String> sites = federation().sites();
        String name = IntStream.range(0, sites.size())
                .filter(index -> site.equals(sites.get(index)) || site.equals(Integer.toString(index + 1)))
                .mapToObj(sites::get)
                .findFirst()
                .orElseThrow(() -> new TrixelException(
                        ErrorCode.BAD_ARGUMENT,
                        "The cluster has no site '%s'. Its sites are %s, or 1 to %d.",
                        site,
                        String.join(", ", sites),
                        sites.size()));
        return nodes().stream().filter(node -> node.site().equals(name)).toList();
    }

    /** Whether its process exists; it may be frozen. */
    public boolean isRunning(LocalNode node) {
        return processes.isRunning(node);
    }

    /** The node's configuration file, as for {@code trixel node --config}. */
    public Path configOf(LocalNode node) {
        return folder.configFile(node.name());
    }

    /** Whoever starts a node of a local cluster is its operator, and the cluster's settings list its members. */
    ResumeCall resumeCall(LocalNode node) {
        return new ResumeCall(
                NodeConfig.read(configOf(node)),
                EmulatorRoutes.LOOPBACK,
                folder.settings().federation().members());
    }

    public TrixelClient client(List<LocalNode> through, Duration timeout) {
        return new TrixelClient(urls(through), folder.tokens(), timeout);
    }

    /** With the cluster's own tokens or, once those are revoked, with the operator's that the environment has. */
    public TrixelClient operator(Duration timeout) {
        TrixelClient own = client(nodes(), timeout);
        try {
            own.status();
            return own;
        } catch (TrixelException e) {
            own.close();
            if (e.code() != ErrorCode.BAD_TOKEN) {
                throw e;
            }
        }
        String given =
                System.getenv().getOrDefault(ClientTokens.TOKEN_VARIABLE, "").strip();
        if (given.isEmpty() || given.equals(folder.tokens().token().text())) {
            throw new TrixelException(
                    ErrorCode.BAD_TOKEN,
                    "The cluster's own token has been revoked. Set TRIXEL_TOKEN to an operator's.");
        }
        return new TrixelClient(urls(nodes()), ClientTokens.fromEnvironment(System.getenv()), timeout);
    }

    /** Watches some nodes with the certificate of the first, since the cluster's own token may have been revoked. */
    public TrixelClient observer(List<LocalNode> through, Duration timeout) {
        try {
            NodeCredentials credentials =
                    NodeConfig.read(configOf(through.getFirst())).credentials();
            return new TrixelClient(urls(through), new ClientDialer(TlsContexts.forPeer(credentials)), timeout);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The variables with which a client in another process reaches the cluster. */
    public SortedMap<String, String> environment(List<LocalNode> through) {
        SortedMap<String, String> variables = new TreeMap<>(folder.tokens().environment());
        variables.put(Removal.FOLDER_VARIABLE, folder.root().toString());
        variables.put("TRIXEL_URL", String.join(",", urls(through)));
        return variables;
    }

    /** Says why the sites are cut apart, if the link emulator has ended though nodes run. */
    public Optional<String> emulatorFailure() {
        boolean hasEnded = spec().wan().needsEmulator()
                && folder.emulator().find(folder.state().emulatorPid()).isEmpty()
                && nodes().stream().anyMatch(this::isRunning);
        return hasEnded
                ? Optional.of(
                        "The link emulator has ended, which cuts all sites apart. 'cluster up' and 'cluster start-node'"
                                + " start it again. " + folder.emulator().logTail())
                : Optional.empty();
    }

    /** The bytes sent between sites, up to a tenth of a second ago. Empty unless links are emulated. */
    public List<LinkTraffic> traffic() {
        return Files.exists(folder.trafficFile())
                ? ClusterFolder.read(folder.trafficFile(), EmulatorProcess.Report.class)
                        .links()
                : List.of();
    }

    private List<String> names() {
        return nodes().stream().map(LocalNode::name).toList();
    }

    private static List<String> urls(List<LocalNode> nodes) {
        return nodes.stream().map(LocalNode::url).toList();
    }
}
