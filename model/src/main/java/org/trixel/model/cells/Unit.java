package org.trixel.model.cells;

import org.trixel.model.dataset.Schema;
import org.trixel.model.time.TimeRange;

/** What an ingest adds or replaces as a whole. */
public sealed interface Unit {

    /** A grid's time step. Its bounds are empty unless the dataset is {@link Schema.Timing#BOUNDED}. */
    record Step(long time, TimeRange bounds) implements Unit {
        /** The one unit of a timeless dataset. */
        public static final Step TIMELESS = at(0);

        public static Step at(long time) {
            return new Step(time, new TimeRange(time, time));
        }
    }

    /** One file of a swath, known by its base name. */
    record Granule(String name) implements Unit {}
}
