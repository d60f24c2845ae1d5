package org.trixel.client;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Supplier;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.dataset.Experiment;
import org.trixel.model.dataset.FileDescription;
import org.trixel.model.dataset.Schema;

/** A {@link CellSource} that passes every call on to another, for views that change a few. */
abstract class ForwardingSource implements CellSource {
    private final CellSource source;

    ForwardingSource(CellSource source) {
        this.source = source;
    }

    @Override
    public LayerValues read(int unit, int layer, int firstRow, int rowCount) {
        return source.read(unit, layer, firstRow, rowCount);
    }

    @Override
    public void recycle(LayerValues values) {
        source.recycle(values);
    }

    @Override
    public int chunkRows(int layer) {
        return source.chunkRows(layer);
    }

    @Override
    public CellPositions positions(int firstRow, int rowCount) {
        return source.positions(firstRow, rowCount);
    }

    @Override
    public String name() {
        return source.name();
    }

    @Override
    public Schema schema() {
        return source.schema();
    }

    @Override
    public List<IngestUnit> units() {
        return source.units();
    }

    @Override
    public OptionalInt firstLongitude() {
        return source.firstLongitude();
    }

    @Override
    public Experiment experiment() {
        return source.experiment();
    }

    @Override
    public Optional<FileDescription> description() {
        return source.description();
    }

    @Override
    public int rows() {
        return source.rows();
    }

    @Override
    public int columns() {
        return source.columns();
    }

    @Override
    public Supplier<String> presentEdition() {
        return source.presentEdition();
    }

    @Override
    public void close() {
        source.close();
    }
}
