package org.trixel.node.wan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.node.auth.AccessRole.CLIENT;
import static org.trixel.node.auth.AccessRole.PEER;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tiling;
import org.trixel.node.GrpcServer;
import org.trixel.node.rpc.Gateways;
import org.trixel.node.rpc.GrpcNetwork;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.security.CertificateAuthority;
import org.trixel.protocol.security.NodeCredentials;
import org.trixel.protocol.security.TlsContexts;
import org.trixel.protocol.v1.Answer;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.ForwardedReply;
import org.trixel.protocol.v1.HealthRequest;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.NodeAnswer;
import org.trixel.protocol.v1.NodeStatus;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Pong;
import org.trixel.protocol.v1.ScanRequest;
import org.trixel.testing.catalog.UnreplicatedCatalog;

/** One node's calls to a site that is too large to connect to, over real sockets. */
@Timeout(120)
class ForwardingTest {
    private static final String HOST = "127.0.0.1";
    private static final MethodDescriptor<ScanRequest, JobFrame> SCAN = PeersGrpc.getScanMethod();
    private static final Duration LIMIT = Duration.ofSeconds(30);

    private final List<AutoCloseable> parts = new ArrayList<>();
    private final Member near = new Member("near", "a", HOST, 1, 1);
    private final List<Member> far = new ArrayList<>();
    private final List<GrpcServer> servers = new ArrayList<>();
    private final List<RpcRoutes> farRoutes = new ArrayList<>();
    private final Set<Member> failedDisks = ConcurrentHashMap.newKeySet();
    private final Set<Integer> portsDialled = ConcurrentHashMap.newKeySet();
    private volatile Runnable afterReply = () -> {};
    private GrpcNetwork network;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        List<ServerSocket> free = new ArrayList<>();
        for (int node = 0; node < 12; node++) {
            free.add(new ServerSocket(0, 1, InetAddress.ofLiteral(HOST)));
            far.add(new Member("far" + node, "b", HOST, free.getLast().getLocalPort(), 1));
        }
        Federation federation =
                new Federation(Stream.concat(Stream.of(near), far.stream()).toList(), Tiling.DEFAULT);
        UnreplicatedCatalog catalog = own(new UnreplicatedCatalog(folder.resolve("catalog"), federation));
        CertificateAuthority authority = new CertificateAuthority();
        for (Member node : far) {
            NodeCredentials credentials = authority.issue(node.name(), List.of(HOST), folder);
            Dialer dialer = Dialer.with(TlsContexts.forPeer(credentials));
            RpcRoutes routes = routesOf(node);
            farRoutes.add(routes);
            own(new GrpcNetwork(federation, node, dialer, routes, 1e9)).follow(catalog.view());
            free.removeFirst().close();
            servers.add(own(new GrpcServer(
                    HOST,
                    node,
                    () -> federation,
                    _ -> false,
                    () -> Optional.of("a read hangs").filter(_ -> failedDisks.contains(node)),
                    credentials,
                    (_, _) -> {
                        throw new AssertionError("No client calls");
                    },
                    routes,
                    own(new WanScheduler(() -> federation, node, dialer)),
                    ParentBudget.ofThisHeap(() -> 0),
                    () -> ServerServiceDefinition.builder("catalog").build())));
        }
        Dialer dialer = Dialer.with(TlsContexts.forPeer(authority.issue("near", List.of(HOST), folder)));
        Dialer watched = (host, port) -> {
            portsDialled.add(port);
            return dialer.dial(host, port);
        };
        network = own(new GrpcNetwork(federation, near, watched, new RpcRoutes(), 1e9));
        network.follow(catalog.view());
        network.use(own(new WanScheduler(() -> federation, near, dialer)));
    }

    private RpcRoutes routesOf(Member node) {
        RpcRoutes routes = new RpcRoutes();
        Stream.of(ClientsGrpc.getServiceDescriptor(), PeersGrpc.getServiceDescriptor())
                .flatMap(service -> service.getMethods().stream())
                .forEach(method -> routes.stream(method, PEER, (_, _, _) -> {}));
        routes.unary(ClientsGrpc.getPingMethod(), CLIENT, _ -> Pong.getDefaultInstance());
        routes.unary(
                PeersGrpc.getHealthMethod(),
                PEER,
                _ -> NodeStatus.newBuilder().setName(node.name()).build());
        routes.stream(SCAN, PEER, RpcRoutes.forPeers((caller, request, frames) -> {
            frames.accept(
                    frame(ByteString.copyFromUtf8(caller + " asked " + node).concat(request.getQuantileQuery())));
            afterReply.run();
        }));
        return routes;
    }

    @AfterEach
    void close() throws Exception {
        for (AutoCloseable part : parts.reversed()) {
            part.close();
        }
    }

    @Test
    void everyNodeIsReachedThroughSixAndKnowsWhoAsks() {
        far.forEach(this::checkScan);
        assertThat(portsDialled).hasSize(Gateways.PER_SITE);

        afterReply = () -> {
            throw new TrixelException(ErrorCode.DISK_FULL, "No room.");
        };
        assertThatThrownBy(() -> checkScan(behindGateways().getFirst())).hasMessage("No room.");
        assertThat(far).noneMatch(network::isSuspect);

        CompletableFuture<Boolean> stopped = new CompletableFuture<>();
        afterReply = () -> {
            try {
                InterruptibleWaits.sleep(Duration.ofDays(1));
            } finally {
                stopped.complete(true);
            }
        };
        assertThatThrownBy(() ->
                        network.stream(behindGateways().getFirst(), SCAN, ScanRequest.getDefaultInstance(), _ -> {
                            throw new TrixelException(ErrorCode.CANCELLED, "Enough.");
                        }))
                .hasMessage("Enough.");
        assertThat(InterruptibleWaits.join(stopped)).isTrue();
    }

    @Test
    void aDeadNodeIsBlamedAloneBeItAGatewayOrBehindOne() {
        Member gateway = network.peersAt("b").getFirst();
        Member behind = behindGateways().getLast();
        servers.get(far.indexOf(gateway)).close();
        servers.get(far.indexOf(behind)).close();

        assertThatThrownBy(() -> checkScan(behind))
                .isInstanceOfSatisfying(
                        TrixelException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.NODE_UNREACHABLE));
        far.stream()
                .filter(node -> !node.equals(gateway) && !node.equals(behind))
                .forEach(this::checkScan);
        assertThat(far).filteredOn(network::isSuspect).containsExactlyInAnyOrder(gateway, behind);
    }

    @Test
    void aSurveyHearsEveryLivingNodeWhicheverHeadsFail() {
        Member dead = network.peersAt("b").getFirst();
        servers.get(far.indexOf(dead)).close();
        failedDisks.addAll(far.subList(0, 4));

        Map<Member, NodeStatus> rows =
                network.askAll(far, PeersGrpc.getHealthMethod(), HealthRequest.getDefaultInstance(), LIMIT);

        assertThat(rows).hasSize(far.size() - 1).doesNotContainKey(dead).allSatisfy((node, row) -> {
            assertThat(row.getName()).isEqualTo(node.name());
            assertThat(row.getDiskFault().isEmpty()).isNotEqualTo(failedDisks.contains(node));
        });
    }

    @Test
    void pingsGoRoundAHeadThatAnswersItsOwnButPassesNoneOn() {
        // The second head connects first. Otherwise its handshakes make it late too, and so each head in turn, and this
        // one JVM has 70 handshakes at once, of which some time out on a busy machine.
        RpcRoutes ofHead = farRoutes.get(far.indexOf(network.peersAt("b").getFirst()));
        ofHead.stream(PeersGrpc.getAskAllMethod(), PEER, (_, _, _) -> {});
        assertThat(network.askAll(far, PeersGrpc.getHealthMethod(), HealthRequest.getDefaultInstance(), LIMIT))
                .containsOnlyKeys(far);

        CompletableFuture<Boolean> wasAsked = new CompletableFuture<>();
        ofHead.stream(PeersGrpc.getAskAllMethod(), PEER, (_, _, _) -> {
            wasAsked.complete(true);
            InterruptibleWaits.sleep(Duration.ofDays(1));
        });

        // A round shows nothing if the head was passed over before the call had reached it.
        while (!wasAsked.isDone()) {
            Map<Member, Pong> pongs =
                    network.askAll(far, ClientsGrpc.getPingMethod(), Empty.getDefaultInstance(), Duration.ofHours(1));
            assertThat(pongs).containsOnlyKeys(far);
        }
    }

    @Test
    void aGatewayThatBlamesTwoNodesIsNotBelieved() {
        List<Member> asked = behindGateways().subList(0, 2);
        assertThat(heardPastAGatewayThatReaches(List.of(), asked)).isEqualTo(asked.size());
    }

    @Test
    void aGatewayThatReachesOneNeighbourIsNotBelievedAboutTheRest() {
        List<Member> asked = behindGateways();
        assertThat(heardPastAGatewayThatReaches(asked.subList(0, 1), asked)).isEqualTo(asked.size());
        assertThat(heardPastAGatewayThatReaches(asked.subList(0, 1), far)).isEqualTo(far.size());
    }

    @Test
    void aCallArrivesThoughItsGatewayHasLostItsRoute() {
        ForwardedReply lost = ForwardedReply.newBuilder()
                .setFailure(ForwardedReply.Failure.newBuilder().setCode(ErrorCode.NODE_UNREACHABLE.name()))
                .build();
        farRoutes.get(far.indexOf(network.peersAt("b").getFirst())).stream(
                PeersGrpc.getForwardMethod(), PEER, (_, _, replies) -> replies.accept(lost));

        behindGateways().forEach(this::checkScan);

        assertThat(far).noneMatch(network::isSuspect);
    }

    private int heardPastAGatewayThatReaches(List<Member> reached, List<Member> asked) {
        farRoutes.get(far.indexOf(network.peersAt("b").getFirst())).stream(
                PeersGrpc.getAskAllMethod(),
                PEER,
                (_, _, replies) -> asked.forEach(node -> {
                    NodeAnswer.Builder answer = NodeAnswer.newBuilder().setNode(node.name());
                    replies.accept((reached.contains(node) ? answer.setReply(ByteString.EMPTY) : answer).build());
                }));
        return network.askAll(asked, PeersGrpc.getHealthMethod(), HealthRequest.getDefaultInstance(), LIMIT)
                .size();
    }

    private List<Member> behindGateways() {
        return far.stream().filter(node -> !network.peersAt("b").contains(node)).toList();
    }

    private void checkScan(Member node) {
        ByteString large = ByteString.copyFrom(new byte[300_000]);
        JobFrame reply = network.call(
                node, SCAN, ScanRequest.newBuilder().setQuantileQuery(large).build());
        assertThat(reply)
                .isEqualTo(frame(ByteString.copyFromUtf8("near asked " + node).concat(large)));
    }

    private static JobFrame frame(ByteString content) {
        return JobFrame.newBuilder()
                .setPartial(Answer.newBuilder().setContent(content))
                .build();
    }

    private <T extends AutoCloseable> T own(T part) {
        parts.add(part);
        return part;
    }
}
