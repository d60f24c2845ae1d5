package org.trixel.model.tile;

import java.util.ArrayList;
import java.util.List;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.Durations;
import org.trixel.model.time.TimeRange;

/**
 * The partitioning scheme that all datasets of a federation share: trixels of one HTM level, by time buckets of one
 * length counted from 1970. Its tiles are the <i>base</i> tiles; a hot one may later be split into smaller leaves.
 */
public record Tiling(int level, long bucketMillis) {
    public static final Tiling DEFAULT = new Tiling(2, 4 * Calendar.DAY_MILLIS);

    private static final int MAX_LEVEL = 6;

    public Tiling {
        if (level < 0 || level > MAX_LEVEL || bucketMillis < Calendar.HOUR_MILLIS) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "Tiles need a level from 0 to %d and a bucket of at least 1h, not level %d and %s.",
                    MAX_LEVEL,
                    level,
                    Durations.format(bucketMillis));
        }
    }

    public TimeRange bucketOf(long time) {
        long start = Math.floorDiv(time, bucketMillis) * bucketMillis;
        return new TimeRange(start, start + bucketMillis);
    }

    /** The tile of this tiling from which another was split, or that one itself. */
    public Tile baseOf(Tile tile) {
        return new Tile(
                tile.trixel().ancestor(Math.min(level, tile.trixel().level())),
                tile.isTimeless() ? TimeRange.ALWAYS : bucketOf(tile.period().start()));
    }

    /** The buckets that overlap a range, earliest first. */
    public List<TimeRange> bucketsOver(TimeRange range) {
        List<TimeRange> buckets = new ArrayList<>();
        for (long time = range.start();
                time < range.end();
                time = buckets.getLast().end()) {
            buckets.add(bucketOf(time));
        }
        return buckets;
    }
}
