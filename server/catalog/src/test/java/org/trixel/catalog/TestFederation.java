package org.trixel.catalog;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.trixel.catalog.membership.BootstrapPermit;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.raft.DiskMark;
import org.trixel.catalog.raft.LogRetention;
import org.trixel.catalog.raft.RaftSettings;
import org.trixel.catalog.raft.SeedMembers;
import org.trixel.catalog.store.DurableFile;
import org.trixel.catalog.v1.CatalogPeerGrpc;
import org.trixel.catalog.v1.DescribePeerRequest;
import org.trixel.catalog.v1.Description;
import org.trixel.catalog.v1.IdentityRecord;
import org.trixel.catalog.v1.ProofSet;
import org.trixel.catalog.v1.ResumeReply;
import org.trixel.catalog.v1.ResumeRequest;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.federation.MemberSettings;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.security.CertificateAuthority;
import org.trixel.protocol.security.NodeCredentials;
import org.trixel.protocol.v1.IngestManifest;

/** Catalogs on real sockets and disks, and the faults that can befall them. */
final class TestFederation implements AutoCloseable {
    /** Only ends a test that would hang. No test passes or fails by its speed. */
    static final Duration TIMEOUT = Duration.ofSeconds(90);

    /** Below the ports of local clusters, whose stopped nodes will want theirs back. */
    private static final int FIRST_PORT = 2_000;

    private static final int END_OF_PORTS = 10_000;
    private static final int PORTS_A_CLAIM = 200;
    private static final List<ServerSocket> CLAIMS = new ArrayList<>();
    private static int nextPort;
    private static int claimedUpTo;

    final Federation federation;

    /** Its key takes a second to make. */
    private static final CertificateAuthority AUTHORITY = new CertificateAuthority();

    private final Path root;
    private final int[] sizes;
    private final Map<String, TestNode> nodes = new ConcurrentHashMap<>();
    private final Map<String, Process> processes = new ConcurrentHashMap<>();
    private final Map<String, Member> joined = new ConcurrentHashMap<>();
    private LogRetention retention = LogRetention.DEFAULT;
    private Duration maxSilence = RaftSettings.MAX_SILENCE;

    interface Act {
        void on(String node) throws Exception;
    }

    TestFederation(Path root, int... nodesBySite) throws IOException {
        this.root = root;
        this.sizes = nodesBySite;
        int ports = 2 * IntStream.of(nodesBySite).sum();
        this.federation = ports < PORTS_A_CLAIM
                ? TestNode.federation(freePorts(ports), nodesBySite)
                : TestNode.federationOnManyAddresses(freePorts(2), nodesBySite);
        AUTHORITY.issue("node", List.of(TestNode.LOOPBACK), root);
        for (String name : names()) {
            certify(name);
        }
        permit(names().getFirst()).grant();
    }

    /** The Raft port lets a certificate speak only for the node that it names. */
    NodeCredentials certify(String name) throws IOException {
        NodeCredentials credentials = TestNode.credentials(root, name);
        return Files.exists(credentials.key())
                ? credentials
                : AUTHORITY.issue(
                        name,
                        List.of(federation.find(name).map(Member::host).orElse(TestNode.LOOPBACK)),
                        TestNode.keysOf(root, name));
    }

    BootstrapPermit permit(String name) throws IOException {
        return TestNode.permit(root, name, federation);
    }

