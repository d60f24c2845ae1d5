package org.trixel.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.InsecureChannelCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.trixel.protocol.v1.Pong;

class LocalHealthTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final LocalHealth health = new LocalHealth();

    @Test
    void neitherSlightLatenessNorOneLongPauseStretchesATimeout() {
        timersAreLate(Duration.ofMillis(1));
        health.timerWasLate(Duration.ofMinutes(1));
        assertThat(health.stretch(TIMEOUT)).isEqualTo(TIMEOUT);
        assertThat(health.isStarved()).isFalse();
    }

    @Test
    void starvationStretchesTimeoutsUpToALimitAndOnlyWhileItLasts() {
        timersAreLate(Duration.ofSeconds(1));
        assertThat(health.stretch(TIMEOUT)).isEqualTo(TIMEOUT.multipliedBy(LocalHealth.MAX_STRETCH));
        timersAreLate(Duration.ZERO);
        assertThat(health.stretch(TIMEOUT)).isEqualTo(TIMEOUT);
    }

    @Test
    @Timeout(90)
    void aProcessThatStarvesDuringAHandshakeWaitsLongerButNotForEver() throws IOException {
        Dialer dialer = Dialer.with(InsecureChannelCredentials.create());
        try (ServerSocket mute = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
                NodeConnection connection =
                        new NodeConnection("mute", "127.0.0.1", mute.getLocalPort(), dialer, this::starve, health)) {
            Stopwatch waited = new Stopwatch();
            CompletableFuture<Pong> ping = connection.ping();
            assertThatThrownBy(() -> InterruptibleWaits.join(ping)).hasMessageContaining("Node mute does not answer");
            assertThat(waited.elapsed()).isGreaterThan(Duration.ofMillis(3500));
        }
    }

    private void starve() {
        timersAreLate(Duration.ofMillis(8));
    }

    private void timersAreLate(Duration lateness) {
        for (int sample = 0; sample < 200; sample++) {
            health.timerWasLate(lateness);
        }
    }
}
