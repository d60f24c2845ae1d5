package org.trixel.client;

import org.trixel.model.cells.CellSource;

/**
 * Works out the fraction done that a {@link LoaderIngest} reports. Reading the files and storing their cells count as
 * half each, since a small file is read long before it is stored. The fraction never falls. Thread-safe.
 */
final class IngestProgress {
    private final ProgressListener listener;
    private final int files;
    private double filesRead;
    private double cellsRead;
    private double cellsStored;
    private double reported;

    IngestProgress(ProgressListener listener, int files) {
        this.listener = listener;
        this.files = files;
    }

    /** The files must be read one after the other. */
    synchronized CellSource watch(CellSource source, int file) {
        double cellsBefore = cellsRead;
        double cells =
                (double) source.rows() * source.columns() * source.units().size();
        return new ProgressReportingSource(source, fraction -> read(file + fraction, cellsBefore + fraction * cells));
    }

    synchronized void stored(double cells) {
        cellsStored += cells;
        report();
    }

    private synchronized void read(double files, double cells) {
        filesRead = files;
        cellsRead = cells;
        report();
    }

    private void report() {
        double storedShare = Math.min(1, cellsStored / Math.max(1, cellsRead));
        reported = Math.max(reported, filesRead / files * (1 + storedShare) / 2);
        listener.reached(reported);
    }
}
