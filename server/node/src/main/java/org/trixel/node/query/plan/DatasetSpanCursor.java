package org.trixel.node.query.plan;

import com.google.common.collect.AbstractIterator;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.trixel.catalog.view.BucketStatistics;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.time.TimeRange;
import org.trixel.model.work.YieldPoint;

/**
 * The paging iterator behind {@link DatasetSpan#over}. Each step gives the statistics of the bucket that begins at the
 * cursor's time or, if there are none, a range of time with about one page of batches.
 */
final class DatasetSpanCursor extends AbstractIterator<DatasetSpan> {
    /** Eleven years of the usual buckets. */
    static final int BUCKETS_A_PAGE = 1024;

    private final CatalogView catalog;
    private final Dataset dataset;
    private final long end;
    private final long snapshot;
    private final Queue<BucketStatistics> ahead = new ArrayDeque<>();
    private boolean mayHaveMoreStatistics;
    private long time;

    DatasetSpanCursor(
            CatalogView catalog, Dataset dataset, TimeRange times, long snapshot, List<BucketStatistics> firstPage) {
        this.catalog = catalog;
        this.dataset = dataset;
        this.end = times.end();
        this.snapshot = snapshot;
        time = times.start();
        add(firstPage);
    }

    @Override
    protected @Nullable DatasetSpan computeNext() {
        if (time >= end) {
            return endOfData();
        }
        if (ahead.isEmpty() && mayHaveMoreStatistics) {
            YieldPoint.offer();
            add(catalog.bucketStatistics(dataset.id(), new TimeRange(time, end), snapshot, BUCKETS_A_PAGE));
        }
        long nextSummarised = ahead.isEmpty() ? end : ahead.peek().bucket().start();
        if (time >= nextSummarised) {
            BucketStatistics bucketStatistics = ahead.remove();
            time = bucketStatistics.bucket().end();
            return new DatasetSpan.Summarised(bucketStatistics);
        }
        YieldPoint.offer();
        TimeRange gap = new TimeRange(time, nextSummarised);
        TimeRange page = dataset.schema().isTimeless() ? gap : catalog.firstPage(dataset.id(), gap);
        time = page.end();
        return new DatasetSpan.Listed(page);
    }

    private void add(List<BucketStatistics> page) {
        ahead.addAll(page);
        mayHaveMoreStatistics = page.size() == BUCKETS_A_PAGE;
    }
}
