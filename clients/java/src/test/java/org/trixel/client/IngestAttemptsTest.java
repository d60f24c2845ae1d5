package org.trixel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.client.OneCellIngest.SCHEMA;
import static org.trixel.client.OneCellIngest.describe;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.DatasetWire;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.CommitRequest;
import org.trixel.protocol.v1.Committed;
import org.trixel.protocol.v1.DatasetList;
import org.trixel.protocol.v1.DescribeRequest;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.LeaseRequest;
import org.trixel.protocol.v1.Pong;
import org.trixel.protocol.v1.Receipts;
import org.trixel.protocol.v1.ReplicateRequest;

/** The coordinator's view of the dataset may be behind the catalog's. */
@Timeout(60)
class IngestAttemptsTest {
    private static final Dataset FIRST = new Dataset("track", SCHEMA, Halo.NONE, Map.of());

    private final List<IngestManifest> committed = new ArrayList<>();
    private Dataset known = FIRST;
    private volatile Dataset current = FIRST;
    private volatile Dataset atCommit = FIRST;
    private volatile CountDownLatch catalogAnswers = new CountDownLatch(0);

    @Test
    void itDoesNotWaitForTheCatalogsDescription() {
        catalogAnswers = new CountDownLatch(1);
        assertThat(ingest().version()).isEqualTo(1);
    }

    @Test
    void aHaloThatWasWidenedElsewhereIsUsed() {
        Halo wider = new Halo(5_000_000, 0);
        current = atCommit = new Dataset("track", SCHEMA, wider, Map.of());
        ingest();
        assertThat(committed).extracting(IngestManifest::getHalo).containsExactly(ModelWire.encode(wider));
    }

    @Test
    void aDatasetThatWasMadeAnewElsewhereIsUsed() {
        current = atCommit = madeAnew();
        ingest();
        assertThat(committed)
                .extracting(IngestManifest::getDataset)
                .containsExactly(current.id().toString());
    }

    @Test
    void aFileIsNotRefusedForTheSchemaOfADroppedDataset() {
        known = new Dataset("track", OneCellIngest.schemaIn("mm"), Halo.NONE, Map.of());
        current = atCommit = madeAnew();
        assertThat(ingest().version()).isEqualTo(1);
    }

    @Test
    void aDatasetThatIsMadeAnewDuringTheIngestGetsNothing() {
        atCommit = madeAnew();
        assertThatThrownBy(this::ingest).hasMessageContaining("dropped");
        assertThat(committed).isEmpty();
    }

    private static Dataset madeAnew() {
        return DatasetWire.decode(
                DatasetWire.encode(FIRST).toBuilder().setGeneration(1).build());
    }

    private IngestReport ingest() {
        return OneCellIngest.run(this::answer, Duration.ofSeconds(30));
    }

    private Object answer(Object request) {
        return switch (request) {
            case DescribeRequest describe when describe.getMayBeStale() -> describe(known);
            case DescribeRequest _ -> describeCurrent();
            case ReplicateRequest _ -> Receipts.getDefaultInstance();
            case CommitRequest commit -> commit(commit.getManifest());
            case LeaseRequest _ -> Empty.getDefaultInstance();
            default -> Pong.newBuilder().setReady(true).build();
        };
    }

    private DatasetList describeCurrent() {
        try {
            catalogAnswers.await();
        } catch (InterruptedException _) {
            throw TrixelException.interrupted();
        }
        return describe(current);
    }

    private Committed commit(IngestManifest manifest) {
        if (!manifest.getDataset().equals(atCommit.id().toString())) {
            throw new TrixelException(ErrorCode.UNKNOWN_DATASET, "It was dropped.");
        }
        if (!ModelWire.decode(manifest.getHalo()).covers(atCommit.ingestHalo())) {
            throw new TrixelException(ErrorCode.STALE_INGEST, "The halo has grown.");
        }
        committed.add(manifest);
        return Committed.newBuilder().setVersion(committed.size()).build();
    }
}
