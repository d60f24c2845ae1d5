package org.trixel.node.query.plan;

import java.util.List;
import org.trixel.catalog.view.BucketStatistics;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.time.TimeRange;

/** What a dataset has during some of a job's times. Outlines spare a long job the loading of all its batches. */
sealed interface DatasetSpan {
    record Summarised(BucketStatistics bucketStatistics) implements DatasetSpan {}

    /** Times without an outline, and with about a page of batches. Those are loaded only when they are reached. */
    record Listed(TimeRange times) implements DatasetSpan {}

    /**
     * In order, and with no gaps. No bucket is in two of them. The first outlines are kept, and all else is read as it is
     * reached, since a dataset may have millions of buckets, and a swath millions of batches.
     */
    static Iterable<DatasetSpan> over(CatalogView catalog, Dataset dataset, TimeRange times, long snapshot) {
        List<BucketStatistics> first =
                catalog.bucketStatistics(dataset.id(), times, snapshot, DatasetSpanCursor.BUCKETS_A_PAGE);
        return () -> new DatasetSpanCursor(catalog, dataset, times, snapshot, first);
    }
}
