package org.trixel.node.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.node.rpc.FakeNetwork.A1;
import static org.trixel.node.rpc.FakeNetwork.A2;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trixel.model.federation.Member;

class OutstandingRequestsTest {
    private final OutstandingRequests outstandingRequests = new OutstandingRequests();

    private List<Member> deal(int first, int end) {
        List<Member> dealt = new ArrayList<>();
        IntStream.range(first, end)
                .forEach(item -> dealt.add(outstandingRequests
                        .choose(item, List.of(A1, A2), node -> Collections.frequency(dealt, node))
                        .orElseThrow()));
        return dealt;
    }

    @Test
    void idleTwinsGetHalfEach() {
        assertThat(Collections.frequency(deal(0, 100), A1)).isEqualTo(50);
    }

    @Test
    void busyTwinsEachKeepToTheSameItems() {
        outstandingRequests.asked(A1, 1000);
        outstandingRequests.asked(A2, 950);
        assertThat(deal(0, 100).subList(33, 100)).isEqualTo(deal(33, 100)).contains(A1, A2);
    }

    @Test
    void aTwinThatOthersKeepBusyIsSparedAFewItemsButNotAWholeLargeRequest() {
        outstandingRequests.waited(A1, Duration.ofSeconds(2));

        assertThat(deal(0, 3)).containsOnly(A2);
        assertThat(Collections.frequency(deal(0, 100), A1)).isBetween(47, 49);
    }

    @Test
    void aTwinThatReportsALongQueueIsSparedUntilItReportsAShortOne() {
        List<Member> before = deal(0, 20);
        outstandingRequests.reported(A1, 300);
        outstandingRequests.reported(A2, 6);
        assertThat(deal(0, 20)).containsOnly(A2);
        outstandingRequests.reported(A1, 9);
        assertThat(deal(0, 20)).isEqualTo(before);
    }

    @Test
    void shortWaitsMoveNoItemFromItsFavourite() {
        List<Member> before = deal(0, 100);

        outstandingRequests.waited(A1, Duration.ofMillis(200));

        assertThat(deal(0, 100)).isEqualTo(before);
    }

    @Test
    void aTwinThatIsFarBehindGetsNothingUntilItHasCaughtUp() {
        outstandingRequests.asked(A1, 1000);
        assertThat(deal(0, 100)).containsOnly(A2);
        outstandingRequests.settled(A1, 1000);
        assertThat(deal(0, 100)).contains(A1);
    }
}
