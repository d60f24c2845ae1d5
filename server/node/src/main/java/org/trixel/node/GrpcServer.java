package org.trixel.node;

import io.grpc.BindableService;
import io.grpc.Codec;
import io.grpc.DecompressorRegistry;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.node.auth.AccessRole;
import org.trixel.node.auth.AuthInterceptor;
import org.trixel.node.auth.Principal;
import org.trixel.node.metrics.MetricSink;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.node.rpc.admission.AdmissionControl;
import org.trixel.node.rpc.admission.CallExecutors;
import org.trixel.node.rpc.admission.InboundConnections;
import org.trixel.node.rpc.admission.KnownFieldsMarshaller;
import org.trixel.node.rpc.admission.RequestLimits;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.node.wan.WanScheduler;
import org.trixel.protocol.rpc.NodeConnection;
import org.trixel.protocol.security.NodeCredentials;
import org.trixel.protocol.security.TlsContexts;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.LinksGrpc;
import org.trixel.protocol.v1.PeersGrpc;

/**
 * The node's one gRPC port, for clients and peers alike, over TLS. A call passes the {@link AuthInterceptor}, the
 * {@link DiskFence} and
 * {@link AdmissionControl}, and then reaches its handler in the {@link RpcRoutes}. The catalog's calls go to the
 * catalog's own service, and paced calls from other sites to the {@link WanScheduler}, which unwraps them.
 */
public final class GrpcServer implements AutoCloseable {
    /** With less than a few messages' worth, a handler and the socket's thread would take turns. */
    private static final int BUFFERED_BYTES = 256 << 10;

    /** Longer than our own callers keep an idle connection. */
    private static final int MAX_IDLE_MINUTES = 15;

    private final InboundConnections connections;
    private final Server server;
    private final AdmissionControl admission;
    private final InProcessCalls inProcess;

    public GrpcServer(
            String address,
            Member self,
            Supplier<Federation> members,
            Predicate<String> isRevoked,
            Supplier<Optional<String>> diskFault,
            NodeCredentials credentials,
            BiFunction<String, String, Principal.Client> clients,
            RpcRoutes routes,
            WanScheduler wanScheduler,
            ParentBudget heap,
            BindableService catalog,
            ServerServiceDefinition... others)
            throws IOException {
        ServerServiceDefinition catalogService = catalog.bindService();
        catalogService.getServiceDescriptor().getMethods().forEach(method -> routes.external(method, AccessRole.PEER));
        routes.external(LinksGrpc.getPacedCallMethod(), AccessRole.PEER);
        long heapBytes = Runtime.getRuntime().maxMemory();
        RequestLimits limits = new RequestLimits(heapBytes, heap, routes::classOf);
        connections = new InboundConnections(
                heapBytes,
                // A node that has left is limited as any stranger is.
                connection -> AuthInterceptor.nameOf(connection)
                        .filter(name -> !members.get().hasLeft(name) && !isRevoked.test(name)),
                name -> members.get()
                        .find(name)
                        .filter(peer -> !peer.site().equals(self.site()))
                        .isPresent());
        routes.countClientsBy(connections::clientCount);
        admission = new AdmissionControl(limits);
        DiskFence fence = new DiskFence(self, diskFault);
        inProcess = new InProcessCalls(fence, admission, routes);
        server = connections
                .install(NettyServerBuilder.forAddress(
                        new InetSocketAddress(address, self.port()), TlsContexts.forServer(credentials)))
                .directExecutor()
                .callExecutor(new CallExecutors())
                .maxInboundMessageSize(NodeConnection.MAX_MESSAGE_BYTES)
                // A compressed request could be of any size.
                .decompressorRegistry(DecompressorRegistry.emptyInstance().with(Codec.Identity.NONE, false))
                .maxConnectionIdle(MAX_IDLE_MINUTES, TimeUnit.MINUTES)
                // Frees what a frozen or vanished caller holds up.
                .keepAliveTime(15, TimeUnit.SECONDS)
                .keepAliveTimeout(45, TimeUnit.SECONDS)
                .permitKeepAliveTime(5, TimeUnit.SECONDS)
                .permitKeepAliveWithoutCalls(true)
                .addService(ServerInterceptors.useInputStreamMessages(
                        KnownFieldsMarshaller.forRequests(define(ClientsGrpc.getServiceDescriptor(), routes))))
                .addService(define(PeersGrpc.getServiceDescriptor(), routes))
                .addService(ServerServiceDefinition.builder(LinksGrpc.getServiceDescriptor())
                        .addMethod(
                                LinksGrpc.getPacedCallMethod(),
                                (call, _) -> wanScheduler.serve(
                                        call, (Principal.Peer) AuthInterceptor.caller(), routes, limits))
                        .build())
                .addService(catalogService)
                .addServices(List.of(others))
                .intercept(admission)
                .intercept(fence)
                // The last is the first to see a call.
                .intercept(new AuthInterceptor(members, isRevoked, self, clients, routes::roleOf))
                .build()
                .start();
    }

    InProcessCalls inProcess() {
        return inProcess;
    }

    void report(MetricSink metrics) {
        metrics.gauge("trixel_client_connections", "Clients' connections to the main port.", connections.clientCount());
        metrics.gauge(
                "trixel_client_calls", "Clients' calls and HTTP requests that are under way.", admission.clientCalls());
    }

    private static ServerServiceDefinition define(ServiceDescriptor service, RpcRoutes routes) {
        ServerServiceDefinition.Builder definition = ServerServiceDefinition.builder(service);
        service.getMethods().forEach(method -> route(definition, method, routes));
        return definition.build();
    }

    private static <Q, R> void route(
            ServerServiceDefinition.Builder definition, MethodDescriptor<Q, R> method, RpcRoutes routes) {
        // A method that no part has registered stops the node from starting.
        var _ = routes.roleOf(method);
        definition.addMethod(method, (call, _) -> {
            call.setOnReadyThreshold(BUFFERED_BYTES);
            return routes.serve(call, AuthInterceptor.caller());
        });
    }

    @Override
    public void close() {
        server.shutdownNow();
        connections.close();
    }
}
