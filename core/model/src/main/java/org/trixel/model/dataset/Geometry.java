package org.trixel.model.dataset;

/**
 * How a dataset's cells are laid out on the sphere: as a rectilinear grid, a curvilinear grid or a swath. It decides
 * how they are stored, and which matches a job may use.
 */
public sealed interface Geometry permits Geometry.Grid, Geometry.Swath {

    /** Rows and columns of cells, which are the same at every step. */
    sealed interface Grid extends Geometry permits RectilinearGrid, CurvilinearGrid {
        int rows();

        int columns();
    }

    /** Any positions that are the same at every step. They are stored with the cells; this only identifies them. */
    record CurvilinearGrid(int rows, int columns, String positionsSha256) implements Grid {}

    /** A swath or a track: every cell has its own position and time. */
    record Swath() implements Geometry {}
}
