package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.ForwardingServerCall;
import io.grpc.ForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.trixel.catalog.membership.BootstrapPermit;
import org.trixel.catalog.peer.HeldPieces;
import org.trixel.catalog.raft.LogRetention;
import org.trixel.catalog.raft.RaftSettings;
import org.trixel.catalog.raft.SeedMembers;
import org.trixel.catalog.v1.CatalogPeerGrpc;
import org.trixel.catalog.v1.ProposeRequest;
import org.trixel.catalog.v1.Standing;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tiling;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.rpc.LocalHealth;
import org.trixel.protocol.security.NodeCredentials;
import org.trixel.protocol.security.Revocations;
import org.trixel.protocol.security.TlsContexts;

/** A catalog and the server for its service, on loopback. It runs in the test's process or in one of its own. */
final class TestNode implements AutoCloseable {
    static final String LOOPBACK = "127.0.0.1";

    final RatisCatalog catalog;
    final Revocations revocations;
    /** Healthy unless a test says otherwise, however busy the machine is. */
    final LocalHealth health = new LocalHealth();

    final AtomicBoolean diskHasFailed = new AtomicBoolean();

    /** Proposals get other ids here, so their writers hear no outcome, as if each had come just after its timeout. */
    final AtomicBoolean hidesOutcomes = new AtomicBoolean();

    /** Calls of these methods fail, as if their callers could not reach this node. */
    final Set<MethodDescriptor<?, ?>> refused = ConcurrentHashMap.newKeySet();

    final CompletableFuture<TrixelException> fatal = new CompletableFuture<>();

    /** How often other nodes have asked this one to describe itself. */
    final AtomicLong timesAsked = new AtomicLong();

    private final Map<Member, Dialer.CloseableChannel> channels = new ConcurrentHashMap<>();
    private final AtomicReference<@Nullable CompletableFuture<Runnable>> heldFence = new AtomicReference<>();
    private final Server server;
    private volatile Optional<Consumer<ServerCall<?, ?>>> diversion = Optional.empty();

    TestNode(SeedMembers seedMembers, Member self, Path root, LogRetention retention, Duration maxSilence)
            throws IOException {
        NodeCredentials credentials = credentials(root, self.name());
        revocations = Revocations.beside(credentials);
        Dialer dialer = Dialer.with(TlsContexts.forPeer(credentials, revocations));
        RaftSettings settings = new RaftSettings(
                seedMembers, self, credentials, revocations, self.host(), retention, maxSilence, health);
        try {
            catalog = new RatisCatalog(
                    settings,
                    root.resolve(self.name()),
                    permit(root, self.name(), seedMembers.initialMembers()),
                    new HeldPieces(
                            Files.exists(pieces(root, self.name())), root.resolve(self.name() + ".origin"), List.of()),
                    member -> channels.computeIfAbsent(member, _ -> dialer.dial(member.host(), member.port())),
                    () -> {},
                    diskHasFailed::get,
                    fatal::complete);
        } catch (RuntimeException e) {
            channels.values().forEach(Dialer.CloseableChannel::close);
            throw e;
        }
        server = NettyServerBuilder.forAddress(
                        new InetSocketAddress(InetAddress.ofLiteral(self.host()), self.port()),
                        TlsContexts.forServer(credentials))
                .maxInboundMessageSize(64 << 20)
                .addService(catalog.service())
                .intercept(this::intercept)
                .build()
                .start();
    }

    /** The nodes to which this one has opened a channel, apart from Raft's. */
    Set<Member> called() {
        return Set.copyOf(channels.keySet());
    }

    /** From now on, calls that bring a proposal go to {@code answer}, and never reach the catalog. */
    void divertProposals(Consumer<ServerCall<?, ?>> answer) {
        diversion = Optional.of(answer);
    }

    /**
     * Holds back the next answer that says that this node was fenced, which pauses the coordinator of that recovery.
     * The result completes then, with what sends the answer.
     */
    CompletableFuture<Runnable> holdBackFence() {
        CompletableFuture<Runnable> held = new CompletableFuture<>();
        heldFence.set(held);
        return held;
    }

    private <Q, R> ServerCall<Q, R> holdingBackFence(ServerCall<Q, R> call) {
        return new ForwardingServerCall.SimpleForwardingServerCall<>(call) {
            private Optional<CompletableFuture<Runnable>> held = Optional.empty();
            private Runnable send = () -> {};

            @Override
            public void sendMessage(R answer) {
                if (answer instanceof Standing standing
                        && !standing.getNewSeat().isEmpty()) {
                    held = Optional.ofNullable(heldFence.getAndSet(null));
                }
                send = () -> call.sendMessage(answer);
            }

            @Override
            public void close(Status status, Metadata trailers) {
                Runnable finish = () -> {
                    send.run();
                    call.close(status, trailers);
                };
                held.ifPresentOrElse(pause -> pause.complete(finish), finish);
            }
        };
    }

