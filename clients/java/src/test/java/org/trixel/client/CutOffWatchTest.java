package org.trixel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.AlterRequest;
import org.trixel.protocol.v1.DescribeRequest;
import org.trixel.protocol.v1.IngestReply;
import org.trixel.protocol.v1.IngestRequest;
import org.trixel.protocol.v1.Pong;
import org.trixel.protocol.v1.Progress;
import org.trixel.protocol.v1.SplitRequest;

/** At node a, a split or an ingest never ends, and a widening lacks holders. At node b all succeed. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CutOffWatchTest {
    private static final Dataset TRACK = new Dataset("track", OneCellIngest.SCHEMA, Halo.NONE, Map.of());

    private final List<String> asked = new CopyOnWriteArrayList<>();
    private volatile long waitedMillis;

    @Test
    void aSplitLeavesANodeThatIsCutOffMidwayEvenAfterItsTimeout() {
        AtomicInteger reads = new AtomicInteger();
        try (TrixelClient client =
                client(host -> host.equals("b") || reads.incrementAndGet() == 1, Duration.ofSeconds(1))) {
            client.tiles().split(List.of(), 1, 1, ProgressListener.NONE);
        }
        assertThat(asked).containsExactly("a", "b");
    }

    @Test
    void aWideningLeavesANodeThatBlamesTheHoldersFromWhichItIsCutOff() {
        widenWithCatalogAt("b"::equals);
        assertThat(asked).containsExactly("a", "b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ab", ""})
    void itsErrorStandsIfNoOtherIsBetterOff(String nodes) {
        assertThatThrownBy(() -> widenWithCatalogAt(nodes::contains)).hasMessage("No holder");
        assertThat(asked).containsExactly("a");
    }

    @Test
    void anIngestLeavesANodeThatIsCutOffEvenAfterItsTimeout() {
        try (TrixelClient client = client("b"::equals, Duration.ofSeconds(2))) {
            assertThat(OneCellIngest.run(1, client).version()).isEqualTo(1);
        }
        assertThat(asked).containsExactly("a", "b");
    }

    @Test
    void whatANodeDidForAnIngestBeforeItWasCutOffIsNoWaiting() {
        AtomicInteger pings = new AtomicInteger();
        Stopwatch all = new Stopwatch();
        try (TrixelClient client =
                client(host -> host.equals("b") || pings.incrementAndGet() < 8, Duration.ofSeconds(2))) {
            assertThat(OneCellIngest.run(1, client).version()).isEqualTo(1);
        }

        assertThat(waitedMillis).isLessThan(all.elapsed().minusSeconds(2).toMillis());
    }

    @Test
    void anIngestThatNoNodeCanCommitSendsItsCellsOnce() {
        try (TrixelClient client = client(_ -> false, Duration.ofSeconds(2))) {
            assertThatThrownBy(() -> OneCellIngest.run(1, client)).hasMessageContaining("reaches the catalog");
        }
        assertThat(asked).containsExactly("a");
    }

    private Object ingest(String host, IngestRequest step) {
        if (step.hasSource()) {
            asked.add(host);
        }
        IngestReply.Builder reply = IngestReply.newBuilder();
        if (step.hasStart()) {
            waitedMillis = step.getStart().getWaitedMillis();
            return reply.setAccepted(IngestReply.Accepted.getDefaultInstance()).build();
        }
        return step.hasEnd() && host.equals("b")
                ? reply.setCommitted(IngestReply.Committed.newBuilder().setVersion(1))
                        .build()
                : ScriptedChannel.NO_REPLY;
    }

    private void widenWithCatalogAt(Predicate<String> hasCatalog) {
        try (TrixelClient client = client(hasCatalog, Duration.ofSeconds(20))) {
            client.widenHalo("track", OptionalLong.of(1), OptionalLong.empty(), false, ProgressListener.NONE);
        }
    }

    private TrixelClient client(Predicate<String> hasCatalog, Duration timeout) {
        Dialer dialer = (host, _) -> new ScriptedChannel(request -> switch (request) {
            case DescribeRequest _ -> OneCellIngest.describe(TRACK);
            case IngestRequest step -> ingest(host, step);
            case SplitRequest _, AlterRequest _ -> work(host, request);
            default ->
                Pong.newBuilder()
                        .setFormat(8)
                        .setReady(true)
                        .setSite(host)
                        .setLacksCatalog(!asked.isEmpty() && !hasCatalog.test(host))
                        .build();
        });
        return new TrixelClient(List.of("a:1", "b:1"), dialer, timeout);
    }

    private Object work(String host, Object request) {
        asked.add(host);
        if (host.equals("b")) {
            return Progress.newBuilder().setFraction(1).build();
        }
        if (request instanceof AlterRequest) {
            throw new TrixelException(ErrorCode.DATA_UNAVAILABLE, "No holder");
        }
        return new ScriptedChannel.NoEnd(Progress.getDefaultInstance());
    }
}
