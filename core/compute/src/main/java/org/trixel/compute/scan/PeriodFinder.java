package org.trixel.compute.scan;

import com.google.common.base.Suppliers;
import java.util.function.Supplier;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.StepPeriods;
import org.trixel.job.group.TimeGroups;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.Patch;

/**
 * Finds the period of the result that a time falls in. It remembers the last period's span, so times that come in runs
 * need no calendar arithmetic. Not thread-safe.
 */
public final class PeriodFinder {
    public static final int OUTSIDE = -1;

    private final Chunk chunk;
    private final TimeGroups groups;
    private final Supplier<TimeRange> stampsRead;
    private TimeRange stretch = new TimeRange(0, 0);
    private int period;

    public PeriodFinder(Chunk chunk) {
        this.chunk = chunk;
        this.groups = chunk.grouping().time();
        stampsRead = Suppliers.memoize(chunk::times);
    }

    /** For a grid's step. */
    public int periodOf(Patch patch, int step) {
        if (groups instanceof StepPeriods steps) {
            int found = steps.periodOf(patch.time(step, 0));
            return found >= chunk.firstPeriod() && found < chunk.endPeriod() ? found : OUTSIDE;
        }
        return (int) chunk.grouping().stamps().at(patch.unit(step), patch.time(step, 0), this::periodOf);
    }

    /** A step's period between restarts, or {@link #OUTSIDE} if no running values of the chunk pass through it. */
    public int restartPeriodOf(Patch patch, int step) {
        TimeGroups restarts = chunk.grouping().restarts().orElse(null);
        long stamp = patch.time(step, 0);
        if (restarts == null || !stampsRead.get().contains(stamp)) {
            return OUTSIDE;
        }
        return (int) chunk.grouping()
                .stamps()
                .at(
                        patch.unit(step),
                        stamp,
                        time -> restarts.range().contains(time) ? restarts.periodOf(time) : OUTSIDE);
    }

    /** {@link #OUTSIDE} if the time is not the chunk's. */
    public int periodOf(long time) {
        if (!groups.range().contains(time)) {
            return OUTSIDE;
        }
        if (!stretch.contains(time)) {
            stretch = groups.stretchAround(time);
            period = chunk.periodOf(time);
        }
        return period;
    }

    /** {@link #OUTSIDE} unless all the times are the chunk's, and in one stretch of one period. */
    public int periodOfAll(TimeRange times) {
        int first = periodOf(times.start());
        long last = times.end() - 1;
        return first != OUTSIDE && stretch.contains(last) && groups.range().contains(last) ? first : OUTSIDE;
    }
}
