package org.trixel.node.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.reflect.Reflection;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tiling;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.LocalHealth;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.Parcel;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.ScanRequest;

/** On one-core machines under a load, a node's own sockets held up all its pings for seconds, while its timers ran on time. */
@Timeout(60)
class CongestionTest {
    private static final Duration DELAY = Duration.ofSeconds(9);
    private static final List<Member> NODES = IntStream.range(0, 40)
            .mapToObj(node -> new Member("n" + node, node < 20 ? "a" : "b", "n" + node, 1, 2))
            .toList();

    private final LocalHealth health = new LocalHealth();

    @Test
    void aNodeWhoseCallsAreAllLateBlamesNobody() {
        try (GrpcNetwork network = networkThatDelays(_ -> true)) {
            TaskGroup.forEach(NODES.subList(1, 20), node -> store(network, node));
            assertThat(NODES).noneMatch(network::isSuspect);
        }
    }

    @Test
    void norIfItsOnlyCallIsToAnotherSite() {
        try (GrpcNetwork network = networkThatDelays(_ -> true)) {
            store(network, network.peersAt(NODES.getLast().site()).getFirst());
            assertThat(NODES).noneMatch(network::isSuspect);
        }
    }

    @Test
    void aSiteAndTwoNodesThatAloneAreLateAreGivenUp() {
        List<Member> late = NODES.subList(18, 40);
        try (GrpcNetwork network = networkThatDelays(
                host -> late.stream().anyMatch(node -> node.host().equals(host)))) {
            TaskGroup.forEach(
                    late,
                    node -> assertThatThrownBy(() -> store(network, node)).hasMessageContaining("stopped answering"));
            assertThat(health.factor()).isEqualTo(1);
        }
    }

    @Test
    void soIsARackWhileTheRestOfItsSiteAnswers() {
        List<Member> rack = NODES.subList(6, 11);
        try (GrpcNetwork network = networkThatDelays(
                host -> rack.stream().anyMatch(node -> node.host().equals(host)))) {
            TaskGroup.forEach(
                    rack,
                    node -> assertThatThrownBy(() -> store(network, node)).hasMessageContaining("stopped answering"));

            assertThat(health.factor()).isEqualTo(1);
        }
    }

    @Test
    void aScanAtALargeSiteIsGivenUpThoughItIsLookedAtSeldom() {
        try (GrpcNetwork network = networkThatDelays(NODES, "n7"::equals, Duration.ofMinutes(1))) {
            assertThatThrownBy(() ->
                            network.call(NODES.get(7), PeersGrpc.getScanMethod(), ScanRequest.getDefaultInstance()))
                    .hasMessageContaining("stopped answering");
        }
    }

    @Test
    void inALargeFederationAFirstContactMayTakeSeconds() {
        List<Member> many = IntStream.range(0, 300)
                .mapToObj(node -> new Member("n" + node, "a", "n" + node, 1, 2))
                .toList();
        try (GrpcNetwork network = networkThatDelays(many, "n7"::equals, Duration.ofSeconds(5))) {
            store(network, many.get(7));

            assertThat(many).noneMatch(network::isSuspect);
        }
    }

    @Test
    void ofALargeSiteThatSeemsDeadOnlyAFewNodesAreTriedAtOnce() {
        List<Member> many = IntStream.range(0, 100)
                .mapToObj(node -> new Member("n" + node, node < 6 ? "a" : "b", "n" + node, 1, 2))
                .toList();
        List<Member> far = many.subList(6, 100);
        Federation federation = new Federation(many, Tiling.DEFAULT);
        try (GrpcNetwork network = networkThatDelays(
                many, host -> far.stream().anyMatch(node -> node.host().equals(host)), Duration.ofMinutes(1))) {
            network.follow(Reflection.newProxy(CatalogView.class, (_, method, _) -> switch (method.getName()) {
                case "format" -> 7;
                case "voters" -> List.of();
                default -> federation;
            }));
            List<Member> gateways = network.peersAt("b");
            TaskGroup.forEach(
                    gateways,
                    node -> assertThatThrownBy(() -> store(network, node)).hasMessageContaining("answer"));
            Set<Member> tried = ConcurrentHashMap.newKeySet();

            TaskGroup.forEach(far, node -> {
                if (String.valueOf(catchThrowable(() -> store(network, node))).contains("stopped answering")) {
                    tried.add(node);
                }
            });

            assertThat(tried).containsAll(gateways).hasSizeLessThanOrEqualTo(gateways.size() + 4);
        }
    }

    private static void store(GrpcNetwork network, Member node) {
        var _ = network.call(node, PeersGrpc.getStoreMethod(), Parcel.getDefaultInstance());
    }

    private GrpcNetwork networkThatDelays(Predicate<String> isLate) {
        return networkThatDelays(NODES, isLate, DELAY);
    }

    private GrpcNetwork networkThatDelays(List<Member> nodes, Predicate<String> isLate, Duration delay) {
        Dialer dialer = new Dialer() {
            @Override
            public CloseableChannel dial(String host, int port) {
                return new SlowChannel(isLate.test(host) ? delay : Duration.ZERO);
            }

            @Override
            public LocalHealth health() {
                return health;
            }
        };
        return new GrpcNetwork(new Federation(nodes, Tiling.DEFAULT), nodes.getFirst(), dialer, new RpcRoutes(), 1e9);
    }

    /** Answers each call with an empty message. */
    private static final class SlowChannel extends Dialer.CloseableChannel {
        private final Duration delay;

        SlowChannel(Duration delay) {
            this.delay = delay;
        }

        @Override
        public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
            return new ClientCall<>() {
                @Override
                public void start(Listener<R> caller, Metadata headers) {
                    Thread.startVirtualThread(() -> {
                        InterruptibleWaits.sleep(delay);
                        caller.onMessage(method.parseResponse(InputStream.nullInputStream()));
                        caller.onClose(Status.OK, new Metadata());
                    });
                }

                @Override
                public void sendMessage(Q request) {}

                @Override
                public void request(int more) {}

                @Override
                public void cancel(String message, Throwable cause) {}

                @Override
                public void halfClose() {}
            };
        }

        @Override
        public String authority() {
            return "node";
        }

        @Override
        public void close() {}
    }
}
