package org.trixel.simulation.machine;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.v1.Registration;
import org.trixel.compute.reuse.ReusePolicy;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.federation.MemberSettings;
import org.trixel.model.tile.PieceKey;
import org.trixel.node.Node;
import org.trixel.node.NodeServices;
import org.trixel.node.auth.Authenticator;
import org.trixel.node.crash.ActiveJobTable;
import org.trixel.node.crash.CrashGuard;
import org.trixel.node.query.coordinator.JobLimits;
import org.trixel.node.query.merge.ChunkResultCache;
import org.trixel.node.query.reuse.ReuseService;
import org.trixel.node.query.reuse.SummaryLog;
import org.trixel.node.rpc.GrpcNetwork;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.piece.cut.ScratchSpace;
import org.trixel.protocol.security.TokenHashes;
import org.trixel.simulation.world.Host;
import org.trixel.simulation.world.World;

/**
 * A simulated node's hardware, whose disk outlives its processes. Each boot starts the real {@link NodeServices} in a
 * new {@link Host}, wired as {@link Node} wires them.
 */
public final class Machine {
    private static final double REPAIR_BYTES_A_SECOND = 4e5;

    /** So few that the log often wraps. */
    private static final int SUMMARY_BYTES = 4000;

    /** Real files, which outlast every fault: a wiped or rolled-back node finds summaries of what it no longer has. */
    private Optional<Path> summaries = Optional.empty();

    /** All that the disk held at some moment. */
    public static final class Image {
        private final Map<PieceKey, byte[]> pieces;
        private final MemoryStore catalog;
        private final String incarnation;
        private final long starts;

        private Image(Map<PieceKey, byte[]> pieces, MemoryStore catalog, String incarnation, long starts) {
            this.pieces = pieces;
            this.catalog = catalog;
            this.incarnation = incarnation;
            this.starts = starts;
        }
    }

    private final Cluster cluster;
    private final World world;
    private final Member member;
    private final Disk disk;
    private MemoryStore catalog = new MemoryStore();
    private String incarnation;
    private long starts;
    /** Unlike the count of starts, it is not on the disk. */
    private long boots;

    private Host host;
    private Optional<Catalog> replica = Optional.empty();
    private int outages;
    private int lags;

    Machine(Cluster cluster, Member member) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.member = member;
        disk = new Disk(world, cluster::dropped);
        renewIncarnation();
        boot();
    }

    MemberSettings joinsWith() {
        return MemberSettings.DEFAULT.withRack(cluster.rackOf(member));
    }

    public Member member() {
        return member;
    }

    public Disk disk() {
        return disk;
    }

    /** Before its node starts. */
    public void keepSummaries() {
        Path folder = cluster.folder().resolve(member.name() + "-summaries");
        try {
            MoreFiles.deleteDirectoryContents(Files.createDirectories(folder), RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        summaries = Optional.of(folder);
    }

    /** Its latest process. */
    public Host host() {
        return host;
    }

    /** Starts work in its process, if it has one. */
    public void run(Consumer<Catalog> work) {
        replica.ifPresent(its -> host.start(() -> work.accept(its)));
    }

    /** Returns what starts it again, unless another outage lasts longer. */
    public Runnable stop(boolean losesPower) {
        if (outages++ == 0) {
            cluster.sockets().kill(host, losesPower);
            replica = Optional.empty();
            catalog = catalog.afterCrash(world.dice());
            if (losesPower) {
                disk.losePower();
            }
        }
        return () -> {
            if (--outages == 0) {
                boot();
            }
        };
    }

    /** Keeps its view of the catalog where it is, while all else goes on. Returns what undoes it. */
    public Runnable lag() {
        lags++;
        return () -> lags--;
    }

    public Image image() {
        return new Image(disk.image(), catalog.afterCrash(world.dice()), incarnation, starts);
    }

    /** While it is stopped. */
    public void restore(Image image) {
        disk.restore(image.pieces, boots);
        catalog = image.catalog.afterCrash(world.dice());
        incarnation = image.incarnation;
        starts = image.starts;
    }

    /** While it is stopped. */
    public void wipe() {
        restore(new Image(Map.of(), new MemoryStore(), "", 0));
        renewIncarnation();
    }

    /** Before its process has first run. */
    void startFrom(MemoryStore state) {
        catalog = state;
    }

    boolean isLagging() {
        return lags > 0;
    }

    /** Its nonce tells the checks which process it is from. */
    Registration registration() {
        return Registration.newBuilder()
                .setNode(member.name())
                .setDisk(incarnation)
                .setStarts(starts)
                .setNonce(boots)
                .build();
    }

    void renewIncarnation() {
        incarnation = Long.toHexString(world.dice().next());
    }

    /** Loses one of so many disks, and its process goes on. Returns what brings that disk back. */
    public Runnable loseOneDiskOf(int disks) {
        return disk.loseShare(world.dice().between(0, disks - 1), disks, boots);
    }

    void countStart() {
        starts++;
        boots++;
    }

    private void boot() {
        countStart();
        Host process = new Host(world, member.name(), member.site());
        host = process;
        process.start(() -> assemble(process));
    }

    private void assemble(Host process) {
        Federation federation = cluster.initialMembers();
        RpcRoutes routes = new RpcRoutes();
        try {
            GrpcNetwork network = new GrpcNetwork(
                    federation, member, cluster.sockets().dialerOf(process), routes, REPAIR_BYTES_A_SECOND);
            Catalog opened = new SimulatedCatalog(this, process, cluster.log(), catalog, federation);
            replica = Optional.of(opened);
            network.follow(opened.view());
            var _ = new NodeServices(
                    network,
                    JobLimits.DEFAULT,
                    world.knobs().sweepAfter(),
                    opened,
                    disk.openedBy(process),
                    new ChunkResultCache(cluster.folder().resolve(member.name()), () -> true),
                    new ReuseService(
                            summaries.map(folder -> new SummaryLog(folder, () -> SUMMARY_BYTES)), ReusePolicy.ALWAYS),
                    ScratchSpace.NONE,
                    new CrashGuard(ActiveJobTable.inMemory()),
                    ParentBudget.ofThisHeap(opened.view()::heapBytes),
                    routes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        cluster.sockets()
                .listen(member, process, routes, new Authenticator(new TokenHashes("", ""), replica.orElseThrow()));
    }
}
