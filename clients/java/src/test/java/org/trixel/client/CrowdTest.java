package org.trixel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.Confirmation;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.FetchRequest;
import org.trixel.protocol.v1.Pong;
import org.trixel.protocol.v1.ResultFrame;
import org.trixel.protocol.v1.SubmitRequest;

/** Many clients, or many requests, at a federation of three sites of 333 nodes. All list the nodes in one order. */
@Timeout(60)
class CrowdTest {
    private static final int SITE = 333;
    private static final List<String> URLS =
            IntStream.range(0, 3 * SITE).mapToObj(node -> "node:" + (node + 1)).toList();

    private final Multiset<Integer> connections = ConcurrentHashMultiset.create();
    private final Set<Integer> called = ConcurrentHashMap.newKeySet();
    private final AtomicInteger requests = new AtomicInteger();
    private volatile IntPredicate isDead = _ -> false;
    private volatile IntPredicate isFrozen = _ -> false;
    private volatile boolean isBusy;
    private volatile boolean lacksCatalog;

    private FailoverNodes client() {
        return new FailoverNodes(URLS, (_, port) -> {
            connections.add(port - 1);
            return new ScriptedChannel(request -> answer(port - 1, request));
        });
    }

    private Object answer(int node, Object request) {
        called.add(node);
        if (isDead.test(node)) {
            throw new TrixelException(ErrorCode.NODE_UNREACHABLE, "Connection refused");
        } else if (isFrozen.test(node)) {
            return ScriptedChannel.NEVER;
        } else if (request instanceof Empty) {
            return Pong.newBuilder()
                    .setReady(true)
                    .setLacksCatalog(lacksCatalog)
                    .setSite("site" + node / SITE)
                    .setSiteSize(SITE)
                    .setPlaceInSite(node % SITE)
                    .setClientConnections(connections.count(node))
                    .build();
        }
        requests.incrementAndGet();
        if (isBusy) {
            throw new TrixelException(ErrorCode.OVERLOADED, "Too busy").retryAfter(Duration.ofSeconds(1));
        }
        return request instanceof FetchRequest
                ? ResultFrame.getDefaultInstance()
                : Confirmation.newBuilder().setSnapshot(node).build();
    }

    private static int nodeThatServes(FailoverNodes client) {
        return (int) client.call(
                        ClientsGrpc.getSubmitMethod(), _ -> SubmitRequest.getDefaultInstance(), Duration.ofSeconds(4))
                .getSnapshot();
    }

    @Test
    void clientsSpreadOverTheirOwnSite() {
        Multiset<Integer> served = ConcurrentHashMultiset.create();
        IntStream.range(0, 500).forEach(_ -> served.add(nodeThatServes(client())));
        assertThat(served.elementSet())
                .hasSizeGreaterThan(200)
                .allMatch(node -> node < SITE && served.count(node) < 10);
    }

    @Test
    void aClientWhoseSiteIsDeadAsksFewOfItsNodes() {
        isDead = node -> node < SITE;
        assertThat(nodeThatServes(client())).isGreaterThanOrEqualTo(SITE);
        assertThat(called).hasSizeLessThan(10);
    }

    @Test
    void theLastLivingNodeIsFound() {
        isDead = node -> node != 500;
        assertThat(nodeThatServes(client())).isEqualTo(500);
    }

    @Test
    void duringAnElectionAClientAsksOnlyASample() {
        lacksCatalog = true;
        assertThat(nodeThatServes(client())).isZero();
        assertThat(called).hasSize(NodeSearch.SAMPLE);
    }

    @Test
    void aFrozenSiteIsLeftBeforeAnyPingHasFailed() {
        FailoverNodes client = client();
        assertThat(nodeThatServes(client)).isZero();
        isFrozen = node -> node < SITE;
        AtomicInteger tries = new AtomicInteger();
        client.withFailover(client.deadline(Duration.ofSeconds(30), ProgressListener.NONE), node -> {
            try {
                node.call(ClientsGrpc.getSubmitMethod(), SubmitRequest.getDefaultInstance(), _ -> {});
            } finally {
                assertThat(node.wasSilent()).isEqualTo(tries.incrementAndGet() == 1);
            }
        });
        assertThat(nodeThatServes(client)).isGreaterThanOrEqualTo(SITE);
        assertThat(called).hasSizeLessThan(NodeSearch.SAMPLE);
    }

    @Test
    void aClientThatKnowsItsNodeAsPromptTakesALateJobToANeighbour() {
        FailoverNodes client = client();
        AtomicInteger tries = new AtomicInteger();
        Runnable job =
                () -> client.withFailover(client.deadline(Duration.ofSeconds(30), ProgressListener.NONE), node -> {
                    tries.incrementAndGet();
                    node.call(ClientsGrpc.getFetchMethod(), FetchRequest.getDefaultInstance(), _ -> {});
                });
        IntStream.range(0, ReplyTimes.JOBS).forEach(_ -> job.run());
        isFrozen = node -> node == 0;

        job.run();

        assertThat(tries).hasValue(ReplyTimes.JOBS + 2);
        assertThat(nodeThatServes(client)).isBetween(1, SITE - 1);
    }

    @Test
    void aRefusedRequestWaitsAsItIsToldAndStaysAtItsSite() {
        isBusy = true;
        assertThatThrownBy(() -> nodeThatServes(client()))
                .isInstanceOfSatisfying(
                        TrixelException.class, e -> assertThat(e.retryAfter()).contains(Duration.ofSeconds(1)));
        assertThat(requests.get()).isBetween(2, 5);
        assertThat(called).hasSizeLessThan(8).allMatch(node -> node < SITE);
    }

    @Test
    void theRetriesOfAFloodAreFew() {
        isBusy = true;
        FailoverNodes client = client();
        Stopwatch time = new Stopwatch();
        TaskGroup.tryEach(
                IntStream.range(0, 3000).boxed().toList(), Duration.ofMinutes(1), _ -> nodeThatServes(client));
        assertThat(requests.get())
                .isBetween(
                        3000 + RetryBudget.BURST,
                        3002 + RetryBudget.BURST + 2 * (int) time.elapsed().toSeconds());
    }
}
