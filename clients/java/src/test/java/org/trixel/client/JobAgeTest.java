package org.trixel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.ResultSink;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.FetchRequest;
import org.trixel.protocol.v1.Pong;
import org.trixel.protocol.v1.SubmitRequest;

/** A job takes its age along to the next node, whose gate would otherwise take it for a new one. */
class JobAgeTest {
    private static final JobText JOB = new JobText("", "");
    private static final Duration FIRST_TRY = Duration.ofMillis(200);

    @Test
    void whenItIsRun() {
        checkSecondTryOf(client -> client.run(JOB, Optional.empty(), ResultSink.NONE, ProgressListener.NONE));
    }

    @Test
    void whenItIsSubmitted() {
        checkSecondTryOf(client -> client.submit(JOB, Optional.empty()));
    }

    private static void checkSecondTryOf(Consumer<JobClient> call) {
        List<Long> ages = new CopyOnWriteArrayList<>();
        Dialer dialer = (_, _) -> new ScriptedChannel(request -> switch (request) {
            case SubmitRequest submission -> throw failureOf(submission, ages);
            case FetchRequest fetch -> throw failureOf(fetch.getSubmission(), ages);
            default -> Pong.newBuilder().setReady(true).build();
        });
        try (FailoverNodes nodes = new FailoverNodes(List.of("a:1", "b:1"), dialer)) {
            assertThatThrownBy(() ->
                            call.accept(new JobClient(nodes, Duration.ofMinutes(1), "", /* recordsLater= */ false)))
                    .hasMessage("Seen twice.");
        }
        assertThat(ages.get(1) - ages.get(0)).isGreaterThanOrEqualTo(FIRST_TRY.toMillis());
    }

    private static TrixelException failureOf(SubmitRequest submission, List<Long> ages) {
        ages.add(submission.getAgeMillis());
        if (ages.size() > 1) {
            return new TrixelException(ErrorCode.BAD_ARGUMENT, "Seen twice.");
        }
        InterruptibleWaits.sleep(FIRST_TRY);
        return new TrixelException(ErrorCode.NODE_UNREACHABLE, "Connection reset");
    }
}
