package org.trixel.model.cells;

import java.nio.file.Path;
import java.util.List;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.result.SnapshotName;

/** Where an export puts a dataset's cells, such as a folder of NetCDF files. Thread-safe. */
public interface CellSink {
    /** A folder for temporary files, on a disk with room for the cells. */
    Path scratch();

    /** Called first, if the client knows a fingerprint that tells the cells' federation from others. */
    default void comesFrom(String federation) {}

    Sheet create(Dataset dataset, SnapshotName snapshot, Layout layout);

    /** Called once, last, and only if every sheet is whole. */
    void finish();

    /**
     * The shape of one sheet.
     *
     * @param units some steps in order of time, or one granule, whose cells are one column
     * @param latitudes a rectilinear grid's, in microdegrees; otherwise empty
     * @param longitudes likewise, rising, and so perhaps past 180 degrees
     * @param window that to which a granule is cut; for steps, everything
     * @param extent likewise, the part of that window whose times the granule's cells span
     */
    record Layout(
            List<IngestUnit> units,
            int rows,
            int columns,
            int[] latitudes,
            int[] longitudes,
            CellWindow window,
            CellWindow extent) {
        public Layout(List<IngestUnit> units, int rows, int columns, int[] latitudes, int[] longitudes) {
            this(units, rows, columns, latitudes, longitudes, CellWindow.EVERYTHING, CellWindow.EVERYTHING);
        }
    }

    /** One file's cells, which are numbered row by row. They may come in any order, from any thread, and twice. */
    interface Sheet extends AutoCloseable {
        /** For any but a rectilinear grid. Only a swath's time is used. A cell that is never placed has no position. */
        void place(long cell, int latitude, int longitude, long time);

        void write(int step, int layer, long firstCell, double[] values, int from, int count);

        @Override
        void close();
    }
}
