package org.trixel.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.Samples.assertRefused;
import static org.trixel.catalog.Samples.deleteHours;
import static org.trixel.catalog.Samples.steps;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.Samples;
import org.trixel.catalog.v1.Command;
import org.trixel.model.error.ErrorCode;
import org.trixel.protocol.DatasetWire;
import org.trixel.protocol.v1.DatasetProto;
import org.trixel.protocol.v1.DeleteRequest;
import org.trixel.protocol.v1.IngestManifest;

/** A different write under a used id is refused, while an honest repeat is acknowledged. */
class ReusedIdsTest {
    private TestLog log;

    @BeforeEach
    void open(@TempDir Path folder) {
        log = new TestLog(folder);
    }

    @AfterEach
    void close() {
        log.close();
    }

    @Test
    void anIngestsIdStandsForItsDatasetUnitsAndBatches() {
        IngestManifest.Builder first = steps(log.view, 0);
        long version = log.commit(first);

        assertReused(() -> log.commit(first.clone().setDataset("land")));
        assertReused(() -> log.commit(first.clone().setSteps(0, 1)));
        assertReused(() -> log.commit(first.clone().addBatches(first.getBatches(0))));
        first.getBatchesBuilder(0).getReceiptsBuilder(0).setStarts(2);
        assertThat(log.commit(first)).isEqualTo(version);
    }

    @Test
    void aDeletesIdStandsForItsDatasetAndUnits() {
        DeleteRequest first = deleteHours(0, 1);
        long version = log.delete(first);

        assertReused(() -> log.delete(first.toBuilder().setDataset("land").build()));
        assertReused(() ->
                log.delete(deleteHours(1, 2).toBuilder().setId(first.getId()).build()));
        assertThat(log.delete(first.toBuilder().setTimeoutMillis(5).build())).isEqualTo(version);
    }

    @Test
    void aCreationsIdStandsForItsDatasetEvenAfterADrop() {
        DatasetProto monthly = DatasetWire.encode(Samples.MONTHLY);
        DatasetProto.Builder other =
                DatasetWire.encode(Samples.SWATH).toBuilder().setName("monthly");
        Runnable repeat =
                () -> create(monthly.toBuilder().putReaderOptions("b", "").putReaderOptions("a", ""));
        create(monthly.toBuilder().putReaderOptions("a", "").putReaderOptions("b", ""));

        assertReused(() -> create(other));
        repeat.run();
        log.append(Command.newBuilder()
                .setDrop(Command.Drop.newBuilder().setRequest("drop").setName("monthly")));
        assertReused(() -> create(other));
        repeat.run();
        assertThat(log.view.dataset("monthly")).isEmpty();
    }

    private void create(DatasetProto.Builder dataset) {
        log.append(Command.newBuilder()
                .setCreate(Command.Create.newBuilder().setRequest("id").setDataset(dataset)));
    }

    private static void assertReused(Runnable write) {
        assertRefused(ErrorCode.BAD_ARGUMENT, write);
    }
}
