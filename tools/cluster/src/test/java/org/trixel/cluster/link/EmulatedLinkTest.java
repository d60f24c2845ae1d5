package org.trixel.cluster.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EmulatedLinkTest {
    @Test
    void packetsOfAllConnectionsQueueForOneCapacity() {
        var link = new EmulatedLink(Duration.ZERO, 8, Duration.ZERO);
        long now = System.nanoTime() + 1_000_000_000;
        long first = link.depart(100_000, now);
        long second = link.depart(50_000, now);
        assertThat(first - now).isBetween(98_000_000L, 100_000_000L);
        assertThat(second - first).isEqualTo(50_000_000);
        assertThat(link.bytes()).isEqualTo(150_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 200})
    void aSmallPacketWaitsForAllThatABulkSenderHasQueued(int queueMillis) {
        var link = new EmulatedLink(Duration.ZERO, 80, Duration.ofMillis(queueMillis));
        long now = System.nanoTime() + 1_000_000_000;
        for (int packet = 0; packet < 1000; packet++) {
            now = Math.max(now, link.roomAfter(link.depart(link.packetBytes(), now)));
        }
        assertThat(Duration.ofNanos(link.depart(100, now) - now).toMillis()).isEqualTo(queueMillis);
    }

    @Test
    void anUncappedLinkQueuesNothing() {
        var link = new EmulatedLink(Duration.ofMillis(20), 0, Duration.ZERO);
        long now = System.nanoTime();
        assertThat(link.depart(1 << 30, now)).isEqualTo(now);
        assertThat(link.packetBytes()).isEqualTo(64 << 10);
    }

    @Test
    void roundTripsGoToPairsInOrderAndHalfEachWay() {
        var wan = new WanSpec(List.of(12.0, 13.0, 14.0, 23.0, 24.0, 34.0), 0);
        for (int from = 1; from <= 4; from++) {
            for (int to = from + 1; to <= 4; to++) {
                Duration half = Duration.ofMillis(10L * from + to).dividedBy(2);
                assertThat(wan.oneWayDelay(from - 1, to - 1, 4)).isEqualTo(half);
                assertThat(wan.oneWayDelay(to - 1, from - 1, 4)).isEqualTo(half);
            }
        }
        assertThat(new WanSpec(List.of(40.0), 0).oneWayDelay(2, 1, 3)).hasMillis(20);
        assertThatThrownBy(() -> wan.checkFits(3)).hasMessageContaining("3 pairs");
    }
}
