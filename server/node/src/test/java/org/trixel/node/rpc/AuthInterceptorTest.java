package org.trixel.node.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.TlsChannelCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tiling;
import org.trixel.node.GrpcServer;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.node.wan.WanScheduler;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.rpc.NodeConnection;
import org.trixel.protocol.security.AccessToken;
import org.trixel.protocol.security.CertificateAuthority;
import org.trixel.protocol.security.ClientTokens;
import org.trixel.protocol.security.NodeCredentials;
import org.trixel.protocol.security.TlsContexts;
import org.trixel.protocol.security.TokenHashes;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.CommitRequest;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.HealthRequest;
import org.trixel.protocol.v1.LeaseRequest;
import org.trixel.protocol.v1.NodeStatus;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Pong;
import org.trixel.protocol.v1.ReplicateRequest;
import org.trixel.protocol.v1.SealList;

/** Who may call what, over real sockets and TLS. */
class AuthInterceptorTest {
    private static final String HOST = "127.0.0.1";

    @TempDir
    Path folder;

    private final CertificateAuthority authority = new CertificateAuthority();
    private final AccessToken token = authority.newToken();
    private final AccessToken loaderToken = authority.newToken();
    private Member self;
    private NodeCredentials credentials;
    private WanScheduler wanScheduler;
    private GrpcServer server;

