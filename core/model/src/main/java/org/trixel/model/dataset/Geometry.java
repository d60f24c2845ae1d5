package org.trixel.model.dataset;

/** Where a dataset's cells lie. */
public sealed interface Geometry permits RectilinearGrid, Geometry.CurvilinearGrid, Geometry.Swath {

    /** Any positions that are the same at every step. They are stored with the cells; this only identifies them. */
    record CurvilinearGrid(int rows, int columns, String positionsSha256) implements Geometry {}

    /** A swath or a track: every cell has its own position and time. */
    record Swath() implements Geometry {}
}
