package org.trixel.catalog.state.queries;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.Samples;
import org.trixel.catalog.state.TestLog;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.v1.IngestManifest;

class IngestPagesTest {
    private static final int BATCHES = 3;

    /** So that a page has two batches. */
    private static final int UNITS = (int) IngestPages.MAX_PAGE_BYTES / 20;

    @Test
    void aLargeIngestIsReadAsItIsWalked(@TempDir Path folder) {
        try (TestLog log = new TestLog(folder)) {
            IngestManifest.Builder manifest = Samples.manifest(Samples.RAIN);
            IntStream.range(0, UNITS).forEach(manifest::addSteps);
            for (int batch = 0; batch < BATCHES; batch++) {
                manifest.addBatches(Samples.batch(
                        log.view, new TimeRange(0, UNITS), List.of(Samples.tile(0)), IntStream.range(0, UNITS)));
            }
            log.commit(manifest);
            log.commit(Samples.steps(log.view, 1));

            List<CatalogView.Ingest> page = log.view.ingestsAfter(0, 10);

            assertThat(page).hasSize(1);
            Iterable<StoredBatch> batches = page.getFirst().batches();
            assertThat(batches).map(batch -> batch.id().number()).containsExactly(0, 1, 2);
            assertThat(Iterables.getLast(batches)).as("not kept").isNotSameAs(Iterables.getLast(batches));
        }
    }
}
