package org.trixel.node.maintenance.compaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;
import org.trixel.node.rpc.DyingNodes;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.v1.BatchManifest;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.TileSetProto;

class CompactionAttemptTest {
    private static final Tile TILE = new Tile(new Trixel(128), Tiling.DEFAULT.bucketOf(0));

    @Test
    void theSourcesStayIfTooManyBuildersHaveDiedSinceTheirReceipts(@TempDir Path folder) {
        try (DyingNodes nodes = new DyingNodes(folder)) {
            Schema schema = new Schema(
                    new RectilinearGrid(new int[] {0, 1}, new int[] {0, 1}),
                    Schema.Timing.INSTANTS,
                    Calendar.STANDARD,
                    List.of(new Variable("rate", "", List.of())));
            nodes.catalog.create(UUID.randomUUID(), new Dataset("rain", schema, Halo.DEFAULT, Map.of()), Duration.ZERO);
            ingest(nodes, 0);
            ingest(nodes, 1);
            List<Member> holders = nodes.catalog.view().tileMap().holders(TILE);

            nodes.dying.addAll(holders.subList(0, 2));
            assertThatThrownBy(() -> compact(nodes)).hasMessageContaining("too few");
            assertThat(batches(nodes)).hasSize(2);

            nodes.reviveAll();
            nodes.dying.add(holders.getFirst());
            compact(nodes);
            assertThat(batches(nodes)).hasSize(1);
        }
    }

    private static void compact(DyingNodes nodes) {

        new CompactionAttempt(nodes, nodes.catalog, batches(nodes), Optional.empty()).run(Duration.ofDays(1));
    }

    private static List<StoredBatch> batches(DyingNodes nodes) {
        CatalogView view = nodes.catalog.view();
        return view.batches(view.dataset("rain").orElseThrow().id(), TILE.period(), view.version());
    }

    private static void ingest(DyingNodes nodes, long step) {
        IngestManifest.Builder manifest = IngestManifest.newBuilder()
                .setIngest(UUID.randomUUID().toString())
                .setDataset("rain")
                .setHalo(ModelWire.encode(Halo.DEFAULT))
                .addSteps(step);
        TileSetProto tiles = TileSetWire.encode(List.of(TILE));
        BatchManifest.Builder batch = manifest.addBatchesBuilder()
                .setFootprint(tiles)
                .addUnits(0)
                .setTimes(ModelWire.encode(new TimeRange(step, step + 1)));
        nodes.catalog
                .view()
                .tileMap()
                .holders(TILE)
                .forEach(holder -> batch.addReceipts(nodes.blankReceipt(holder).setTiles(tiles)));
        nodes.catalog.commit(manifest.build(), Duration.ZERO);
    }
}
