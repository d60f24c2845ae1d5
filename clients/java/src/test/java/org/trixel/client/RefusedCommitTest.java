package org.trixel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.client.OneCellIngest.SCHEMA;
import static org.trixel.client.OneCellIngest.describe;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.v1.CommitRequest;
import org.trixel.protocol.v1.Committed;
import org.trixel.protocol.v1.DescribeRequest;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.LeaseRequest;
import org.trixel.protocol.v1.Pong;
import org.trixel.protocol.v1.Receipts;
import org.trixel.protocol.v1.ReplicateRequest;

/** The federation refuses the first commit that it hears of, while an earlier try at it may still be under way. */
class RefusedCommitTest {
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
        return OneCellIngest.run(this::answer, Duration.ofMillis(100));
    }

    private synchronized Object answer(Object request) {
        return switch (request) {
            case DescribeRequest _ -> describe(new Dataset("track", SCHEMA, Halo.NONE, Map.of()));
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
