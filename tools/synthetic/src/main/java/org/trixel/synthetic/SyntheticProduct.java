package org.trixel.synthetic;

import java.util.List;
import org.trixel.mesh.Box;
import org.trixel.model.cells.CellSource;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.time.TimeRange;

/**
 * A synthetic dataset with one variable, which supplies sources of cells for an ingest and cutouts for checking
 * answers. Any part of it can be made alone, and is the same on every machine.
 */
public sealed interface SyntheticProduct permits GridProduct, SwathProduct {
    Dataset dataset();

    /** The times that the archive holds. Later ones can be made too. */
    TimeRange times();

    /** The files of some whole hours. Each is made as it is read. */
    List<CellSource> files(TimeRange hours);

    /** Roughly, for the whole globe. */
    double cellsAnHour();

    /** At least the archive's cells in a region and some whole hours. */
    Cutout cutout(TimeRange hours, Box region);

    default String name() {
        return dataset().name();
    }

    default String variable() {
        return dataset().schema().variables().getFirst().name();
    }
}
