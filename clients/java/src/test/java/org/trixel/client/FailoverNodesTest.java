package org.trixel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.NodeConnection;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.Confirmation;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.PartsRequest;
import org.trixel.protocol.v1.Pong;
import org.trixel.protocol.v1.SubmitRequest;

class FailoverNodesTest {
    private static ProgressDeadline deadline(Duration timeout) {
        return new ProgressDeadline(timeout, () -> 1, ProgressListener.NONE);
    }

    @Test
    void aSlowFirstHandshakeDoesNotCostTheFirstNodeItsPlace() {
        CompletableFuture<Boolean> farAnswered = new CompletableFuture<>();
        Dialer dialer = (host, _) -> new ScriptedChannel(request -> {
            if (host.equals("far")) {
                farAnswered.complete(true);
            } else if (!farAnswered.isDone()) {
                InterruptibleWaits.join(farAnswered);
                InterruptibleWaits.sleep(Duration.ofMillis(50));
            }
            return request instanceof Empty
                    ? Pong.newBuilder().setReady(true).setSite(host).build()
                    : Confirmation.newBuilder().setJob(host).build();
        });
        try (FailoverNodes nodes = new FailoverNodes(List.of("near:1", "far:1"), dialer)) {
            Confirmation reply = nodes.call(
                    ClientsGrpc.getSubmitMethod(), _ -> SubmitRequest.getDefaultInstance(), Duration.ofMinutes(1));
            assertThat(reply.getJob()).isEqualTo("near");
        }
    }

    @Test
    void aTokenIsRefusedIfMostNodesSaySoAndTheRestAreCutOff() {
        Dialer dialer = (host, _) -> new ScriptedChannel(_ -> {
            if (host.equals("refusing")) {
                throw new TrixelException(ErrorCode.BAD_TOKEN, "Revoked");
            }
            return Pong.newBuilder().setReady(true).setLacksCatalog(true).build();
        });
        try (FailoverNodes most = new FailoverNodes(List.of("alone:1", "refusing:1", "refusing:2"), dialer);
                FailoverNodes half = new FailoverNodes(List.of("alone:1", "refusing:1"), dialer)) {
            assertThatThrownBy(() -> most.withFailover(deadline(Duration.ofMinutes(1)), _ -> {}))
                    .hasMessage("Revoked");
            half.withFailover(
                    deadline(Duration.ofMinutes(1)),
                    node -> assertThat(node.waitMillis()).isPositive());
        }
    }

    @Test
    void aWriteIsWaitedForThoughItsNodeRefusesPingsMeanwhile() {
        AtomicInteger refusals = new AtomicInteger();
        Dialer dialer = (_, _) -> new ScriptedChannel(request -> {
            if (request instanceof PartsRequest) {
                return ScriptedChannel.NEVER;
            }
            refusals.incrementAndGet();
            throw new TrixelException(ErrorCode.BAD_TOKEN, "Revoked");
        });
        Runnable whenQuiet = () -> {
            if (refusals.get() >= 8) {
                throw new IllegalStateException("Still waiting");
            }
        };

        try (NodeConnection node = new NodeConnection("a", "a", 1, dialer, () -> {})) {
            assertThatThrownBy(() -> node.stream(
                            ClientsGrpc.getCommitPartsMethod(), PartsRequest.getDefaultInstance(), _ -> {}, whenQuiet))
                    .hasMessage("Still waiting");
        }
    }

