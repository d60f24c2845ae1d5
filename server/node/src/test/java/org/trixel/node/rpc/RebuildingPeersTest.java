package org.trixel.node.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.node.rpc.FakeNetwork.A2;
import static org.trixel.node.rpc.FakeNetwork.B1;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.LocalHealth;

class RebuildingPeersTest {
    private final Queue<Runnable> pings = new ArrayDeque<>();

    private RebuildingPeers peers(Duration timeToLive, Predicate<Member> ask) {
        return new RebuildingPeers(ask, new LocalHealth(), pings::add, timeToLive);
    }

    @Test
    void aNodeIsAskedOnceHoweverOftenItLeavesItemsUnanswered() {
        RebuildingPeers peers = peers(Duration.ofHours(1), A2::equals);
        assertThat(peers.contains(A2)).isFalse();
        assertThat(pings).isEmpty();

        for (int round = 0; round < 2; round++) {
            peers.check(A2);
            peers.check(A2);
            peers.check(B1);
            assertThat(pings).hasSize(round == 0 ? 2 : 0);
            pings.forEach(Runnable::run);
            pings.clear();
        }
        assertThat(peers.contains(A2)).isTrue();
        assertThat(peers.contains(B1)).isFalse();
    }

    @Test
    void anOldAnswerCountsOnlyWhileItIsBeingRefreshed() {
        RebuildingPeers peers = peers(Duration.ZERO, _ -> true);
        peers.check(A2);
        pings.remove().run();

        peers.check(A2);
        assertThat(peers.contains(A2)).isTrue();
        pings.remove().run();
        assertThat(peers.contains(A2)).isFalse();
        assertThat(pings).isEmpty();
    }

    @Test
    void aNodeThatDoesNotAnswerIsNotTakenToBeRebuilding() {
        RebuildingPeers peers = peers(Duration.ofHours(1), _ -> {
            throw new TrixelException(ErrorCode.NODE_UNREACHABLE, "gone");
        });
        peers.check(A2);
        pings.remove().run();
        assertThat(peers.contains(A2)).isFalse();
    }
}
