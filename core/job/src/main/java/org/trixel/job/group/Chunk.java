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
 * A part of a result that is computed, delivered and retried on its own: a range of periods by a range of space groups,
 * ends excluded. The coordinator of a job hands each chunk to a merger, which scans the tiles that it
 * {@link #mayTouch(Tile) may touch}. A chunk is <i>sparse</i> if the job groups by trixel, and otherwise <i>dense</i>.
 *
 * <p>Every driving cell in the job's time and region belongs to exactly one chunk, which counts it as scanned: the one
 * that holds its period and its space group. With regions only the period decides, since every chunk has them all.
 */
public record Chunk(Grouping grouping, int firstPeriod, int endPeriod, long firstSpace, long endSpace) {
    public Chunk {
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
        checkArgument(longs.length == 4, "A chunk has four numbers, not %s", longs.length);
        return new Chunk(grouping, Math.toIntExact(longs[0]), Math.toIntExact(longs[1]), longs[2], longs[3]);
    }

    public long[] toLongs() {
        return new long[] {firstPeriod, endPeriod, firstSpace, endSpace};
    }

    public boolean isSparse() {
        return grouping.isSparse();
    }

    int periodCount() {
        return endPeriod - firstPeriod;
    }

    public long spaceCount() {
        return endSpace - firstSpace;
    }

    /** Empty groups included, so it may be vast for a sparse chunk. Saturates. */
    public long groupCount() {
        return LongMath.saturatedMultiply(periodCount(), spaceCount());
    }

    /** Where a dense chunk starts in the result's row-major order. Its other groups follow without a gap. */
    public long firstGroup() {
        checkState(!isSparse(), "Groups by trixel have no fixed place");
        return firstPeriod * grouping.space().count() + firstSpace;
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

    /** Holds the stamps of all its cells. For a cyclic grouping that is the job's whole range: see {@link #periodOf}. */
    public TimeRange times() {
        return grouping.stamps().stampsOf(grouping.time().span(firstPeriod, endPeriod));
    }

    /** Holds all its cells, and perhaps others, even outside the job's region: their groups decide. */
    public Box box() {
        if (!(grouping.space() instanceof SpaceGroups.Degrees degrees)) {
            return grouping.region();
        }
        int columns = degrees.columns();
        int firstRow = (int) (firstSpace / columns);
        int lastRow = (int) ((endSpace - 1) / columns);
        int firstColumn = firstRow == lastRow ? (int) (firstSpace % columns) : 0;
        int endColumn = firstRow == lastRow ? (int) ((endSpace - 1) % columns) + 1 : columns;
        DegreeRows rows = degrees.latitudes();
        return degrees.longitudes().bound(rows.edge(firstRow), rows.edge(lastRow + 1), firstColumn, endColumn);
    }

    /** False only if the tile owns none of this chunk's cells. */
    public boolean mayTouch(Tile tile) {
        return mayTouch(tile.period()) && mayTouch(tile.trixel());
    }

    public boolean mayTouch(TimeRange period) {
        return grouping.time().touches(grouping.stamps().timesOf(period), firstPeriod, endPeriod);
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
                    new Chunk(grouping, firstPeriod, middle, firstSpace, endSpace),
                    new Chunk(grouping, middle, endPeriod, firstSpace, endSpace));
        }
        long middle = firstSpace + spaceCount() / 2;
        Chunk lower = new Chunk(grouping, firstPeriod, endPeriod, firstSpace, middle);
        Chunk upper = new Chunk(grouping, firstPeriod, endPeriod, middle, endSpace);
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