    @Test
    void aWriteWhoseReplyWasLostIsNotCalledRefusedThoughAReadIs() {
        AtomicInteger calls = new AtomicInteger();
        Dialer dialer = (_, _) -> new ScriptedChannel(request -> {
            if (request instanceof Empty) {
                return Pong.newBuilder().setReady(true).build();
            }
            throw new TrixelException(
                    calls.incrementAndGet() % 2 == 1 ? ErrorCode.NODE_UNREACHABLE : ErrorCode.BAD_TOKEN, "Failed");
        });

        try (FailoverNodes nodes = new FailoverNodes(List.of("a:1"), dialer)) {
            assertThatThrownBy(() -> nodes.call(
                            ClientsGrpc.getCommitPartsMethod(),
                            _ -> PartsRequest.getDefaultInstance(),
                            Duration.ofMinutes(1)))
                    .isInstanceOfSatisfying(
                            TrixelException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CATALOG_UNAVAILABLE));
            assertThatThrownBy(() -> nodes.list(ClientsGrpc.getListUsersMethod(), 0, Duration.ofMinutes(1)))
                    .isInstanceOfSatisfying(
                            TrixelException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.BAD_TOKEN));
        }
    }

    /** A cold client on a busy machine takes seconds to find a node, which then had 1 ms to hear from the catalog. */
    @Test
    void aSlowSearchForANodeLeavesTheFirstTryItsTime() {
        Duration timeout = Duration.ofSeconds(2);
        Dialer dialer = (_, _) -> {
            InterruptibleWaits.sleep(timeout);
            return new ScriptedChannel(_ -> Pong.newBuilder().setReady(true).build());
        };
        ProgressDeadline deadline = deadline(timeout);
        try (FailoverNodes nodes = new FailoverNodes(List.of("a:1"), dialer)) {
            nodes.withFailover(deadline, node -> assertThat(node.waitMillis()).isGreaterThan(1));
        }
    }

    @Test
    void aNodeThatSaysItIsStarvedGetsALongerTryButNotBeyondTheTimeout() {
        Dialer dialer = (_, _) -> new ScriptedChannel(
                _ -> Pong.newBuilder().setReady(true).setTimeoutStretch(2).build());
        try (FailoverNodes nodes = new FailoverNodes(List.of("a:1"), dialer)) {
            ProgressDeadline deadline = deadline(Duration.ofMinutes(1));
            nodes.withFailover(deadline, node -> assertThat(node.waitMillis()).isGreaterThanOrEqualTo(8000));
            nodes.withFailover(
                    deadline(Duration.ofSeconds(5)),
                    node -> assertThat(node.waitMillis()).isLessThanOrEqualTo(5000));
        }
    }

    @Test
    void aColdClientWhoseFirstPingsAllRanOutSearchesOnceMore() {
        AtomicInteger pings = new AtomicInteger();
        Dialer dialer = (_, _) -> new ScriptedChannel(_ -> {
            if (pings.incrementAndGet() == 1) {
                InterruptibleWaits.sleep(Duration.ofMillis(2100));
                throw new TrixelException(ErrorCode.NODE_UNREACHABLE, "Deadline exceeded");
            }
            return Pong.newBuilder().setReady(true).build();
        });
        AtomicInteger tries = new AtomicInteger();
        try (FailoverNodes nodes = new FailoverNodes(List.of("a:1"), dialer)) {
            nodes.withFailover(deadline(Duration.ofSeconds(2)), _ -> tries.incrementAndGet());
        }
        assertThat(tries).hasValue(1);
    }

    @Test
    void aLongCallThatFailsAtTheFirstNodeGoesOnAtAnotherSite() {
        Dialer dialer = (host, _) -> new ScriptedChannel(
                _ -> Pong.newBuilder().setReady(true).setSite(host).build());
        Duration failbackAfter = Duration.ofSeconds(4);
        List<String> tried = new ArrayList<>();
        try (FailoverNodes nodes = new FailoverNodes(List.of("a:1", "b:1"), dialer, failbackAfter)) {
            nodes.withFailover(deadline(Duration.ofMinutes(1)), node -> {
                node.call(ClientsGrpc.getPingMethod(), Empty.getDefaultInstance(), pong -> tried.add(pong.getSite()));
                if (tried.size() == 1) {
                    InterruptibleWaits.sleep(failbackAfter);
                    throw new TrixelException(ErrorCode.TOO_FEW_COPIES, "Cut off");
                }
            });
        }
        assertThat(tried).hasSize(2).doesNotHaveDuplicates();
    }

    /** On a busy federation a large job waits minutes for its turn, and may outlive several coordinators. */
    @Test
    void aRequestThatWasQueuedAtNodesWhichThenDiedGoesOnAtTheNext() {
        AtomicInteger tries = new AtomicInteger();
        Dialer dialer = (_, _) ->
                new ScriptedChannel(_ -> Pong.newBuilder().setReady(true).build());
        try (FailoverNodes nodes = new FailoverNodes(List.of("a:1", "b:1", "c:1"), dialer)) {
            nodes.withFailover(deadline(Duration.ofSeconds(1)), _ -> {
                if (tries.incrementAndGet() <= 2) {
                    InterruptibleWaits.sleep(Duration.ofMillis(2100));
                    throw new TrixelException(ErrorCode.NODE_UNREACHABLE, "Connection reset");
                }
            });
        }
        assertThat(tries).hasValue(3);
    }

    @Test
    void aNodeOfAReleaseThatStatesNoFormatIsSentNoRequest() {
        List<Object> requests = new CopyOnWriteArrayList<>();
        Dialer dialer = (_, _) -> new ScriptedChannel(request -> {
            requests.add(request);
            return new ScriptedChannel.Verbatim(Pong.newBuilder().setReady(true).build());
        });
        try (TrixelClient client = new TrixelClient(List.of("old:1"), dialer, Duration.ofMinutes(1))) {
            assertThatThrownBy(() -> client.dropDataset("rain"))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_ARGUMENT)
                    .hasMessageContaining("old:1 runs a release before 0.3.0");
        }
        assertThat(requests).containsOnly(Empty.getDefaultInstance());
    }

    @Test
    void slowFailuresEndWithTheGrace() {
        AtomicInteger tries = new AtomicInteger();
        ProgressDeadline deadline =
                new ProgressDeadline(Duration.ofSeconds(2), Duration.ofSeconds(1), () -> 1, _ -> {});
        Dialer dialer = (_, _) ->
                new ScriptedChannel(_ -> Pong.newBuilder().setReady(true).build());
        try (FailoverNodes nodes = new FailoverNodes(List.of("a:1", "b:1", "c:1", "d:1"), dialer)) {
            assertThatThrownBy(() -> nodes.withFailover(deadline, _ -> {
                        assertThat(tries.incrementAndGet()).isLessThanOrEqualTo(4);
                        InterruptibleWaits.sleep(Duration.ofMillis(2100));
                        if (tries.get() == 2) {
                            deadline.progressed();
                        }
                        throw new TrixelException(ErrorCode.NODE_UNREACHABLE, "Connection reset");
                    }))
                    .hasMessage("Connection reset");
        }
        assertThat(tries).hasValue(4);
    }

    @Test
    void workThatIsAlwaysLostIsExcusedOnceForEachNode() {
        AtomicInteger tries = new AtomicInteger();
        ProgressDeadline deadline = deadline(Duration.ofSeconds(2));
        Dialer dialer = (_, _) ->
                new ScriptedChannel(_ -> Pong.newBuilder().setReady(true).build());
        try (FailoverNodes nodes = new FailoverNodes(List.of("a:1", "b:1"), dialer)) {
            assertThatThrownBy(() -> nodes.withFailover(deadline, _ -> {
                        assertThat(tries.incrementAndGet()).isLessThanOrEqualTo(3);
                        InterruptibleWaits.sleep(Duration.ofMillis(2100));
                        deadline.worked();
                        throw new TrixelException(ErrorCode.NODE_UNREACHABLE, "Connection reset");
                    }))
                    .hasMessage("Connection reset");
        }
        assertThat(tries).hasValue(3);
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aRequestEndsThoughItsNodeAnswersPingsAndNeverEndsTheCall() {
        Dialer dialer = (_, _) -> new ScriptedChannel(request -> request instanceof Empty
                ? Pong.newBuilder().setReady(true).build()
                : new ScriptedChannel.NoEnd(Confirmation.getDefaultInstance()));
        try (FailoverNodes nodes = new FailoverNodes(List.of("a:1"), dialer)) {
            assertThatThrownBy(() -> nodes.call(
                            ClientsGrpc.getSubmitMethod(),
                            _ -> SubmitRequest.getDefaultInstance(),
                            Duration.ofMillis(100)))
                    .hasMessageContaining("no progress");
        }
    }

    @Test
    void overloadIsNotBlamedOnACatalogThatTheLastTryLeftNoTime() {
        Dialer dialer = (_, _) ->
                new ScriptedChannel(_ -> Pong.newBuilder().setReady(true).build());
        AtomicInteger tries = new AtomicInteger();
        try (FailoverNodes nodes = new FailoverNodes(List.of("a:1"), dialer)) {
            assertThatThrownBy(() -> nodes.withFailover(deadline(Duration.ofMillis(700)), _ -> {
                        throw tries.getAndIncrement() == 0
                                ? new TrixelException(ErrorCode.OVERLOADED, "Too busy")
                                : new TrixelException(ErrorCode.CATALOG_UNAVAILABLE, "No answer");
                    }))
                    .hasMessage("Too busy");
        }
    }

    @Test
    void aRequestEndsThoughEveryNodeAnswersPingsAndDropsCalls() {
        Dialer dialer = (_, _) ->
                new ScriptedChannel(_ -> Pong.newBuilder().setReady(true).build());
        try (FailoverNodes nodes = new FailoverNodes(List.of("a:1", "b:1"), dialer)) {
            assertThatThrownBy(() -> nodes.withFailover(deadline(Duration.ofMillis(500)), _ -> {
                        throw new TrixelException(ErrorCode.NODE_UNREACHABLE, "Connection reset");
                    }))
                    .hasMessage("Connection reset");
        }
    }

    @Test
    void cellsAreSentToFullDisksOnlyAsOftenAsFitsInTheTimeout() {
        Dialer dialer = (_, _) ->
                new ScriptedChannel(_ -> Pong.newBuilder().setReady(true).build());
        ProgressDeadline deadline = deadline(Duration.ofMinutes(35));
        AtomicInteger tries = new AtomicInteger();
        try (FailoverNodes nodes = new FailoverNodes(List.of("a:1"), dialer)) {
            assertThatThrownBy(() -> nodes.withFailover(deadline, node -> {
                        tries.incrementAndGet();
                        node.openSilent(ClientsGrpc.getIngestMethod()).close();
                        // Ten minutes pass in sending.
                        deadline.waitedBefore(Duration.ofMinutes(10));
                        deadline.workedSilently(Duration.ofMinutes(10));
                        throw new TrixelException(ErrorCode.TOO_FEW_COPIES, "The disks of [a] are full.");
                    }))
                    .hasMessageContaining("full");
        }
        assertThat(tries).hasValue(2);
    }

    @Test
    void fullDisksAreNotBlamedOnACatalogThatTheLastTryLeftNoTime() {
        Dialer dialer = (_, _) ->
                new ScriptedChannel(_ -> Pong.newBuilder().setReady(true).build());
        AtomicInteger tries = new AtomicInteger();
        try (FailoverNodes nodes = new FailoverNodes(List.of("a:1"), dialer)) {
            assertThatThrownBy(() -> nodes.withFailover(deadline(Duration.ofMillis(700)), _ -> {
                        throw tries.getAndIncrement() == 0
                                ? new TrixelException(ErrorCode.DISK_FULL, "Full")
                                : new TrixelException(ErrorCode.CATALOG_UNAVAILABLE, "No answer");
                    }))
                    .hasMessage("Full");
        }
    }
}
