package org.trixel.node.wan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.node.auth.AccessRole.CLIENT;
import static org.trixel.node.auth.AccessRole.PEER;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.store.StoreFailure;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tiling;
import org.trixel.node.GrpcServer;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.NodeConnection;
import org.trixel.protocol.rpc.StallLimit;
import org.trixel.protocol.security.CertificateAuthority;
import org.trixel.protocol.security.NodeCredentials;
import org.trixel.protocol.security.TlsContexts;
import org.trixel.protocol.v1.Answer;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.HealthRequest;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.LinksGrpc;
import org.trixel.protocol.v1.NodeStatus;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Pong;
import org.trixel.protocol.v1.ScanRequest;

/** Calls that cross in slices, over real sockets. */
@Timeout(60)
class PacedCallTest {
    private static final String HOST = "127.0.0.1";
    private static final MethodDescriptor<ScanRequest, JobFrame> SCAN = PeersGrpc.getScanMethod();

    private final List<AutoCloseable> parts = new ArrayList<>();
    private final Member near = new Member("near", "a", HOST, 1, 1);
    private final List<JobFrame> replies = new ArrayList<>();
    private RpcRoutes.Handler<ScanRequest, JobFrame> handler = (_, _, _) -> {};
    private volatile Optional<String> diskFault = Optional.empty();
    private final AtomicInteger slowSlices = new AtomicInteger();
    private Member far;
    private WanScheduler wanScheduler;
    private NodeConnection connection;

