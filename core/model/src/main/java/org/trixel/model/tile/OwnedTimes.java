package org.trixel.model.tile;

import java.util.List;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Halo;
import org.trixel.model.time.TimeRange;

/**
 * The times of the cells that a batch owns (as opposed to its halo copies) in one time bucket. When a halo is widened,
 * they tell which other buckets need copies of those cells, without any piece being read.
 *
 * @param period the bucket
 * @param times holds those cells' times, and their steps' bounds unless they are {@linkplain IngestUnit.Step#isLong
 *     long}
 */
public record OwnedTimes(TimeRange period, TimeRange times) {
    public static final OwnedTimes TIMELESS = new OwnedTimes(TimeRange.ALWAYS, TimeRange.ALWAYS);

    public boolean mayReach(TimeRange other, Halo halo) {
        return times.widenedBy(halo.millis()).overlaps(other);
    }

    /** Every period that {@link #mayReach} admits. */
    public List<TimeRange> periodsReached(Halo halo, Tiling tiling) {
        return equals(TIMELESS) ? List.of(period) : tiling.bucketsOver(times.widenedBy(halo.millis()));
    }
}
