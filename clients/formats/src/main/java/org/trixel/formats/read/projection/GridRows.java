package org.trixel.formats.read.projection;

/** The positions of a projected grid's cells, a row at a time. */
public interface GridRows {
    /** Latitudes and longitudes, in turn. A point off the Earth has no finite latitude. */
    double[] positionsIn(int row);
}
