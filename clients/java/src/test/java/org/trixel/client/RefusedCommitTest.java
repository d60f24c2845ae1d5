package org.trixel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.Calendar;
import org.trixel.protocol.DatasetWire;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.v1.CommitRequest;
import org.trixel.protocol.v1.Committed;
import org.trixel.protocol.v1.DatasetDescription;
import org.trixel.protocol.v1.DatasetList;
import org.trixel.protocol.v1.DescribeRequest;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.LeaseRequest;
import org.trixel.protocol.v1.Pong;
import org.trixel.protocol.v1.Receipts;
import org.trixel.protocol.v1.ReplicateRequest;
import org.trixel.testing.fixtures.ArraySource;

/** The federation refuses the first commit that it hears of, while an earlier try at it may still be under way. */
class RefusedCommitTest {
    private static final Schema SCHEMA = new Schema(
            new Geometry.Swath(), Schema.Timing.INSTANTS, Calendar.STANDARD, List.of(new Variable("v", "", List.of())));

    private final List<String> committed = new ArrayList<>();
    private @Nullable String refused;
    private boolean earlierTryBeatsTheAbort;
    private boolean canAbort = true;

    @Test
    void anAbortedAttemptIsFollowedByAnother() {
        assertThat(ingest().version()).isEqualTo(1);
        assertThat(committed).hasSize(1).doesNotContain(refused);
    }

    @Test
    void anAttemptThatCommitsAfterItsRefusalIsNotRepeated() {
        earlierTryBeatsTheAbort = true;

        assertThat(ingest().version()).isEqualTo(1);
        assertThat(committed).containsExactly(refused);
    }

    @Test
    void noAttemptBeginsWhileTheLastMayStillCommit() {
        canAbort = false;

        assertThatThrownBy(this::ingest).hasMessageContaining("No catalog");
        assertThat(committed).isEmpty();
    }

    private IngestReport ingest() {
        CellSource file = ArraySource.ofPoints(
                SCHEMA,
                List.of(new IngestUnit.Granule("g")),
                new CellPositions(new int[1], new int[1], new long[1]),
                List.of(List.of(new LayerValues.Doubles(new double[1], Packing.NONE))));
        Dialer dialer = (_, _) -> new ScriptedChannel(this::answer);
        try (TrixelClient client = new TrixelClient(List.of("node:1"), dialer, Duration.ofMillis(100))) {
            return client.ingest("track", List.of(_ -> file), ProgressListener.NONE);
        }
    }

    private synchronized Object answer(Object request) {
        return switch (request) {
            case DescribeRequest _ ->
                DatasetList.newBuilder()
                        .addDatasets(DatasetDescription.newBuilder()
                                .setDataset(DatasetWire.encode(new Dataset("track", SCHEMA, Halo.NONE, Map.of()))))
                        .setBucketMillis(Calendar.DAY_MILLIS)
                        .setRenewalMillis(Calendar.DAY_MILLIS)
                        .build();
            case ReplicateRequest _ -> Receipts.getDefaultInstance();
            case CommitRequest commit -> commit(commit.getManifest().getIngest());
            case LeaseRequest abandon -> abort(abandon.getIngest());
            default -> Pong.newBuilder().setReady(true).build();
        };
    }

    private Committed commit(String ingest) {
        refused = Objects.requireNonNullElse(refused, ingest);
        if (!committed.contains(ingest)) {
            if (ingest.equals(refused)) {
                throw new TrixelException(ErrorCode.STALE_INGEST, "Too few receipts.");
            }
            committed.add(ingest);
        }
        return Committed.newBuilder().setVersion(committed.indexOf(ingest) + 1).build();
    }

    private Empty abort(String ingest) {
        if (!canAbort) {
            throw new TrixelException(ErrorCode.CATALOG_UNAVAILABLE, "No catalog.");
        }
        if (earlierTryBeatsTheAbort) {
            committed.add(ingest);
        }
        return Empty.getDefaultInstance();
    }
}
