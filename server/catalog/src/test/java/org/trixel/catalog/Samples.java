package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.view.CatalogView;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.result.JobId;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.v1.BatchManifest;
import org.trixel.protocol.v1.DeleteRequest;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.JobRecord;
import org.trixel.protocol.v1.Receipt;

/** Federations, datasets and manifests for tests. */
public final class Samples {
    public static final long HOUR = Calendar.HOUR_MILLIS;
    public static final Dataset RAIN =
            dataset("rain", new RectilinearGrid(new int[] {0, 1}, new int[] {0, 1}), Schema.Timing.INSTANTS);
    public static final Dataset SWATH = dataset("swath", new Geometry.Swath(), Schema.Timing.INSTANTS);
    public static final Dataset MONTHLY = dataset("monthly", RAIN.schema().geometry(), Schema.Timing.BOUNDED);
    public static final Dataset FINE_MONTHLY =
            dataset("monthly", new Geometry.CurvilinearGrid(200, 200, ""), Schema.Timing.BOUNDED);
    public static final Dataset LAND = dataset("land", RAIN.schema().geometry(), Schema.Timing.TIMELESS);

    private Samples() {}

    /** Bytes that are no command stay as they are. */
    public static ByteString withoutUnknownFields(ByteString command) {
        try {
            return DiscardUnknownFieldsParser.wrap(Command.parser())
                    .parseFrom(command)
                    .toByteString();
        } catch (InvalidProtocolBufferException _) {
            return command;
        }
    }

    /** Sites a, b, c, ... with so many nodes each, named a1, a2, ... */
    public static Federation federation(int... nodesBySite) {
        List<Member> members = new ArrayList<>();
        for (int site = 0; site < nodesBySite.length; site++) {
            String name = Character.toString('a' + site);
            for (int node = 1; node <= nodesBySite[site]; node++) {
                members.add(new Member(name + node, name, "127.0.0.1", 0, 0));
            }
        }
        return new Federation(members, Tiling.DEFAULT);
    }

    public static Tile tile(long time) {
        return new Tile(new Trixel(128), Tiling.DEFAULT.bucketOf(time));
    }

    /** An ingest of rain, in one batch. */
    public static IngestManifest.Builder steps(CatalogView view, long... hours) {
        IngestManifest.Builder manifest = manifest(RAIN).setSeenVersion(view.version());
        LongStream.of(hours).forEach(hour -> manifest.addSteps(hour * HOUR));
        TimeRange times =
                new TimeRange(Collections.min(manifest.getStepsList()), Collections.max(manifest.getStepsList()) + 1);
        return manifest.addBatches(batch(view, times, List.of(tile(times.start())), IntStream.range(0, hours.length)));
    }

    public static IngestManifest.Builder manifest(Dataset dataset) {
        return IngestManifest.newBuilder()
                .setIngest(UUID.randomUUID().toString())
                .setDataset(dataset.id().toString())
                .setHalo(ModelWire.encode(dataset.halo()));
    }

    /** With receipts from all holders, and ten cells for each unit. */
    public static BatchManifest.Builder batch(CatalogView view, TimeRange times, List<Tile> tiles, IntStream units) {
        BatchManifest.Builder batch = BatchManifest.newBuilder()
                .setFootprint(TileSetWire.encode(tiles))
                .setTimes(ModelWire.encode(times))
                .setBytes(1000);
        units.forEach(batch::addUnits);
        Map<Member, List<Tile>> held = new LinkedHashMap<>();
        for (Tile tile : tiles) {
            keepersOf(view, tile)
                    .forEach(holder ->
                            held.computeIfAbsent(holder, _ -> new ArrayList<>()).add(tile));
        }
        held.forEach((holder, its) -> batch.addReceipts(receipt(view, holder, its)));
        return batch.setCells(10L * batch.getUnitsCount());
    }

    /** While a federation grows, a coordinator adds handoff nodes to the holders. */
    private static List<Member> keepersOf(CatalogView view, Tile tile) {
        List<Member> holders = view.tileMap().holders(tile);
        return view.copyRule().isMet(holders)
                ? holders
                : view.federation().members().stream()
                        .filter(member -> view.diskOf(member).isPresent())
                        .toList();
    }

    public static Receipt receipt(CatalogView view, Member member, List<Tile> tiles) {
        return Receipt.newBuilder()
                .setNode(member.name())
                .setDisk(view.diskOf(member).orElse("unregistered"))
                .setTiles(TileSetWire.encode(tiles))
                .build();
    }

    public static DeleteRequest.Builder delete(Dataset dataset) {
        return DeleteRequest.newBuilder().setId(UUID.randomUUID().toString()).setDataset(dataset.name());
    }

    public static DeleteRequest deleteHours(long from, long to) {
        return delete(RAIN)
                .setSteps(ModelWire.encode(new TimeRange(from * HOUR, to * HOUR)))
                .build();
    }

    /** The same id for the same label. */
    public static JobId jobId(String label) {
        return new JobId(
                UUID.nameUUIDFromBytes(label.getBytes(StandardCharsets.UTF_8)).toString());
    }

    public static JobRecord job(String label) {
        return JobRecord.newBuilder()
                .setId(jobId(label).toString())
                .setText("from: rain")
                .addDatasets("rain")
                .build();
    }

    public static void assertRefused(ErrorCode code, Runnable request) {
        assertThatThrownBy(request::run)
                .isInstanceOfSatisfying(
                        TrixelException.class,
                        e -> assertThat(e.code()).as(e.getMessage()).isEqualTo(code));
    }

    private static Dataset dataset(String name, Geometry geometry, Schema.Timing timing) {
        Schema schema = new Schema(geometry, timing, Calendar.STANDARD, List.of(new Variable("value", "", List.of())));
        return new Dataset(name, schema, Halo.DEFAULT, Map.of());
    }
}
