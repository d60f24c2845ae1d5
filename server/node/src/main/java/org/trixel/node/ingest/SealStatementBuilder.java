package org.trixel.node.ingest;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.verify.BatchContents;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.v1.BatchManifest;
import org.trixel.protocol.v1.CutProto;
import org.trixel.protocol.v1.Receipt;
import org.trixel.protocol.v1.SealStatement;

/**
 * Builds the statement that a {@link SealSigner} signs: the tiles, units, times, sizes and receipts of part of one
 * batch. It starts from the pieces that this node has just verified, or merges the statements of other seals of that
 * batch. Not thread-safe.
 */
final class SealStatementBuilder {
    private final CutProto cut;
    private final BatchContents contents;

    /** One receipt for each node, disk and start, keyed by itself without tiles. */
    private final Map<Receipt, List<Tile>> receipts = new LinkedHashMap<>();

    SealStatementBuilder(CutProto cut, BatchContents contents) {
        // Field by field, so that nothing unknown which a client put into the message is sealed.
        this.cut = CutProto.newBuilder()
                .setDataset(cut.getDataset())
                .setHalo(ModelWire.encode(ModelWire.decode(cut.getHalo())))
                .build();
        this.contents = contents;
    }

    /** The unit whose index is at this place in the statement's manifest. */
    static IngestUnit unitAt(SealStatement statement, int place) {
        if (statement.getGranulesCount() > 0) {
            return new IngestUnit.Granule(statement.getGranules(place));
        }
        long time = statement.getSteps(place);
        return statement.getBoundsCount() == 0
                ? IngestUnit.Step.at(time)
                : new IngestUnit.Step(
                        time,
                        new TimeRange(
                                time + statement.getBounds(2 * place), time + statement.getBounds(2 * place + 1)));
    }

    SealStatementBuilder addReceipts(List<Receipt> more) {
        for (Receipt receipt : more) {
            receipts.computeIfAbsent(receipt.toBuilder().clearTiles().build(), _ -> new ArrayList<>())
                    .addAll(TileSetWire.decode(receipt.getTiles()));
        }
        return this;
    }

    /** Merges in a statement. Refuses one that shares a tile with those before, or contradicts them. */
    void add(SealStatement statement) {
        if (!statement.getCut().equals(cut)) {
            throw SealSigner.refusal("the parcels of one batch were cut for different datasets or halos");
        }
        BatchManifest part = statement.getManifest();
        TileSetWire.decode(part.getFootprint()).forEach(contents::addTile);
        for (int place = 0; place < part.getUnitsCount(); place++) {
            contents.addUnit(part.getUnits(place), unitAt(statement, place));
        }
        contents.addTimes(ModelWire.decode(part.getTimes()));
        part.getOwnedTimesList().forEach(owned -> contents.addOwnedTimes(ModelWire.decode(owned)));
        contents.addCells(part.getCells());
        contents.addBytes(part.getBytes(), part.getLargestPiece());
        addReceipts(part.getReceiptsList());
    }

    SealStatement build() {
        SealStatement.Builder statement = SealStatement.newBuilder().setCut(cut).setManifest(manifest());
        for (IngestUnit unit : contents.units().values()) {
            switch (unit) {
                case IngestUnit.Granule(String name) -> statement.addGranules(name);
                case IngestUnit.Step(long time, TimeRange bounds) ->
                    statement.addSteps(time).addBounds(bounds.start() - time).addBounds(bounds.end() - time);
            }
        }
        if (statement.getBoundsList().stream().allMatch(offset -> offset == 0)) {
            statement.clearBounds();
        }
        return statement.build();
    }

    private BatchManifest manifest() {
        BatchManifest.Builder manifest = BatchManifest.newBuilder()
                .setFootprint(TileSetWire.encode(contents.tiles()))
                .addAllUnits(contents.units().keySet())
                .setTimes(ModelWire.encode(contents.times()))
                .setCells(contents.cells())
                .setBytes(contents.bytes())
                .setLargestPiece(contents.largestPiece());
        contents.ownedTimes().forEach(owned -> manifest.addOwnedTimes(ModelWire.encode(owned)));
        receipts.forEach(
                (receipt, tiles) -> manifest.addReceipts(receipt.toBuilder().setTiles(TileSetWire.encode(tiles))));
        return manifest.build();
    }
}
