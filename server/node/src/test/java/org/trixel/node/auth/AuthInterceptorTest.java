package org.trixel.node.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.node.auth.AccessRole.CLIENT;
import static org.trixel.node.auth.AccessRole.OPERATOR;
import static org.trixel.node.auth.AccessRole.PEER;
import static org.trixel.node.auth.AccessRole.WRITER;

import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.ClientCall;
import io.grpc.InsecureChannelCredentials;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServiceDescriptor;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.catalog.v1.Bootstrap;
import org.trixel.catalog.v1.CatalogPeerGrpc;
import org.trixel.catalog.v1.DescribePeerRequest;
import org.trixel.catalog.v1.Description;
import org.trixel.catalog.v1.Standing;
import org.trixel.catalog.v1.SurveyRequest;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tiling;
import org.trixel.model.user.UserNames;
import org.trixel.node.GrpcServer;
import org.trixel.node.RealRoutes;
import org.trixel.node.rpc.RpcRoutes;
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
import org.trixel.protocol.v1.DropRequest;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.HealthRequest;
import org.trixel.protocol.v1.LinksGrpc;
import org.trixel.protocol.v1.NodeStatus;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Pong;
import org.trixel.protocol.v1.User;
import org.trixel.protocol.v1.UserChange;
import org.trixel.testing.catalog.UnreplicatedCatalog;

/** Who may call what, over real sockets and TLS. */
class AuthInterceptorTest {
    private static final String HOST = "127.0.0.1";

    @TempDir
    Path folder;

    private final CertificateAuthority authority = new CertificateAuthority();
    private final AccessToken token = authority.newToken();
    private final AccessToken otherToken = authority.newToken();
    private final AccessToken operatorToken = authority.newToken();
    private final RpcRoutes routes = new RpcRoutes();
    private final List<DescribePeerRequest> questions = new CopyOnWriteArrayList<>();
    private final Semaphore checks = new Semaphore(0);
    private volatile Federation federation;
    private Member self;
    private NodeCredentials credentials;
    private WanScheduler wanScheduler;
    private GrpcServer server;
    private UnreplicatedCatalog catalog;

