package org.trixel.node.maintenance.compaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.node.data.SwathCatalog.TILE;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.node.data.SwathCatalog;
import org.trixel.protocol.v1.CompactionSettings;
import org.trixel.testing.catalog.UnreplicatedCatalog;

class CompactionBacklogTest {
    @Test
    void aCrowdedBucketIsLookedAtInParts(@TempDir Path folder) {
        try (UnreplicatedCatalog catalog = SwathCatalog.open(folder)) {
            SwathCatalog.ingest(catalog, TILE, 15_000);
            CompactionBacklog backlog = new CompactionBacklog(catalog.view());
            CompactionBacklog.Due due =
                    backlog.due(CompactionSettings.getDefaultInstance()).getFirst();

            CompactionBacklog.Candidates candidates = backlog.candidatesOf(due.group());

            assertThat(candidates.isPartial()).isTrue();
            assertThat(candidates.batches().stream()
                            .skip(1)
                            .mapToLong(StoredBatch::heapBytes)
                            .sum())
                    .isBetween(CompactionBacklog.MAX_CANDIDATE_BYTES / 2, CompactionBacklog.MAX_CANDIDATE_BYTES);
        }
    }
}
