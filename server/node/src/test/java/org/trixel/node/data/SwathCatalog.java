package org.trixel.node.data;

import static org.trixel.node.rpc.FakeNetwork.A1;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Registration;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.federation.Federation;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.v1.BatchManifest;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.TileSetProto;
import org.trixel.testing.catalog.UnreplicatedCatalog;

/** The catalog of a lone node, with a swath that is given many batches but no pieces. */
public final class SwathCatalog {
    public static final Dataset SWATH = new Dataset(
            "swath",
            new Schema(
                    new Geometry.Swath(),
                    Schema.Timing.INSTANTS,
                    Calendar.STANDARD,
                    List.of(new Variable("v", "", List.of()))),
            Halo.DEFAULT,
            Map.of());

    public static final Tile TILE = new Tile(new Trixel(128), Tiling.DEFAULT.bucketOf(0));

    private SwathCatalog() {}

    public static UnreplicatedCatalog open(Path folder) {
        UnreplicatedCatalog catalog = new UnreplicatedCatalog(folder, new Federation(List.of(A1), Tiling.DEFAULT));
        Registration.Builder disk = Registration.newBuilder().setNode(A1.name()).setDisk("disk");
        catalog.write(Command.newBuilder().setRegister(disk).build(), Duration.ZERO);
        catalog.create(UUID.randomUUID(), SWATH, Duration.ZERO);
        return catalog;
    }

    /** One ingest. Each batch has a granule of one cell. */
    public static void ingest(UnreplicatedCatalog catalog, Tile tile, int batches) {
        ingest(catalog, tile, batches, 1);
    }

    public static void ingest(UnreplicatedCatalog catalog, Tile tile, int batches, long cellsOfEach) {
        IngestManifest.Builder manifest = IngestManifest.newBuilder()
                .setIngest(UUID.randomUUID().toString())
                .setDataset(SWATH.id().toString())
                .setHalo(ModelWire.encode(SWATH.halo()))
                .setSeenVersion(catalog.view().version());
        TileSetProto footprint = TileSetWire.encode(List.of(tile));
        for (int unit = 0; unit < batches; unit++) {
            long time = tile.period().start() + unit;
            BatchManifest.Builder batch = manifest.addGranules("g" + time)
                    .addBatchesBuilder()
                    .setFootprint(footprint)
                    .addUnits(unit)
                    .setCells(cellsOfEach)
                    .setTimes(ModelWire.encode(new TimeRange(time, time + 1)));
            batch.addReceiptsBuilder().setNode(A1.name()).setDisk("disk").setTiles(footprint);
        }
        catalog.write(Command.newBuilder().setCommit(manifest).build(), Duration.ZERO);
    }
}
