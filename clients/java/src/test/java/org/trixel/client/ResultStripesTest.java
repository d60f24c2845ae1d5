package org.trixel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.trixel.protocol.rpc.Stopwatch;

class ResultStripesTest {
    @Test
    void onlyTheLastEighthIsGivenUp() throws InterruptedException {
        BlockingQueue<String> ended = new LinkedBlockingQueue<>(Collections.nCopies(13, "stripe"));
        Thread waiting = Thread.startVirtualThread(
                () -> ResultStripes.awaitAllButLaggards(16, ended, new Stopwatch(), Duration.ofMillis(10)));
        assertThat(waiting.join(Duration.ofMillis(300))).isFalse();
        ended.add("stripe");
        assertThat(waiting.join(Duration.ofSeconds(30))).isTrue();
    }
}