    @BeforeEach
    void serve() throws IOException {
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getByName(HOST))) {
            self = new Member("self", "site", HOST, free.getLocalPort(), 1);
        }
        RpcRoutes routes = new RpcRoutes();
        Stream.of(ClientsGrpc.getServiceDescriptor(), PeersGrpc.getServiceDescriptor())
                .flatMap(service -> service.getMethods().stream())
                .forEach(method -> routes.stream(method, (_, _, _) -> {}));
        routes.unary(ClientsGrpc.getPingMethod(), _ -> Pong.getDefaultInstance());
        routes.unary(ClientsGrpc.getAbandonMethod(), _ -> Empty.getDefaultInstance());
        routes.stream(
                PeersGrpc.getHealthMethod(),
                (caller, _, replies) -> replies.accept(
                        NodeStatus.newBuilder().setName(caller.name()).build()));
        credentials = authority.issue("self", List.of(HOST), folder);
        Federation federation = new Federation(List.of(self, new Member("peer", "site", HOST, 1, 1)), Tiling.DEFAULT)
                .without(new Member("gone", "site", HOST, 2, 2));
        wanScheduler = new WanScheduler(() -> federation, self, Dialer.with(TlsContexts.forPeer(credentials)));
        server = new GrpcServer(
                HOST,
                self,
                () -> federation,
                credentials,
                TokenHashes.of(token, loaderToken),
                routes,
                wanScheduler,
                ParentBudget.ofThisHeap(() -> 0),
                () -> ServerServiceDefinition.builder("catalog").build());
    }

    @AfterEach
    void stop() {
        server.close();
        wanScheduler.close();
    }

    private <Q, R> R call(ChannelCredentials who, MethodDescriptor<Q, R> method, Q request) {
        List<R> replies = new ArrayList<>();
        try (NodeConnection connection = new NodeConnection("self", HOST, self.port(), Dialer.with(who), () -> {})) {
            connection.stream(method, request, replies::add);
        }
        return replies.getFirst();
    }

    private void assertShutOut(ChannelCredentials who, ErrorCode code) {
        assertFails(() -> call(who, ClientsGrpc.getPingMethod(), Empty.getDefaultInstance()), code);
        assertFails(() -> health(who), code);
    }

    private NodeStatus health(ChannelCredentials who) {
        return call(who, PeersGrpc.getHealthMethod(), HealthRequest.getDefaultInstance());
    }

    private static void assertFails(Runnable call, ErrorCode code) {
        assertThatThrownBy(call::run)
                .isInstanceOfSatisfying(
                        TrixelException.class, e -> assertThat(e.code()).isEqualTo(code));
    }

    @Test
    void aTokenOpensOnlyTheClientsCalls() {
        assertThat(call(TlsContexts.forClient(token), ClientsGrpc.getPingMethod(), Empty.getDefaultInstance()))
                .isNotNull();
        assertFails(() -> health(TlsContexts.forClient(token)), ErrorCode.BAD_TOKEN);
    }

    @Test
    void aLoadersCallsNeedBothTokens() {
        LeaseRequest lease = LeaseRequest.newBuilder()
                .setIngest(UUID.randomUUID().toString())
                .build();
        for (ClientTokens tokens : List.of(
                ClientTokens.of(token),
                new ClientTokens(token, Optional.of(token)),
                new ClientTokens(loaderToken, Optional.of(loaderToken)))) {
            ChannelCredentials who = TlsContexts.forClient(tokens);
            assertFails(
                    () -> call(who, ClientsGrpc.getReplicateMethod(), ReplicateRequest.getDefaultInstance()),
                    ErrorCode.BAD_TOKEN);
            assertFails(
                    () -> call(who, ClientsGrpc.getCommitMethod(), CommitRequest.getDefaultInstance()),
                    ErrorCode.BAD_TOKEN);
            assertFails(
                    () -> call(who, ClientsGrpc.getMergeSealsMethod(), SealList.getDefaultInstance()),
                    ErrorCode.BAD_TOKEN);
            assertFails(() -> call(who, ClientsGrpc.getRenewMethod(), lease), ErrorCode.BAD_TOKEN);
            assertFails(() -> call(who, ClientsGrpc.getAbandonMethod(), lease), ErrorCode.BAD_TOKEN);
        }
        ChannelCredentials loader = TlsContexts.forClient(new ClientTokens(token, Optional.of(loaderToken)));
        assertThat(call(loader, ClientsGrpc.getAbandonMethod(), lease)).isNotNull();
        assertFails(() -> health(loader), ErrorCode.BAD_TOKEN);
    }

    @Test
    void aPeerIsKnownByItsCertificate() throws IOException {
        assertThat(health(TlsContexts.forPeer(authority.issue("peer", List.of(HOST), folder)))
                        .getName())
                .isEqualTo("peer");
        for (String name : List.of("stranger", "gone")) {
            assertShutOut(
                    TlsContexts.forPeer(authority.issue(name, List.of(HOST), folder)), ErrorCode.NODE_UNREACHABLE);
        }
    }

    @Test
    void aWrongOrMissingTokenOpensNothing() throws IOException {
        assertShutOut(TlsContexts.forClient(authority.newToken()), ErrorCode.BAD_TOKEN);
        assertShutOut(
                TlsChannelCredentials.newBuilder()
                        .trustManager(credentials.authority().toFile())
                        .build(),
                ErrorCode.BAD_TOKEN);
        assertShutOut(InsecureChannelCredentials.create(), ErrorCode.NODE_UNREACHABLE);
    }

    @Test
    void aClientNeverSendsItsSecretToAnotherFederation() {
        // The secret is right, so only the client's own check of the server can fail this call.
        AccessToken foreign =
                new AccessToken(new CertificateAuthority().newToken().authority(), token.secret());
        assertThatThrownBy(() ->
                        call(TlsContexts.forClient(foreign), ClientsGrpc.getPingMethod(), Empty.getDefaultInstance()))
                .hasMessageContaining("another federation");
    }

    @Test
    void aCertificateFromAnotherAuthorityIsNoPeer() throws IOException {
        NodeCredentials forged = new CertificateAuthority().issue("peer", List.of(HOST), folder.resolve("forged"));
        ChannelCredentials who = TlsContexts.forPeer(
                new NodeCredentials(credentials.authority(), forged.certificate(), forged.key(), forged.sealKey()));
        assertThatThrownBy(() -> health(who)).isInstanceOf(TrixelException.class);
    }
}
