package org.trixel.job.group;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.math.LongMath;
import java.math.RoundingMode;
import java.util.List;
import java.util.stream.LongStream;
import org.trixel.mesh.Box;
import org.trixel.mesh.Trixel;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;

/**
 * A part of a result that is computed, delivered and retried on its own: a range of periods, of categories and of space
 * groups, ends excluded. The coordinator of a job hands each chunk to a merger, which scans the tiles that it
 * {@link #mayTouch(Tile) may touch}. A chunk is <i>sparse</i> if the job groups by trixel or by cells, and otherwise <i>dense</i>.
 *
 * <p>Every driving cell in the job's time and region is counted as scanned by exactly one chunk: the one that holds its
 * period, its space group and the first category. Regions play no part in that, since every chunk has them all.
 */
public record Chunk(
        Grouping grouping,
        int firstPeriod,
        int endPeriod,
        int firstCategory,
        int endCategory,
        long firstSpace,
        long endSpace) {
    public Chunk {
        checkArgument(
                firstCategory >= 0
                        && firstCategory < endCategory
                        && endCategory <= grouping.by().count(),
                "The job has no categories %s to %s",
                firstCategory,
                endCategory);
        checkArgument(
                firstPeriod >= 0
                        && firstPeriod < endPeriod
                        && endPeriod <= grouping.time().count(),
                "The job has no periods %s to %s",
                firstPeriod,
                endPeriod);
        checkArgument(
                firstSpace >= grouping.space().first()
                        && firstSpace < endSpace
                        && endSpace <= grouping.space().end(),
                "The job has no space groups %s to %s",
                firstSpace,
                endSpace);
    }

    /** The inverse of {@link #toLongs}. */
    public static Chunk of(Grouping grouping, long[] longs) {
        checkArgument(
                longs.length == (grouping.by().axes().isEmpty() ? 4 : 6),
                "A chunk cannot have %s numbers",
                longs.length);
        return new Chunk(
                grouping,
                Math.toIntExact(longs[0]),
                Math.toIntExact(longs[1]),
                longs.length == 4 ? 0 : Math.toIntExact(longs[4]),
                longs.length == 4 ? 1 : Math.toIntExact(longs[5]),
                longs[2],
                longs[3]);
    }

    public long[] toLongs() {
        return grouping.by().axes().isEmpty()
                ? new long[] {firstPeriod, endPeriod, firstSpace, endSpace}
                : new long[] {firstPeriod, endPeriod, firstSpace, endSpace, firstCategory, endCategory};
    }

    /** The same periods and categories, in other space groups. */
    public Chunk withSpace(long first, long end) {
        return new Chunk(grouping, firstPeriod, endPeriod, firstCategory, endCategory, first, end);
    }

    public boolean isSparse() {
        return grouping.isSparse();
    }

    int periodCount() {
        return endPeriod - firstPeriod;
    }

    public int categoryCount() {
        return endCategory - firstCategory;
    }

    public long spaceCount() {
        return endSpace - firstSpace;
    }

    /** Empty groups included, so it may be vast for a sparse chunk. Saturates. */
    public long groupCount() {
        return LongMath.saturatedMultiply((long) periodCount() * categoryCount(), spaceCount());
    }

    /** A group's <i>key</i> is its place in the chunk, in row-major order. */
    public long keyOf(int period, int category, long spaceGroup) {
        return ((long) (period - firstPeriod) * categoryCount() + category - firstCategory) * spaceCount()
                + spaceGroup
                - firstSpace;
    }

    /** A key's place along the result's dimensions before those of space, in row-major order. */
    public long sliceOf(long key) {
        long slice = key / spaceCount();
        return (firstPeriod + slice / categoryCount()) * grouping.by().count()
                + firstCategory
                + slice % categoryCount();
    }

    /** A key's place in a dense result, in row-major order. */
    public long groupOf(long key) {
        checkState(!isSparse(), "Groups by trixel have no fixed place");
        return sliceOf(key) * grouping.space().count() + firstSpace + key % spaceCount();
    }

    /** The inverse of {@link #groupOf}. */
    public long keyOfGroup(long group) {
        long slice = group / grouping.space().count();
        return keyOf(
                (int) (slice / grouping.by().count()),
                (int) (slice % grouping.by().count()),
                group % grouping.space().count());
    }

    /** The keys of a dense chunk come in runs of this many, whose groups follow each other in the result. */
    public long runLength() {
        if (spaceCount() < grouping.space().count()) {
            return spaceCount();
        }
        return categoryCount() < grouping.by().count() ? categoryCount() * spaceCount() : groupCount();
    }

    /** Chunks that differ only in their categories scan the same cells, and only the first reports them. */
    public boolean countsCells() {
        return firstCategory == 0;
    }

    public boolean holdsCategory(int category) {
        return category >= firstCategory && category < endCategory;
    }

    /** The job's period that holds a time, or -1 if that time is not this chunk's. */
    public int periodOf(long time) {
        if (!grouping.time().range().contains(time)) {
            return -1;
        }
        int period = grouping.time().periodOf(time);
        return period >= firstPeriod && period < endPeriod ? period : -1;
    }

    public boolean holdsSpace(long group) {
        return group >= firstSpace && group < endSpace;
    }

    /**
     * Holds the stamps of all its cells, and of the earlier ones that its running values have passed through. For a cyclic
     * grouping that is the job's whole range: see {@link #periodOf}.
     */
    public TimeRange times() {
        return grouping.stamps().stampsOf(spanSinceRestart());
    }

    private TimeRange spanSinceRestart() {
        TimeRange own = grouping.time().span(firstPeriod, endPeriod);
        if (grouping.restarts().isEmpty()) {
            return own;
        }
        TimeGroups restarts = grouping.restarts().get();
        long first = (grouping.time() instanceof StepPeriods ? grouping.stamps().timesOf(own) : own).start();
        int period = restarts.periodOf(Math.max(first, restarts.range().start()));
        return new TimeRange(restarts.span(period, period + 1).start(), own.end());
    }

    /** Holds all its cells, and perhaps others, even outside the job's region: their groups decide. */
    public Box box() {
        if (!(grouping.space() instanceof RowsAndColumns map)) {
            return grouping.region();
        }
        int columns = map.columns();
        int firstRow = (int) (firstSpace / columns);
        int lastRow = (int) ((endSpace - 1) / columns);
        int firstColumn = firstRow == lastRow ? (int) (firstSpace % columns) : 0;
        int endColumn = firstRow == lastRow ? (int) ((endSpace - 1) % columns) + 1 : columns;
        return map.bound(firstRow, lastRow + 1, firstColumn, endColumn);
    }

    /** False only if the tile owns none of this chunk's cells. */
    public boolean mayTouch(Tile tile) {
        return mayTouch(tile.period()) && mayTouch(tile.trixel());
    }

    public boolean mayTouch(TimeRange period) {
        if (grouping.space() instanceof SwathCells cells && !cells.mayTouch(firstSpace, endSpace, period)) {
            return false;
        }
        TimeRange times = grouping.stamps().timesOf(period);
        return grouping.restarts().isPresent()
                ? times.overlaps(spanSinceRestart())
                : grouping.time().touches(times, firstPeriod, endPeriod);
    }

    public boolean mayTouch(Trixel trixel) {
        if (grouping.space() instanceof SpaceGroups.Trixels(int level)) {
            int shift = 2 * (level - trixel.level());
            long first = shift >= 0 ? trixel.id() << shift : trixel.id() >> -shift;
            long end = shift >= 0 ? (trixel.id() + 1) << shift : first + 1;
            if (end <= firstSpace || first >= endSpace) {
                return false;
            }
        }
        return TrixelCover.mayTouch(trixel, box());
    }

    /**
     * Two chunks that between them hold the cells of this sparse one, for when it turns out to have too many groups.
     */
    public List<Chunk> halves() {
        checkState(isSparse() && groupCount() > 1, "%s cannot be halved", this);
        if (periodCount() > 1) {
            int middle = firstPeriod + periodCount() / 2;
            return List.of(
                    new Chunk(grouping, firstPeriod, middle, firstCategory, endCategory, firstSpace, endSpace),
                    new Chunk(grouping, middle, endPeriod, firstCategory, endCategory, firstSpace, endSpace));
        }
        // Halves in space share no tile if they share no granule, so space is halved before the categories.
        if (grouping.space() instanceof SwathCells cells && spaceCount() > 1) {
            long middle = cells.middleOf(firstSpace, endSpace);
            return List.of(withSpace(firstSpace, middle), withSpace(middle, endSpace));
        }
        if (categoryCount() > 1) {
            int middle = firstCategory + categoryCount() / 2;
            return List.of(
                    new Chunk(grouping, firstPeriod, endPeriod, firstCategory, middle, firstSpace, endSpace),
                    new Chunk(grouping, firstPeriod, endPeriod, middle, endCategory, firstSpace, endSpace));
        }
        long middle = firstSpace + spaceCount() / 2;
        Chunk lower = withSpace(firstSpace, middle);
        Chunk upper = withSpace(middle, endSpace);
        // If the region lies in one half, that half would fail as the whole did.
        if (spaceCount() > 3 && lower.mayMeetRegion() != upper.mayMeetRegion()) {
            return (lower.mayMeetRegion() ? lower : upper).halves();
        }
        return List.of(lower, upper);
    }

    private boolean mayMeetRegion() {
        int level = ((SpaceGroups.Trixels) grouping.space()).level();
        int shift = 2 * Math.min(level, LongMath.log2(spaceCount(), RoundingMode.FLOOR) / 2);
        return LongStream.rangeClosed(firstSpace >> shift, (endSpace - 1) >> shift)
                .anyMatch(id -> TrixelCover.mayTouch(new Trixel(id), grouping.region()));
    }

    @Override
    public String toString() {
        return "periods %d-%d, space groups %d-%d".formatted(firstPeriod, endPeriod - 1, firstSpace, endSpace - 1);
    }
}
