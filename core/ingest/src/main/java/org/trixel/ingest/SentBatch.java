package org.trixel.ingest;

import com.google.common.primitives.Ints;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.IntStream;
import org.trixel.model.tile.UnitExtent;
import org.trixel.piece.cut.Batch;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.v1.BatchManifest;
import org.trixel.protocol.v1.Receipt;
import org.trixel.protocol.v1.Receipts;
import org.trixel.protocol.v1.TileSetProto;
import org.trixel.protocol.v1.UnitExtentProto;

/** What a manifest needs to know of a batch, without its bytes. Thread-safe. */
final class SentBatch {
    private final BatchManifest description;
    /** One receipt for each node and disk, keyed by itself without tiles. */
    private final Map<Receipt, TileSetProto> receipts = new LinkedHashMap<>();

    private final LongSummaryStatistics sizes = new LongSummaryStatistics();

    SentBatch(Batch batch, List<UnitExtent> unitExtents) {
        description = BatchManifest.newBuilder()
                .setFootprint(TileSetWire.encode(batch.planned().keySet()))
                .addAllUnits(Ints.asList(batch.units()))
                .addAllUnitExtents(IntStream.range(0, unitExtents.size())
                        .mapToObj(place -> encode(unitExtents.get(place), batch, place))
                        .toList())
                .setTimes(ModelWire.encode(batch.times()))
                .addAllOwnedTimes(
                        batch.ownedTimes().stream().map(ModelWire::encode).toList())
                .setCells(batch.cells())
                .build();
    }

    synchronized void addPiece(int bytes) {
        sizes.accept(bytes);
    }

    synchronized void add(Receipts more) {
        for (Receipt receipt : more.getReceiptsList()) {
            receipts.merge(receipt.toBuilder().clearTiles().build(), receipt.getTiles(), TileSetWire::union);
        }
    }

    synchronized BatchManifest manifest() {
        BatchManifest.Builder manifest =
                description.toBuilder().setLargestPiece(sizes.getMax()).setBytes(sizes.getSum());
        receipts.forEach(
                (receipt, tiles) -> manifest.addReceipts(receipt.toBuilder().setTiles(tiles)));
        return manifest.build();
    }

    private static UnitExtentProto encode(UnitExtent extent, Batch batch, int place) {
        UnitExtentProto plain = ModelWire.encode(extent);
        return batch.hasUnequalUnits()
                ? plain.toBuilder().setCells(batch.unitCells().get(place)).build()
                : plain;
    }
}
