package org.trixel.node.query.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.node.auth.AccessRole.PEER;
import static org.trixel.node.rpc.FakeNetwork.A2;
import static org.trixel.node.rpc.FakeNetwork.B1;
import static org.trixel.node.rpc.FakeNetwork.B2;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.node.rpc.FakeNetwork;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.MergeRequest;
import org.trixel.protocol.v1.PeersGrpc;

class ChunkDispatcherTest {
    @Test
    void afterOneSilentMergerTheChunkIsMergedHere() {
        FakeNetwork network = new FakeNetwork();
        AtomicInteger calls = new AtomicInteger();
        network.routes.stream(PeersGrpc.getMergeMethod(), PEER, (_, _, _) -> {
            calls.incrementAndGet();
            InterruptibleWaits.sleep(Duration.ofMillis(2100));
            throw new TrixelException(ErrorCode.NODE_UNREACHABLE, "It has stopped answering.");
        });
        ChunkDispatcher dispatcher = new ChunkDispatcher(
                network,
                new MergerPlacement(network.self(), List.of(B1, B2, A2), Optional.empty(), Optional::empty),
                () -> Optional.of(() -> {}),
                new JobTrafficCounter(network));

        assertThatThrownBy(() -> dispatcher.mergeAll(IntStream.of(0), MergeRequest.getDefaultInstance(), _ -> _ -> {}))
                .hasMessageContaining("stopped answering");

        assertThat(calls).as("the first merger, and this node").hasValue(2);
    }
}
