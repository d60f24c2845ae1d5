package org.trixel.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PingBackoffTest {
    private final PingBackoff pace = new PingBackoff();

    @Test
    void aFarNodeIsPingedAsSoonAsANearOne() {
        pace.answeredIn(Duration.ofMillis(900));
        pace.answeredIn(Duration.ofMillis(300));
        pace.answeredIn(Duration.ofMillis(320));
        assertThat(pace.toleratedSilence()).isEqualTo(NodeConnection.QUIET);
    }

    @Test
    void pingsBackOffOnlyWhileAnswersAreLate() {
        pace.answeredIn(Duration.ofMillis(1));
        pace.answeredIn(Duration.ofMillis(2400));
        assertThat(pace.toleratedSilence()).isEqualTo(PingBackoff.MAX_SILENCE);
        pace.answeredIn(Duration.ofMillis(2));
        assertThat(pace.toleratedSilence()).isEqualTo(NodeConnection.QUIET);
    }
}