    @BeforeEach
    void serve() throws IOException {
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.ofLiteral(HOST))) {
            self = new Member("self", "site", HOST, free.getLocalPort(), 1);
        }
        RealRoutes.register(routes, folder);
        // The roles stay those of a real node. The handlers become stubs.
        routedMethods().forEach(method -> stub(method, (_, _, _) -> {}));
        stub(ClientsGrpc.getPingMethod(), (_, _, replies) -> replies.accept(Pong.getDefaultInstance()));
        stub(
                PeersGrpc.getHealthMethod(),
                RpcRoutes.forPeers((caller, _, replies) -> replies.accept(
                        NodeStatus.newBuilder().setName(caller.name()).build())));
        credentials = authority.issue("self", List.of(HOST), folder);
        federation = new Federation(
                        List.of(
                                self,
                                new Member("peer", "site", HOST, 1, 1),
                                new Member("revoked", "site", HOST, 3, 3)),
                        Tiling.DEFAULT)
                .without(new Member("gone", "site", HOST, 2, 2));
        wanScheduler = new WanScheduler(() -> federation, self, Dialer.with(TlsContexts.forPeer(credentials)));
        catalog = new UnreplicatedCatalog(folder.resolve("users"), federation);
        routes.checkCallersAgainBy(new Permissions(catalog)::checkActive);
        server = new GrpcServer(
                HOST,
                self,
                () -> federation,
                name -> {
                    checks.release();
                    return name.equals("revoked");
                },
                Optional::empty,
                credentials,
                new Authenticator(TokenHashes.of(token, operatorToken), catalog)::authenticate,
                routes,
                wanScheduler,
                ParentBudget.ofThisHeap(() -> 0),
                new CatalogPeerGrpc.CatalogPeerImplBase() {
                    @Override
                    public void describe(DescribePeerRequest request, StreamObserver<Description> reply) {
                        questions.add(request);
                        reply.onNext(Description.newBuilder()
                                .setBootstrapId("ours")
                                .setSuccessor(Bootstrap.newBuilder().setId("ours"))
                                .setLeader("self")
                                .build());
                        reply.onCompleted();
                    }

                    @Override
                    public void survey(SurveyRequest request, StreamObserver<Standing> reply) {
                        reply.onNext(Standing.getDefaultInstance());
                        reply.onCompleted();
                    }
                });
    }

    private static Stream<MethodDescriptor<?, ?>> routedMethods() {
        return methodsOf(ClientsGrpc.getServiceDescriptor(), PeersGrpc.getServiceDescriptor());
    }

    private static Stream<MethodDescriptor<?, ?>> allMethods() {
        return Stream.concat(
                routedMethods(), methodsOf(LinksGrpc.getServiceDescriptor(), CatalogPeerGrpc.getServiceDescriptor()));
    }

    private static Stream<MethodDescriptor<?, ?>> methodsOf(ServiceDescriptor... services) {
        return Stream.of(services).flatMap(service -> service.getMethods().stream());
    }

    private <Q, R> void stub(MethodDescriptor<Q, R> method, RpcRoutes.Handler<Q, R> handler) {
        routes.stream(method, routes.roleOf(method), handler);
    }

    @AfterEach
    void stop() {
        server.close();
        wanScheduler.close();
        catalog.close();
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

    /** Whether the method refuses the caller so. An empty request that gets past that may fail in other ways. */
    private <Q, R> boolean refuses(MethodDescriptor<Q, R> method, NodeConnection caller, ErrorCode code) {
        try {
            caller.stream(method, method.parseRequest(InputStream.nullInputStream()), _ -> {});
            return false;
        } catch (TrixelException e) {
            return e.code() == code;
        }
    }

    private List<MethodDescriptor<?, ?>> methodsThatAdmit(ChannelCredentials who) {
        try (NodeConnection caller = new NodeConnection("self", HOST, self.port(), Dialer.with(who), () -> {})) {
            boolean isKnown = !refuses(ClientsGrpc.getPingMethod(), caller, ErrorCode.BAD_TOKEN);
            ErrorCode ofWrites = isKnown ? ErrorCode.FORBIDDEN : ErrorCode.BAD_TOKEN;
            return allMethods()
                    .filter(method ->
                            !refuses(method, caller, expectedRoleOf(method) == WRITER ? ofWrites : ErrorCode.BAD_TOKEN))
                    .toList();
        }
    }

    private static AccessRole expectedRoleOf(MethodDescriptor<?, ?> method) {
        if (!ClientsGrpc.SERVICE_NAME.equals(method.getServiceName())) {
            return PEER;
        }
        if (Set.of("Recover", "RecoverFrom").contains(method.getBareMethodName())) {
            return AccessRole.AUTHORITY;
        }
        if (Set.of(
                        "ChangeTag",
                        "ChangeUser",
                        "ListUsers",
                        "ReadAudit",
                        "ChangeMembers",
                        "DropDataset",
                        "FinalizeUpgrade",
                        "SplitTiles",
                        "Backup",
                        "ReleaseBackups",
                        "RestoreDataset")
                .contains(method.getBareMethodName())) {
            return OPERATOR;
        }
        return Set.of(
                                "AbortParts",
                                "AlterDataset",
                                "ChangeRights",
                                "CommitParts",
                                "CreateDataset",
                                "Delete",
                                "Ingest",
                                "ListLanes",
                                "Save")
                        .contains(method.getBareMethodName())
                ? WRITER
                : CLIENT;
    }

    private static List<MethodDescriptor<?, ?>> methodsFor(AccessRole... roles) {
        return allMethods()
                .filter(method -> List.of(roles).contains(expectedRoleOf(method)))
                .toList();
    }

    @Test
    void everyMethodOfEveryServiceHasItsRole() {
        allMethods()
                .forEach(method -> assertThat(routes.roleOf(method))
                        .as(method.getFullMethodName())
                        .isEqualTo(expectedRoleOf(method)));
    }

    @Test
    void everyMethodRefusesEachLesserCaller() {
        assertThat(methodsThatAdmit(TlsContexts.forClient(new AccessToken(token.authority(), otherToken.secret()))))
                .isEmpty();
        assertThat(methodsThatAdmit(TlsContexts.forClient(token))).isEqualTo(methodsFor(CLIENT, WRITER));
    }

    @Test
    void anOperatorsCallsNeedBothTokens() {
        assertThat(methodsThatAdmit(withOperatorToken(token, operatorToken)))
                .isEqualTo(methodsFor(CLIENT, WRITER, OPERATOR));
        assertThat(methodsThatAdmit(withOperatorToken(token, token))).isEqualTo(methodsFor(CLIENT, WRITER));
        assertThat(methodsThatAdmit(withOperatorToken(token, otherToken))).isEqualTo(methodsFor(CLIENT, WRITER));
        assertThat(methodsThatAdmit(withOperatorToken(operatorToken, operatorToken)))
                .isEmpty();
    }

    @Test
    void theAuthoritysKeyOpensRecoveryAndNothingElse() throws IOException {
        try (NodeConnection caller = new NodeConnection(
                "self", HOST, self.port(), Dialer.with(authority.credentialsAs(UserNames.AUTHORITY)), () -> {})) {
            assertThat(allMethods()
                            .filter(method -> !refuses(method, caller, ErrorCode.BAD_TOKEN))
                            .map(MethodDescriptor::getBareMethodName))
                    .containsExactlyInAnyOrder("Ping", "Recover", "RecoverFrom");
        }
    }

    private static ChannelCredentials withOperatorToken(AccessToken token, AccessToken operatorToken) {
        return TlsContexts.forClient(new ClientTokens(token, Optional.of(operatorToken)));
    }

    @Test
    void aTokenThatIsAheadOfTheNodeIsNotCalledFalseAndCostsNoWrite() {
        long before = catalog.view().index();
        assertShutOut(TlsContexts.forClient(token.drawForUser().withIndex(before + 1)), ErrorCode.NODE_UNREACHABLE);
        assertThat(catalog.view().index()).isEqualTo(before);
    }

    @Test
    void theOperatorsTokenIsTheWayBackInOnceEveryOperatorHasExpired() {
        AccessToken reader = addUser("reader", UserChange.Add.newBuilder().setRole(User.Role.READ));
        // Without an author, it is added at the start of 1970.
        var _ = addUser(
                "chief", UserChange.Add.newBuilder().setRole(User.Role.OPERATOR).setExpiresAfterMillis(1));
        assertThat(methodsThatAdmit(withOperatorToken(reader, operatorToken))).isEqualTo(methodsFor(CLIENT));

        catalog.access()
                .change(
                        UserChange.newBuilder()
                                .setName(UserNames.SHARED)
                                .setRevoke(UserChange.Revoke.getDefaultInstance())
                                .build(),
                        Duration.ZERO);
        assertThat(methodsThatAdmit(withOperatorToken(token, operatorToken))).isEmpty();
        assertThat(methodsThatAdmit(withOperatorToken(reader, operatorToken)))
                .isEqualTo(methodsFor(CLIENT, WRITER, OPERATOR));
    }

    private AccessToken addUser(String name, UserChange.Add.Builder add) {
        AccessToken drawn = token.drawForUser();
        return drawn.withIndex(catalog.access()
                .change(
                        UserChange.newBuilder()
                                .setName(name)
                                .setAdd(add.setTokenSha256(drawn.sha256()))
                                .build(),
                        Duration.ZERO));
    }

    @Test
    void aNodeIsNoOperator() throws IOException {
        ChannelCredentials peer = TlsContexts.forPeer(authority.issue("peer", List.of(HOST), folder));
        DropRequest drop = DropRequest.getDefaultInstance();
        assertFails(() -> call(peer, ClientsGrpc.getDropDatasetMethod(), drop), ErrorCode.BAD_TOKEN);
    }

    @Test
    void aTokenOpensOnlyTheClientsCalls() {
        assertThat(call(TlsContexts.forClient(token), ClientsGrpc.getPingMethod(), Empty.getDefaultInstance()))
                .isNotNull();
        assertFails(() -> health(TlsContexts.forClient(token)), ErrorCode.BAD_TOKEN);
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

    @ParameterizedTest
    @ValueSource(strings = {"gone", "revoked"})
    void aNodeThatHasLeftIsToldSoAndNothingElse(String name) throws IOException {
        ChannelCredentials gone = TlsContexts.forPeer(authority.issue(name, List.of(HOST), folder));
        DescribePeerRequest withdrawal =
                DescribePeerRequest.newBuilder().setWithdrawsSeat(true).build();

        assertThat(call(gone, CatalogPeerGrpc.getDescribeMethod(), withdrawal))
                .isEqualTo(Description.newBuilder()
                        .setAskerHasLeft(true)
                        .setBootstrapId("ours")
                        .setSuccessor(Bootstrap.newBuilder().setId("ours"))
                        .build());
        allMethods()
                .filter(method -> method != CatalogPeerGrpc.getDescribeMethod())
                .forEach(method -> assertFails(() -> callEmpty(gone, method), ErrorCode.NODE_UNREACHABLE));
        assertThat(questions).noneMatch(DescribePeerRequest::getWithdrawsSeat);
    }

    @Test
    void aCallThatWasOpenedBeforeARemovalDoesNotOutliveIt() throws Exception {
        Dialer peer = Dialer.with(TlsContexts.forPeer(authority.issue("peer", List.of(HOST), folder)));
        try (Dialer.CloseableChannel channel = peer.dial(HOST, self.port())) {
            // A streaming call sends its headers at once.
            ClientCall<SurveyRequest, Standing> survey = channel.newCall(
                    CatalogPeerGrpc.getSurveyMethod().toBuilder()
                            .setType(MethodDescriptor.MethodType.CLIENT_STREAMING)
                            .build(),
                    CallOptions.DEFAULT);
            CompletableFuture<Status> outcome = new CompletableFuture<>();
            survey.start(
                    new ClientCall.Listener<>() {
                        @Override
                        public void onClose(Status status, Metadata trailers) {
                            outcome.complete(status);
                        }
                    },
                    new Metadata());
            survey.request(1);
            assertThat(checks.tryAcquire(90, TimeUnit.SECONDS)).isTrue();
            federation = federation.without(federation.member("peer"));
            survey.sendMessage(SurveyRequest.getDefaultInstance());
            survey.halfClose();

            assertThat(outcome.get(90, TimeUnit.SECONDS).getDescription()).contains("does not count peer as a member");
        }
    }

    @Test
    void aNodeAsksOnlyUnderItsOwnName() throws IOException {
        ChannelCredentials peer = TlsContexts.forPeer(authority.issue("peer", List.of(HOST), folder));
        DescribePeerRequest.Builder question = DescribePeerRequest.newBuilder();

        question.getAskerAddressBuilder().setName("alias");
        assertFails(
                () -> call(peer, CatalogPeerGrpc.getDescribeMethod(), question.build()), ErrorCode.NODE_UNREACHABLE);
        assertThat(questions).isEmpty();
        question.getAskerAddressBuilder().setName("peer");
        assertThat(call(peer, CatalogPeerGrpc.getDescribeMethod(), question.build())
                        .getLeader())
                .isEqualTo("self");
    }

    private <Q, R> void callEmpty(ChannelCredentials who, MethodDescriptor<Q, R> method) {
        call(who, method, method.parseRequest(InputStream.nullInputStream()));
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
        ChannelCredentials who =
                TlsContexts.forPeer(new NodeCredentials(credentials.authority(), forged.certificate(), forged.key()));
        assertThatThrownBy(() -> health(who)).isInstanceOf(TrixelException.class);
    }
}
