package org.trixel.node.query.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.node.data.SwathCatalog.SWATH;

import com.google.common.reflect.Reflection;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.trixel.catalog.view.BucketStatistics;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.TimeRange;

/** Every third bucket lacks an outline, and has two pages of batches. */
class DatasetSpanTest {
    private static final long BUCKET = Tiling.DEFAULT.bucketMillis();
    private static final int BUCKETS = 3 * DatasetSpanCursor.BUCKETS_A_PAGE + 1;

    private final CatalogView catalog = Reflection.newProxy(CatalogView.class, (_, method, arguments) -> {
        TimeRange times = (TimeRange) arguments[1];
        return method.getName().equals("bucketStatistics")
                ? LongStream.range(times.start() / BUCKET, times.end() / BUCKET)
                        .filter(bucket -> bucket % 3 != 0)
                        .limit((int) arguments[3])
                        .mapToObj(bucket ->
                                new BucketStatistics(Tiling.DEFAULT.bucketOf(bucket * BUCKET), 0, 0, _ -> true))
                        .toList()
                : new TimeRange(times.start(), times.start() + BUCKET / 2);
    });

    @Test
    void pagesOfStatisticsAndOfBatchesCoverTheTimesOnce() {
        long time = 0;
        for (DatasetSpan datasetSpan : DatasetSpan.over(catalog, SWATH, new TimeRange(0, BUCKETS * BUCKET), 0)) {
            TimeRange times = switch (datasetSpan) {
                case DatasetSpan.Summarised(BucketStatistics bucketStatistics) -> bucketStatistics.bucket();
                case DatasetSpan.Listed(TimeRange listed) -> listed;
            };
            assertThat(times.start()).isEqualTo(time);
            assertThat(times.length()).isEqualTo(time / BUCKET % 3 == 0 ? BUCKET / 2 : BUCKET);
            time = times.end();
        }
        assertThat(time).isEqualTo(BUCKETS * BUCKET);
    }
}
