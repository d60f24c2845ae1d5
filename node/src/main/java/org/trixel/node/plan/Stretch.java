package org.trixel.node.plan;

import java.util.ArrayList;
import java.util.List;
import org.trixel.catalog.CatalogView;
import org.trixel.catalog.Outline;
import org.trixel.catalog.StoredBatch;
import org.trixel.model.time.TimeRange;

/** What a dataset has during some of a job's times. Outlines spare a long job the loading of all its batches. */
sealed interface Stretch {
    record Outlined(Outline outline) implements Stretch {}

    record Listed(TimeRange times, List<StoredBatch> batches) implements Stretch {}

    /** In order, and with no gaps. No bucket is in two of them. */
    static List<Stretch> over(CatalogView catalog, String dataset, TimeRange times, long snapshot) {
        List<Stretch> stretches = new ArrayList<>();
        long from = times.start();
        for (Outline outline : catalog.outlines(dataset, times, snapshot)) {
            if (from < outline.bucket().start()) {
                stretches.add(listed(
                        catalog, dataset, new TimeRange(from, outline.bucket().start()), snapshot));
            }
            stretches.add(new Outlined(outline));
            from = outline.bucket().end();
        }
        if (from < times.end()) {
            stretches.add(listed(catalog, dataset, new TimeRange(from, times.end()), snapshot));
        }
        return stretches;
    }

    private static Stretch listed(CatalogView catalog, String dataset, TimeRange times, long snapshot) {
        return new Listed(times, catalog.batches(dataset, times, snapshot));
    }
}