    static void await(String what, BooleanSupplier condition) throws InterruptedException {
        long start = System.nanoTime();
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - start < TIMEOUT.toNanos())
                    .as("Still waiting until %s", what)
                    .isTrue();
            Thread.sleep(20);
        }
    }

    /** All at once. */
    static void each(Collection<String> names, Act act) throws InterruptedException, ExecutionException {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Callable<Object>> acts = names.stream()
                    .<Callable<Object>>map(name -> () -> {
                        act.on(name);
                        return name;
                    })
                    .toList();
            for (Future<Object> done : threads.invokeAll(acts)) {
                done.get();
            }
        }
    }

    TestFederation withRetention(LogRetention retention) {
        this.retention = retention;
        return this;
    }

    TestFederation replacingVotersAfter(Duration silence) {
        this.maxSilence = silence;
        return this;
    }

    /** As one node knows them. */
    Set<String> voters(String knownTo) {
        return catalog(knownTo).view().voters().stream().map(Member::name).collect(Collectors.toSet());
    }

    List<String> names() {
        return federation.members().stream().map(Member::name).toList();
    }

    TestNode node(String name) {
        return requireNonNull(nodes.get(name), name);
    }

    RatisCatalog catalog(String name) {
        return node(name).catalog;
    }

    /** Starts every node, and creates the dataset of rain. */
    void found() throws Exception {
        each(names(), this::start);
        awaitReady(names());
        catalog(names().getLast()).create(UUID.randomUUID(), Samples.RAIN, TIMEOUT);
    }

    /** As a node does, it tries again with new receipts if a disk was registered meanwhile, as after a recovery. */
    long ingest(String through, long hour) {
        RatisCatalog catalog = catalog(through);
        IngestManifest manifest = Samples.steps(catalog.view(), hour).build();
        try {
            return catalog.commit(manifest, TIMEOUT);
        } catch (TrixelException e) {
            if (e.code() != ErrorCode.STALE_INGEST
                    || Samples.steps(catalog.view(), hour).getBatchesList().equals(manifest.getBatchesList())) {
                throw e;
            }
            return ingest(through, hour);
        }
    }

    TestNode start(String name) throws IOException {
        return start(name, federation);
    }

    TestNode start(String name, Federation believed) throws IOException {
        List<Member> later = believed.find(name).isPresent() ? List.of() : List.of(requireNonNull(joined.get(name)));
        return start(name, new SeedMembers(believed, later, MemberSettings.DEFAULT));
    }

    /** With a configuration that lists the nodes that have joined. */
    TestNode startKnowingAll(String name) throws IOException {
        return start(name, new SeedMembers(federation, List.copyOf(joined.values()), MemberSettings.DEFAULT));
    }

    /** For a node that has been {@linkplain #add added}. */
    TestNode startInRack(String name, String rack) throws IOException {
        return start(
                name, new SeedMembers(federation, List.copyOf(joined.values()), MemberSettings.DEFAULT.withRack(rack)));
    }

    private TestNode start(String name, SeedMembers seedMembers) throws IOException {
        certify(name);
        Member self = seedMembers.initialMembers().find(name).orElseGet(() -> joined.get(name));
        TestNode node = new TestNode(seedMembers, self, root, retention, maxSilence);
        nodes.put(name, node);
        return node;
    }

    /** Starts a new node, at the site that its first letter names. No other node's configuration lists it. */
    void startNew(String name) throws IOException {
        startNew(name, freePorts(2));
    }

    void startNew(String name, int port) throws IOException {
        add(name, port);
        start(name);
    }

    /** For {@link #startKnowingAll}. */
    void add(String name, int port) {
        joined.put(name, new Member(name, name.substring(0, 1), TestNode.LOOPBACK, port, port + 1));
    }

    void join(String name) throws IOException, InterruptedException {
        startNew(name);
        awaitReady(List.of(name));
    }

    void drain(String through, String name) {
        RatisCatalog catalog = catalog(through);
        catalog.sync(TIMEOUT);
        catalog.members()
                .updateMembers(
                        List.of(catalog.view().federation().member(name)), _ -> new MemberSettings(1, true), TIMEOUT);
    }

    /** Of a node that is drained. */
    void remove(String through, String name, Duration timeout) {
        RatisCatalog catalog = catalog(through);
        ProofSet.Builder proofs =
                ProofSet.newBuilder().setLogIndex(catalog.view().index());
        for (Member member : federation.members()) {
            proofs.addProofsBuilder()
                    .getSignatureBuilder()
                    .setNode(member.name())
                    .setDisk(catalog.view().diskOf(member).orElseThrow());
        }
        catalog.members().leave(List.of(catalog.view().federation().member(name)), proofs.build(), timeout);
    }

    static List<String> revocationOf(String name) {
        return List.of(AUTHORITY.revoke(name));
    }

    VoterSeat seat(String name) {
        return new VoterSeat(name, catalog(name).disk());
    }

    void awaitReady(Collection<String> names) throws InterruptedException {
        for (String name : names) {
            await(name + " is ready", catalog(name)::isReady);
        }
    }

    /** Waits until a node's present disk has a seat, and Raft feeds it. */
    void awaitSeated(String name) throws InterruptedException {
        RatisCatalog catalog = catalog(name);
        await(
                name + " has its seat",
                () -> catalog.isReady()
                        && catalog.seatsAreHeld()
                        && !catalog.leader().isEmpty());
    }

    void stop(String name) throws InterruptedException {
        requireNonNull(nodes.remove(name)).close();
    }

    Path folder(String name) {
        return root.resolve(name);
    }

    void wipe(String name) throws IOException {
        MoreFiles.deleteRecursively(folder(name), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    /** Of one instant, like a volume's snapshot: if a running node changes its files meanwhile, they are copied again. */
    void backUp(String name) throws InterruptedException {
        await(name + " is backed up", () -> copiedUnchanged(folder(name), folder(name + "-backup")));
    }

    private static boolean copiedUnchanged(Path from, Path to) {
        try {
            if (Files.exists(to)) {
                MoreFiles.deleteRecursively(to, RecursiveDeleteOption.ALLOW_INSECURE);
            }
            SortedMap<Path, FileTime> before = lastChanges(from);
            for (Path file : before.keySet()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
            return before.equals(lastChanges(from));
        } catch (IOException | UncheckedIOException e) {
            // Ratis renames its open segment at every election.
            Throwable cause = Throwables.getRootCause(e);
            if (cause instanceof NoSuchFileException) {
                return false;
            }
            throw new IllegalStateException(cause);
        }
    }

    private static SortedMap<Path, FileTime> lastChanges(Path folder) throws IOException {
        SortedMap<Path, FileTime> times = new TreeMap<>();
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.toList()) {
                times.put(file, Files.getLastModifiedTime(file));
            }
        }
        return times;
    }

    void rollBack(String name) throws IOException {
        wipe(name);
        Files.move(folder(name + "-backup"), folder(name));
    }

    /** Of a stopped node. A machine that is restored as a whole has been through one too. */
    void reboot(String name) throws IOException {
        String disk = new DurableFile(folder(name).resolve("identity"))
                .read(IdentityRecord.parser())
                .orElseThrow()
                .getDisk();
        Files.deleteIfExists(new DiskMark(disk).file());
    }

    /** Runs a node in a process of its own, so that it can be frozen or killed. */
    void spawn(String name) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Djava.io.tmpdir=" + root,
                "-cp",
                System.getProperty("java.class.path"),
                TestNode.class.getName(),
                root.toString(),
                name,
                Integer.toString(federation.members().getFirst().port())));
        IntStream.of(sizes).mapToObj(Integer::toString).forEach(command::add);
        ProcessBuilder.Redirect log =
                ProcessBuilder.Redirect.appendTo(root.resolve(name + ".log").toFile());
        processes.put(
                name,
                new ProcessBuilder(command)
                        .redirectErrorStream(true)
                        .redirectOutput(log)
                        .start());
    }

    void signal(String name, String signal) throws IOException, InterruptedException {
        String kill = "kill -%s %d"
                .formatted(signal, requireNonNull(processes.get(name)).pid());
        assertThat(new ProcessBuilder("sh", "-c", kill).start().waitFor())
                .as(
                        "%s has ended (%s). Its log: %s",
                        name, requireNonNull(processes.get(name)), Files.readString(root.resolve(name + ".log")))
                .isZero();
    }

    void kill(String name) throws InterruptedException {
        requireNonNull(processes.remove(name)).destroyForcibly().waitFor();
    }

    /** Fails the thread with which a leader serves one voter. Ratis starts another, which takes it for a newcomer. */
    void failAppender(String leader, String voter) throws InterruptedException {
        String addressee = new VoterSeat(voter, catalog(voter).disk()).id();
        AtomicBoolean takenForNewcomer = new AtomicBoolean();
        try (RatisHook _ = new RatisHook(
                RatisHook.SENDING, new VoterSeat(leader, catalog(leader).disk()), arguments -> {
                    var request = (AppendEntriesRequestProto) arguments[0];
                    if (request.getServerRequest().getReplyId().toStringUtf8().equals(addressee)) {
                        checkState(request.getInitializing(), "The connection is closed");
                        takenForNewcomer.set(true);
                    }
                })) {
            await(leader + " takes " + voter + " for a newcomer", takenForNewcomer::get);
        }
    }

    /** What a node says of itself, wherever it runs. All defaults if it does not answer. */
    Description describe(String name) {
        try (Dialer.CloseableChannel channel = TestNode.connect(federation.member(name), TestNode.credentials(root))) {
            return CatalogPeerGrpc.newBlockingStub(channel)
                    .withDeadlineAfter(Duration.ofSeconds(5))
                    .describe(DescribePeerRequest.newBuilder()
                            .setWantsBootstrap(true)
                            .build());
        } catch (IOException | StatusRuntimeException e) {
            return Description.getDefaultInstance();
        }
    }

    /** As an operator does, whose list has every node that was ever set up. */
    ResumeReply resume(String name) {
        return resume(
                name, Stream.concat(names().stream(), joined.keySet().stream()).toList());
    }

    ResumeReply resume(String name, List<String> members) {
        Member node = federation.find(name).orElseGet(() -> joined.get(name));
        try (Dialer.CloseableChannel channel = TestNode.connect(node, TestNode.credentials(root, name))) {
            return CatalogPeerGrpc.newBlockingStub(channel)
                    .resume(ResumeRequest.newBuilder().addAllMembers(members).build());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Waits until a voter hears from a leader. */
    String leaderKnownTo(String name) throws InterruptedException {
        AtomicReference<String> leader = new AtomicReference<>();
        await(
                name + " knows a leader",
                () -> !leader.updateAndGet(_ -> describe(name).getLeader()).isEmpty());
        return requireNonNull(leader.get());
    }

    List<String> allBut(String... left) {
        return names().stream().filter(name -> !List.of(left).contains(name)).toList();
    }

    @Override
    public void close() throws InterruptedException, ExecutionException {
        each(List.copyOf(processes.keySet()), this::kill);
        each(List.copyOf(nodes.keySet()), this::stop);
    }

    static synchronized int freePorts(int count) {
        while (true) {
            if (nextPort + count > claimedUpTo) {
                claimPorts();
            }
            int first = nextPort;
            nextPort += count;
            if (IntStream.range(first, first + count).allMatch(TestFederation::isFree)) {
                return first;
            }
        }
    }

    /** Whoever listens on a block's first port has the rest, so that another run of the tests takes no stopped node's. */
    private static void claimPorts() {
        for (int first = FIRST_PORT; first < END_OF_PORTS; first += PORTS_A_CLAIM) {
            try {
                CLAIMS.add(new ServerSocket(first, 1, InetAddress.getLoopbackAddress()));
                nextPort = first + 1;
                claimedUpTo = first + PORTS_A_CLAIM;
                return;
            } catch (IOException _) {
                // That block is taken.
            }
        }
        throw new IllegalStateException("No ports are left");
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
