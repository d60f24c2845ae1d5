package org.trixel.catalog.view;

import java.util.function.Predicate;
import org.trixel.mesh.Trixel;
import org.trixel.model.time.TimeRange;

/**
 * Planning statistics for one time bucket of a grid dataset, summed over its visible batches: enough to size a job and
 * list its tiles without loading any batch.
 *
 * @param cells the number of cells. A batch that lasts longer counts by the bucket's share of the time in which it owns
 *     cells.
 * @param bytes the size of one copy, shared out likewise
 * @param hasPiece whether a batch whose times overlap the bucket has a piece for a base trixel in it
 */
public record BucketStatistics(TimeRange bucket, long cells, long bytes, Predicate<Trixel> hasPiece) {
    /**
     * The part of an amount, spread evenly over some times, that falls in a range. Parts add up to the whole exactly.
     */
    public static long part(long amount, TimeRange spread, TimeRange range) {
        TimeRange both = spread.intersection(range);
        double aMillisecond = (double) amount / Math.max(1, spread.length());
        return Math.round(aMillisecond * (both.end() - spread.start()))
                - Math.round(aMillisecond * (both.start() - spread.start()));
    }
}
