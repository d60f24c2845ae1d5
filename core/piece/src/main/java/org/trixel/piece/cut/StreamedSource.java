package org.trixel.piece.cut;

import org.trixel.model.cells.CellSource;

/**
 * A source whose cells come as a stream, so that it holds only what the {@link PieceCutter} has last fetched. The cutter
 * takes steps in order of time, bands from the top, and the windows of a band from the left.
 */
public interface StreamedSource extends CellSource {
    /**
     * Says that the next reads lie within this window of a band. They give only its columns. All windows of a band but
     * the last are equally wide. One that has several rows and lacks some columns is of a rectilinear grid, and needs
     * scratch space for its band.
     */
    void fetch(int unit, int firstRow, int rowCount, int firstColumn, int columnCount);
}
