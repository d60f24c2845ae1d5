package org.trixel.node.ingest;

import com.google.common.math.LongMath;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.tile.BatchId;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.Seal;
import org.trixel.protocol.v1.SealStatement;

/**
 * Builds the manifest for a bulk loader's commit from its seals, so that the manifest cannot disagree with the pieces
 * that were stored. The loader itself gives only the ingest's id, dataset, halo and units. Each of those is checked
 * against the seals, and the descriptions of the batches come from the seals alone.
 */
final class SealedManifest {
    private final IngestManifest given;
    private final IngestManifest.Builder manifest;

    /**
     * The time bounds of the steps that pieces have, by index. They are not in the manifest, but all batches must agree
     * on them.
     */
    private final Map<Integer, TimeRange> bounds = new HashMap<>();

    private long cells;

    private SealedManifest(IngestManifest given) {
        this.given = given;
        this.manifest = given.toBuilder();
    }

    static IngestManifest complete(IngestManifest given, List<Seal> sealed, SealSigner seals, Dataset dataset) {
        if (given.getBatchesCount() > 0) {
            throw SealSigner.refusal("its manifest describes batches, which only the nodes' seals may do");
        }
        SealedManifest whole = new SealedManifest(given);
        seals.open(sealed, whole::add);
        whole.checkCells(dataset.schema().geometry());
        return whole.manifest.build();
    }

    private void add(BatchId batch, SealStatement statement) {
        if (!batch.ingest().toString().equals(given.getIngest())) {
            throw SealSigner.refusal("a seal is of another ingest");
        }
        if (batch.number() != manifest.getBatchesCount()) {
            throw SealSigner.refusal("it has no seal for batch " + manifest.getBatchesCount());
        }
        if (!statement.getCut().getDataset().equals(given.getDataset())
                || !ModelWire.decode(statement.getCut().getHalo()).equals(ModelWire.decode(given.getHalo()))) {
            throw SealSigner.refusal("its pieces were cut for another dataset, or with another halo, than it says");
        }
        for (int place = 0; place < statement.getManifest().getUnitsCount(); place++) {
            checkUnit(statement.getManifest().getUnits(place), SealStatementBuilder.unitAt(statement, place));
        }
        cells += statement.getManifest().getCells();
        manifest.addBatches(statement.getManifest());
    }

    private void checkUnit(int index, IngestUnit unit) {
        boolean agrees = switch (unit) {
            case IngestUnit.Granule(String name) ->
                index < given.getGranulesCount() && given.getGranules(index).equals(name);
            case IngestUnit.Step step ->
                index < given.getStepsCount()
                        && given.getSteps(index) == step.time()
                        && bounds.computeIfAbsent(index, _ -> step.bounds()).equals(step.bounds());
        };
        if (!agrees) {
            throw SealSigner.refusal(
                    "a piece has %s as unit %d, unlike the manifest or another piece".formatted(unit, index));
        }
    }

    /** No piece has a cell twice, so this finds a parcel that was left out, and cells that two batches own. */
    private void checkCells(Geometry geometry) {
        long steps = given.getStepsCount();
        boolean addsUp = switch (geometry) {
            case RectilinearGrid grid ->
                cells == LongMath.saturatedMultiply(steps, (long) grid.rows() * grid.columns());
            // Cells without a position are dropped, and they are the same at every step.
            case Geometry.CurvilinearGrid grid ->
                steps == 0 || (cells % steps == 0 && cells / steps <= (long) grid.rows() * grid.columns());
            case Geometry.Swath _ -> true;
        };
        if (!addsUp) {
            throw SealSigner.refusal(
                    "its pieces own %d cells, which is not its grid at %d steps".formatted(cells, steps));
        }
    }
}
