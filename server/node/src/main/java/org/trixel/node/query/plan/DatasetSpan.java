package org.trixel.node.query.plan;

import java.util.List;
import org.trixel.catalog.view.BucketStatistics;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.time.TimeRange;

/**
 * A stretch of a dataset's time, as the planner reads it from the catalog. A span is either one bucket that the catalog
 * has {@link BucketStatistics} for, or a range of time whose batches must be listed. The statistics spare a long job
 * the loading of all its batches.
 */
sealed interface DatasetSpan {
    TimeRange times();

    /** One bucket, which its statistics describe without its batches. */
    record Summarised(BucketStatistics bucketStatistics) implements DatasetSpan {
        @Override
        public TimeRange times() {
            return bucketStatistics.bucket();
        }
    }

    /**
     * Times without bucket statistics, and with about a page of batches. Those are loaded only when they are reached.
     */
    record Listed(TimeRange times) implements DatasetSpan {}

    /**
     * Returns the spans that cover these times, in order and with no gaps. No bucket is in two of them. The first page
     * of statistics is kept, and all else is read as it is reached, since a dataset may have millions of buckets, and a
     * swath millions of batches.
     */
    static Iterable<DatasetSpan> over(CatalogView catalog, Dataset dataset, TimeRange times, long snapshot) {
        List<BucketStatistics> first =
                catalog.bucketStatistics(dataset.id(), times, snapshot, DatasetSpanCursor.BUCKETS_A_PAGE);
        return () -> new DatasetSpanCursor(catalog, dataset, times, snapshot, first);
    }
}
