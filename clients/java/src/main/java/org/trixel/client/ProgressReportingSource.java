package org.trixel.client;

import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.LayerValues;

/**
 * Wraps a {@link CellSource} during an ingest, and tells a {@link ProgressListener} what fraction of its rows has been
 * read.
 */
final class ProgressReportingSource extends ForwardingSource {
    private final ProgressListener progress;
    private final double rowsInAll;
    private long rowsRead;

    ProgressReportingSource(CellSource source, ProgressListener progress) {
        super(source);
        this.progress = progress;
        rowsInAll =
                (double) source.rows() * source.units().size() * source.schema().layerCount();
    }

    @Override
    public LayerValues read(int unit, int layer, int firstRow, int rowCount) {
        rowsRead += rowCount;
        progress.reached(Math.min(1, rowsRead / rowsInAll));
        return super.read(unit, layer, firstRow, rowCount);
    }
}