    private <Q, R> ServerCall.Listener<Q> intercept(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        if (refused.contains(call.getMethodDescriptor())) {
            call.close(Status.UNAVAILABLE, new Metadata());
            return new ServerCall.Listener<>() {};
        }
        if (call.getMethodDescriptor() == CatalogPeerGrpc.getDescribeMethod()) {
            timesAsked.incrementAndGet();
        }
        if (call.getMethodDescriptor() == CatalogPeerGrpc.getSurveyMethod()) {
            return next.startCall(holdingBackFence(call), headers);
        }
        if (hidesOutcomes.get() && call.getMethodDescriptor() == CatalogPeerGrpc.getProposeMethod()) {
            return new ForwardingServerCallListener.SimpleForwardingServerCallListener<>(
                    next.startCall(call, headers)) {
                @Override
                public void onMessage(Q message) {
                    ProposeRequest.Builder request = ((ProposeRequest) message).toBuilder();
                    request.getProposalBuilder()
                            .setId(ByteString.copyFromUtf8(UUID.randomUUID().toString()));
                    super.onMessage(call.getMethodDescriptor()
                            .parseRequest(request.build().toByteString().newInput()));
                }
            };
        }
        if (diversion.isEmpty() || call.getMethodDescriptor() != CatalogPeerGrpc.getProposeMethod()) {
            return next.startCall(call, headers);
        }
        diversion.get().accept(call);
        return new ServerCall.Listener<>() {};
    }

    /** Takes the root folder, the node's name, the first port, and the sites' sizes. Ends when its input does. */
    static void main(String[] arguments) throws IOException {
        int[] sizes =
                Arrays.stream(arguments).skip(3).mapToInt(Integer::parseInt).toArray();
        Federation federation = federation(Integer.parseInt(arguments[2]), sizes);
        new TestNode(
                SeedMembers.of(federation),
                federation.member(arguments[1]),
                Path.of(arguments[0]),
                LogRetention.DEFAULT,
                RaftSettings.MAX_SILENCE);
        System.in.transferTo(OutputStream.nullOutputStream());
        Runtime.getRuntime().halt(0);
    }

    static Federation federation(int firstPort, int... nodesBySite) {
        List<Member> members = new ArrayList<>();
        for (Member member : Samples.federation(nodesBySite).members()) {
            int port = firstPort + 2 * members.size();
            members.add(new Member(member.name(), member.site(), LOOPBACK, port, port + 1));
        }
        return new Federation(members, Tiling.DEFAULT);
    }

    /** For more nodes than there are ports. Each has an address of its own, which only Linux has without being told. */
    static Federation federationOnManyAddresses(int port, int... nodesBySite) {
        List<Member> members = new ArrayList<>();
        for (Member member : Samples.federation(nodesBySite).members()) {
            String host = "127.77.%d.%d".formatted(members.size() / 250, members.size() % 250 + 1);
            members.add(new Member(member.name(), member.site(), host, port, port + 1));
        }
        return new Federation(members, Tiling.DEFAULT);
    }

    static BootstrapPermit permit(Path root, String name, Federation initialMembers) throws IOException {
        return new BootstrapPermit(root.resolve(name + ".yaml"), credentials(root, name), initialMembers);
    }

    /** A file that stands for the pieces on a node's disk. */
    static Path pieces(Path root, String name) {
        return root.resolve(name + ".pieces");
    }

    /** Why it stopped, which it must do without ever having been ready. */
    TrixelException awaitFatal() throws InterruptedException {
        TestFederation.await("it is ready or has stopped", () -> catalog.isReady() || fatal.isDone());
        assertThat(catalog.isReady()).as("ready").isFalse();
        return fatal.join();
    }

    /** Of no member. They do for a voter that only listens. */
    static NodeCredentials credentials(Path root) {
        return credentialsIn(root, "node");
    }

    static NodeCredentials credentials(Path root, String name) {
        return credentialsIn(keysOf(root, name), name);
    }

    static Path keysOf(Path root, String name) {
        return root.resolve("keys").resolve(name);
    }

    private static NodeCredentials credentialsIn(Path folder, String name) {
        return new NodeCredentials(
                folder.resolve("authority.pem"), folder.resolve(name + ".pem"), folder.resolve(name + ".key"));
    }

    static Dialer.CloseableChannel connect(Member member, NodeCredentials credentials) throws IOException {
        return Dialer.with(TlsContexts.forPeer(credentials)).dial(member.host(), member.port());
    }

    @Override
    public void close() throws InterruptedException {
        server.shutdownNow().awaitTermination();
        channels.values().forEach(Dialer.CloseableChannel::close);
        catalog.close();
        // It may have dialled another node meanwhile.
        channels.values().forEach(Dialer.CloseableChannel::close);
    }
}
