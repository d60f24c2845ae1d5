package org.trixel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.trixel.model.cells.CellSource;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.v1.DescribeRequest;
import org.trixel.protocol.v1.IngestReply;
import org.trixel.protocol.v1.IngestRequest;
import org.trixel.protocol.v1.Pong;

class StreamedIngestTest {
    @Test
    void aFewSmallFilesDeclareTheirSize() {
        assertThat(cellsDeclaredFor(3, ErrorCode.BAD_FILE)).containsExactly(3L);
    }

    @Test
    void aFurtherTryOpensALoneFileAnew() {
        Dataset track = new Dataset("track", OneCellIngest.SCHEMA, Halo.NONE, Map.of());
        Dialer dialer = (_, _) -> new ScriptedChannel(request -> switch (request) {
            case DescribeRequest _ -> OneCellIngest.describe(track);
            case IngestRequest ingest
            when ingest.hasStart() ->
                IngestReply.newBuilder()
                        .setAccepted(IngestReply.Accepted.getDefaultInstance())
                        .build();
            case IngestRequest _ -> throw new TrixelException(ErrorCode.LIMIT_EXCEEDED, "Refused");
            default -> Pong.newBuilder().setReady(true).setFormat(8).build();
        });
        AtomicInteger openings = new AtomicInteger();
        Function<Dataset, CellSource> file = _ -> {
            openings.incrementAndGet();
            return OneCellIngest.file(1);
        };
        try (TrixelClient client = new TrixelClient(List.of("node:1"), dialer, Duration.ofMinutes(1))) {
            assertThatThrownBy(() -> client.ingest("track", List.of(file), ProgressListener.NONE))
                    .hasMessage("Refused");
        }
        assertThat(openings).hasValue(2);
    }

    @Test
    void ifThatGetsThemTooLittleMemoryTheyAreSentAsOfUnknownSize() {
        assertThat(cellsDeclaredFor(3, ErrorCode.LIMIT_EXCEEDED)).containsExactly(3L, 0L);
    }

    @Test
    void soDoMany() {
        assertThat(cellsDeclaredFor(1000, ErrorCode.BAD_FILE)).containsExactly(1000L);
    }

    @Test
    void aSizeableIngestTriesItsDatasetsNodeWithoutWaitingAndThenItsOwn() {
        assertThat(nodesTried(100_000, "home:1")).containsExactly("home at once", "own");
    }

    @Test
    void butNotIfItIsTinyOrThatNodeIsUnlistedOrSilent() {
        assertThat(nodesTried(100, "home:1")).containsExactly("own");
        assertThat(nodesTried(100_000, "unlisted:1")).containsExactly("own");
        assertThat(nodesTried(100_000, "frozen:1")).containsExactly("own");
    }

    private static List<String> nodesTried(int cells, String home) {
        Dataset track = new Dataset("track", OneCellIngest.SCHEMA, Halo.NONE, Map.of());
        List<String> tried = new CopyOnWriteArrayList<>();
        Dialer dialer = (host, _) -> new ScriptedChannel(request -> switch (request) {
            case DescribeRequest _ ->
                OneCellIngest.describe(track).toBuilder().setIngestNode(home).build();
            case IngestRequest ingest -> {
                tried.add(host + (ingest.getStart().getWillNotWait() ? " at once" : ""));
                throw new TrixelException(host.equals("own") ? ErrorCode.BAD_FILE : ErrorCode.OVERLOADED, "Refused");
            }
            default ->
                host.equals("frozen")
                        ? ScriptedChannel.NEVER
                        : Pong.newBuilder().setFormat(8).setReady(true).build();
        });
        try (TrixelClient client =
                new TrixelClient(List.of("own:1", "frozen:1", "home:1"), dialer, Duration.ofMinutes(1))) {
            assertThatThrownBy(() -> OneCellIngest.run(1, cells, client)).hasMessage("Refused");
        }
        return tried;
    }

    /** By each start of an ingest of so many files of one cell, at a node that refuses them all. */
    private static List<Long> cellsDeclaredFor(int files, ErrorCode refusal) {
        Dataset track = new Dataset("track", OneCellIngest.SCHEMA, Halo.NONE, Map.of());
        List<Long> declared = new CopyOnWriteArrayList<>();
        Function<Object, Object> answers = request -> switch (request) {
            case DescribeRequest _ -> OneCellIngest.describe(track);
            case IngestRequest ingest -> {
                declared.add(ingest.getStart().getMaxCells());
                throw new TrixelException(refusal, "Refused");
            }
            default -> Pong.newBuilder().setFormat(8).setReady(true).build();
        };
        assertThatThrownBy(() -> OneCellIngest.run(files, answers, Duration.ofMinutes(1)))
                .hasMessage("Refused");
        return declared;
    }
}
