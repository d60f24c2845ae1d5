package org.trixel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.v1.MemberList;
import org.trixel.protocol.v1.MembersRequest;
import org.trixel.protocol.v1.NodeStatus;
import org.trixel.protocol.v1.Pong;

class MembersTest {
    @Test
    void aDrainWaitsWhilePiecesArriveThoughNoSlotHasMoved() {
        assertThat(drain(900, 800, 700)).allMatch(Members::holdsNothing);
    }

    @Test
    void piecesOfNewIngestsDoNotKeepAStuckDrainWaiting() {
        assertThatThrownBy(() -> drain(5, 0, 5, 0)).hasMessageContaining("stuck");
    }

    /** Its last slot moves after these reports. The timeout is shorter than one poll, so each must show progress. */
    private static List<NodeStatus> drain(long... piecesAwaited) {
        Iterator<Long> reports = LongStream.of(piecesAwaited).iterator();
        Dialer dialer = (_, _) -> new ScriptedLine(request -> request instanceof MembersRequest
                ? report(reports)
                : Pong.newBuilder().setReady(true).build());
        try (Nodes nodes = new Nodes(List.of("a:1"), dialer)) {
            return new Members(nodes, Duration.ofMillis(100)).drain(List.of("leaver"), _ -> {});
        }
    }

    private static MemberList report(Iterator<Long> piecesAwaited) {
        MemberList.Builder list = MemberList.newBuilder();
        list.addNodesBuilder().setDraining(true).setSlots(piecesAwaited.hasNext() ? 1 : 0);
        if (piecesAwaited.hasNext()) {
            list.putPiecesAwaited("taker", piecesAwaited.next());
        }
        return list.build();
    }
}
