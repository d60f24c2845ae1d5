package org.trixel.node.maintenance.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.node.data.SwathCatalog.TILE;
import static org.trixel.node.rpc.FakeNetwork.A1;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.LoneCatalog;
import org.trixel.catalog.view.CatalogView;
import org.trixel.mesh.Trixel;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.Tile;
import org.trixel.node.data.SwathCatalog;

/** A node lacks more batches than are listed. The one that is left over is alone in its slot. */
class ManyGapsTest {
    private static final Tile LAST = new Tile(new Trixel(129), TILE.period());

    private final Set<BatchId> here = new HashSet<>();

    @Test
    void batchesThatAreNotListedAreCountedAndFetched(@TempDir Path folder) {
        try (LoneCatalog catalog = SwathCatalog.open(folder)) {
            SwathCatalog.ingest(catalog, TILE, Gaps.MAX_LISTED);
            SwathCatalog.ingest(catalog, LAST, 1);
            CatalogView view = catalog.view();
            Duties duties = new Duties(A1, view, view::tileMap);
            Gaps gaps = new Gaps(duties, key -> here.contains(key.batch()));
            duties.forEachBatchAfter(0, gaps::review);
            int lastSlot = view.tileMap().slotOf(LAST);

            assertThat(gaps.total().pieces()).isEqualTo(Gaps.MAX_LISTED + 1);
            assertThat(gaps.slotsThrough(view.index()).get(lastSlot)).isTrue();

            gaps.forEachBatch((_, _) -> {});
            assertThat(gaps.total().slots().get(lastSlot))
                    .as("after a round in vain")
                    .isTrue();

            gaps.forEachBatch((_, batch) -> {
                if (batch.has(LAST)) {
                    here.add(batch.id());
                }
            });
            assertThat(gaps.total().pieces())
                    .as("though no listed one can be had")
                    .isEqualTo(Gaps.MAX_LISTED);
            assertThat(gaps.total().slots().get(lastSlot)).isFalse();

            gaps.forEachBatch((dataset, batch) -> {
                here.add(batch.id());
                gaps.review(dataset, batch);
            });
            assertThat(gaps.isEmpty()).isTrue();
        }
    }
}
