package org.trixel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.JobId;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.result.ResultLayout;
import org.trixel.model.result.ResultSink;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.Obstacle;
import org.trixel.protocol.v1.Pong;
import org.trixel.protocol.v1.Progress;
import org.trixel.protocol.v1.ResultFrame;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class JobTimeoutTest {
    private static final Duration TIMEOUT = Duration.ofMillis(100);

    @Test
    void aNodeThatAnswersPingsButNeverEndsTheCallDoesNotHangTheClient() {
        Obstacle obstacle =
                Obstacle.newBuilder().setIsData(true).setMessage("trixels 128").build();
        ResultFrame frame = ResultFrame.newBuilder()
                .setProgress(Progress.newBuilder().setObstacle(obstacle))
                .build();

        assertThatThrownBy(() -> fetch(() -> new ScriptedChannel.NoEnd(frame)))
                .hasMessage("trixels 128")
                .isInstanceOfSatisfying(
                        TrixelException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.DATA_UNAVAILABLE));
    }

    @Test
    void nodesThatEachTakeSecondsToFailDoNotRestartIt() {
        assertThatThrownBy(() -> fetch(() -> {
                    InterruptibleWaits.sleep(Duration.ofMillis(2100));
                    throw new TrixelException(ErrorCode.NODE_UNREACHABLE, "Connection reset");
                }))
                .hasMessage("Connection reset");
    }

    @Test
    void aClientThatWasSuspendedFirstReadsWhatCameMeanwhile() {
        JobTimeout timeout = new JobTimeout(Duration.ZERO, Duration.ofSeconds(2), () -> 1);
        InterruptibleWaits.sleep(Duration.ofMillis(2100));

        assertThat(timeout.isOver()).isFalse();
    }

    private static void fetch(Supplier<Object> coordinator) {
        Dialer dialer = (_, _) -> new ScriptedChannel(request ->
                request instanceof Empty ? Pong.newBuilder().setReady(true).build() : coordinator.get());
        ResultSink sink = new ResultSink() {
            @Override
            public void begin(ResultLayout layout) {}

            @Override
            public void accept(ResultBlock block) {}

            @Override
            public void finish() {}
        };
        try (FailoverNodes nodes = new FailoverNodes(List.of("a:1", "b:1"), dialer)) {
            var _ = new ResultDownload(new JobId(UUID.randomUUID().toString()), sink, _ -> {}, TIMEOUT).from(nodes);
        }
    }
}
