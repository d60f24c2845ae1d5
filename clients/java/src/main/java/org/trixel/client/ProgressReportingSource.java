package org.trixel.client;

import java.util.List;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.dataset.Experiment;
import org.trixel.model.dataset.Schema;

/**
 * Wraps a {@link CellSource} during an ingest, and tells a {@link ProgressListener} what fraction of its rows has been
 * read.
 */
final class ProgressReportingSource implements CellSource {
    private final CellSource source;
    private final ProgressListener progress;
    private final double rowsInAll;
    private long rowsRead;

    ProgressReportingSource(CellSource source, ProgressListener progress) {
        this.source = source;
        this.progress = progress;
        rowsInAll =
                (double) source.rows() * source.units().size() * source.schema().layerCount();
    }

    @Override
    public LayerValues read(int unit, int layer, int firstRow, int rowCount) {
        rowsRead += rowCount;
        progress.reached(Math.min(1, rowsRead / rowsInAll));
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
    public Experiment experiment() {
        return source.experiment();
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
    public void close() {
        source.close();
    }
}