    @BeforeEach
    void connect(@TempDir Path folder) throws IOException {
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.ofLiteral(HOST))) {
            far = new Member("far", "b", HOST, free.getLocalPort(), 1);
        }
        Federation federation = new Federation(List.of(near, far), Tiling.DEFAULT);
        CertificateAuthority authority = new CertificateAuthority();
        NodeCredentials farCredentials = authority.issue("far", List.of(HOST), folder);
        Dialer dialer = Dialer.with(TlsContexts.forPeer(authority.issue("near", List.of(HOST), folder)));
        RpcRoutes routes = new RpcRoutes();
        Stream.of(ClientsGrpc.getServiceDescriptor(), PeersGrpc.getServiceDescriptor())
                .flatMap(service -> service.getMethods().stream())
                .forEach(method -> routes.stream(method, PEER, (_, _, _) -> {}));
        routes.stream(ClientsGrpc.getPingMethod(), CLIENT, (_, _, pongs) -> pongs.accept(Pong.getDefaultInstance()));
        routes.stream(SCAN, PEER, (caller, request, frames) -> handler.handle(caller, request, frames));
        own(new GrpcServer(
                HOST,
                far,
                () -> federation,
                _ -> false,
                () -> diskFault,
                farCredentials,
                (_, _) -> {
                    throw new AssertionError("No client calls");
                },
                routes,
                own(new WanScheduler(() -> federation, far, dialer)),
                ParentBudget.ofThisHeap(() -> 0),
                () -> ServerServiceDefinition.builder("catalog").build()));
        wanScheduler = own(new WanScheduler(() -> federation, near, (host, port) -> slowed(dialer.dial(host, port))));
        connection = own(new NodeConnection(far.name(), HOST, far.port(), dialer, () -> {}));
    }

    @AfterEach
    void close() throws Exception {
        for (AutoCloseable part : parts) {
            part.close();
        }
    }

    @Test
    void messagesOfAnySizeArriveWholeAndInOrderAndThenTheFailure() {
        ByteString quantileQuery = random(3_000_000);
        handler = (_, request, frames) -> {
            List.of(frame(request.getQuantileQuery()), JobFrame.getDefaultInstance(), frame(random(10)))
                    .forEach(frames);
            throw new TrixelException(ErrorCode.DISK_FULL, "No room.");
        };
        assertThatThrownBy(() -> scan(quantileQuery)).hasMessage("No room.");
        assertThat(replies).containsExactly(frame(quantileQuery), JobFrame.getDefaultInstance(), frame(random(10)));
    }

    @Test
    void aReplyWhoseSenderWasInterruptedIsNotJoinedToTheNext() {
        handler = (_, _, frames) -> {
            Thread.currentThread().interrupt();
            assertThatThrownBy(() -> frames.accept(frame(random(20_000_000)))).isInstanceOf(TrixelException.class);
            Thread.interrupted();
            frames.accept(frame(random(10)));
        };
        scan(ByteString.EMPTY);
        assertThat(replies).containsExactly(frame(random(10)));
    }

    @Test
    void aCallerThatGivesUpStopsTheCallee() {
        CompletableFuture<Boolean> started = new CompletableFuture<>();
        CompletableFuture<Boolean> stopped = new CompletableFuture<>();
        handler = (_, _, _) -> {
            try {
                started.complete(true);
                InterruptibleWaits.sleep(Duration.ofDays(1));
            } finally {
                stopped.complete(true);
            }
        };
        Thread caller = Thread.startVirtualThread(() -> assertThatThrownBy(() -> scan(ByteString.EMPTY)));
        InterruptibleWaits.join(started);
        caller.interrupt();
        assertThat(InterruptibleWaits.join(stopped)).isTrue();
    }

    @Test
    void aNodeWhoseDiskHasFailedIsGivenUpOnUntilItWorksAndOnlyStatusIsToldWhy() {
        handler = (_, _, _) -> {
            diskFault = Optional.of("a read hangs");
            InterruptibleWaits.sleep(Duration.ofDays(1));
        };
        assertThatThrownBy(() -> scan(ByteString.EMPTY)).hasMessage("Node far has stopped answering.");
        assertThatThrownBy(() -> scan(ByteString.EMPTY)).hasMessage("The disk of node far has failed: a read hangs.");
        List<NodeStatus> rows = new ArrayList<>();
        connection.stream(PeersGrpc.getHealthMethod(), HealthRequest.getDefaultInstance(), rows::add);
        assertThat(rows)
                .containsExactly(NodeStatus.newBuilder()
                        .setName("far")
                        .setSite("b")
                        .setDiskFault("a read hangs")
                        .build());

        diskFault = Optional.empty();
        assertThat(connection.pingAnew()).succeedsWithin(Duration.ofSeconds(30));
    }

    @Test
    void anErrorInTheCatalogsFilesSendsTheCallerToAnotherNodeBeforeTheWatchdogKnows() {
        StoreFailure failure = new StoreFailure(new IOException("Input/output error"));
        for (RuntimeException thrown : List.of(failure, new IllegalStateException(failure))) {
            handler = (_, _, _) -> {
                throw thrown;
            };
            assertThatThrownBy(() -> scan(ByteString.EMPTY))
                    .isInstanceOfSatisfying(
                            TrixelException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.NODE_UNREACHABLE))
                    .hasMessageContaining("Input/output error");
        }
    }

    @Test
    void aCallThatStallsIsGivenUpThoughItsNodeAnswersPings() {
        handler = (_, _, _) -> InterruptibleWaits.sleep(Duration.ofDays(1));
        assertThatThrownBy(() -> scanWithin(Duration.ofSeconds(1))).hasMessageContaining("no progress");
    }

    @Test
    void oneReplyOverASlowLinkIsNoStall() {
        slowSlices.set(32);
        handler = (_, _, frames) -> frames.accept(frame(random(40_000_000)));
        scanWithin(Duration.ofSeconds(5));
        assertThat(replies).hasSize(1);
        assertThat(slowSlices).hasNegativeValue();
    }

    @Test
    void onlyBulkToAnotherSiteIsPaced() {
        assertThat(wanScheduler.channelFor(far, PeersGrpc.getRelayMethod())).isPresent();
        assertThat(wanScheduler.channelFor(far, PeersGrpc.getCopyMethod())).isPresent();
        assertThat(wanScheduler.channelFor(far, PeersGrpc.getHealthMethod())).isEmpty();
        assertThat(wanScheduler.channelFor(near, PeersGrpc.getCopyMethod())).isEmpty();
    }

    private void scan(ByteString quantileQuery) {
        ScanRequest request =
                ScanRequest.newBuilder().setQuantileQuery(quantileQuery).build();
        connection.stream(
                wanScheduler.channelFor(far, SCAN).orElseThrow(),
                SCAN,
                request,
                NodeConnection.REPLIES_AHEAD,
                replies::add);
    }

    private void scanWithin(Duration limit) {
        connection.stream(
                wanScheduler.channelFor(far, SCAN).orElseThrow(),
                SCAN,
                ScanRequest.getDefaultInstance(),
                1,
                new StallLimit(limit),
                replies::add);
    }

    /** The next {@link #slowSlices} take a quarter of a second each. */
    private Dialer.CloseableChannel slowed(Dialer.CloseableChannel channel) {
        return new Dialer.CloseableChannel() {
            @Override
            public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
                return new SimpleForwardingClientCall<>(channel.newCall(method, options)) {
                    @Override
                    public void request(int messages) {
                        if (method.equals(LinksGrpc.getPacedCallMethod()) && slowSlices.getAndDecrement() > 0) {
                            CompletableFuture.delayedExecutor(250, TimeUnit.MILLISECONDS)
                                    .execute(() -> super.request(messages));
                        } else {
                            super.request(messages);
                        }
                    }
                };
            }

            @Override
            public String authority() {
                return channel.authority();
            }

            @Override
            public void close() {
                channel.close();
            }
        };
    }

    private <T extends AutoCloseable> T own(T part) {
        parts.add(part);
        return part;
    }

    private static JobFrame frame(ByteString content) {
        return JobFrame.newBuilder()
                .setPartial(Answer.newBuilder().setContent(content))
                .build();
    }

    private static ByteString random(int length) {
        byte[] bytes = new byte[length];
        new Random(length).nextBytes(bytes);
        return ByteString.copyFrom(bytes);
    }
}
