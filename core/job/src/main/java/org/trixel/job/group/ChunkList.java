package org.trixel.job.group;

import com.google.common.math.LongMath;
import java.util.AbstractList;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.RandomAccess;
import java.util.stream.IntStream;
import org.trixel.mesh.Box;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

/**
 * Divides a result into {@link Chunk}s, in row-major order, as a list whose elements are computed on demand. A chunk is
 * some whole periods if one period fits; otherwise a band of rows of one period, or at worst a part of a row. A tile is
 * read once for each chunk that touches it, so cuts in time follow the tiles' time buckets where they can. A map of short
 * periods is cut into a few bands first, since a chunk of a few steps would read whole blocks for a part of each.
 *
 * <p>Categories such as levels have layers of their own, so they are cut before space is. Those that depend on the
 * cells' values would have every cell read again for each cut, so they are cut last.
 */
public final class ChunkList extends AbstractList<Chunk> implements RandomAccess {
    /** A reader that goes through a result in order must keep so many chunks, which are of the same periods. */
    private static final int MAX_BANDS = 8;
    /** A band's groups of one period are sent as a block, which must be worth a message. */
    private static final int MIN_BAND_GROUPS = 4096;
    /** How much further than its own periods, and its own latitudes, a chunk reads: about one patch of hourly steps, and two of a fine grid. */
    private static final double EXTRA_MILLIS = 32.0 * Calendar.HOUR_MILLIS;

    private static final double EXTRA_MICRODEGREES = 6.4e6;

    private final Grouping grouping;
    private final int periodsPerChunk;
    /** How many periods the first chunk lacks, because the job starts between two cuts. */
    private final int periodsSkipped;
    /** Space is cut into stretches of this length, and each stretch into parts. */
    private final long stretchLength;

    private final long partLength;
    private final int partsPerStretch;
    private final int chunksInSpace;
    private final int categoriesPerChunk;
    private final int chunksPerPeriod;

    ChunkList(Grouping grouping, Tiling tiling) {
        this.grouping = grouping;
        int periods = grouping.time().count();
        int fitting = periodsThatFit(grouping);
        this.periodsPerChunk = fitting >= periods ? Math.max(1, periods) : cheapestPeriods(fitting, tiling);
        this.periodsSkipped = fitting < periods && (periodsPerChunk < periods || grouping.isSparse())
                ? Math.floorMod(firstNumber(), periodsPerChunk)
                : 0;

        long spaceCount = grouping.space().count();
        this.categoriesPerChunk = categoriesThatFit(grouping);
        int maxGroups = grouping.groupsPerChunk() / categoriesPerChunk / periodsPerChunk;
        int columns = rowLength(grouping.space()).orElse(0);
        if (columns > 0 && spaceCount > maxGroups) {
            this.stretchLength = (long) columns * Math.max(1, maxGroups / columns);
            this.partLength = Math.min(stretchLength, maxGroups);
        } else {
            this.stretchLength = spaceCount;
            this.partLength = spaceCount;
        }
        this.partsPerStretch = (int) Math.ceilDiv(stretchLength, partLength);
        this.chunksInSpace = ResultLimits.checkChunks(Math.ceilDiv(spaceCount, stretchLength) * partsPerStretch);
        this.chunksPerPeriod = ResultLimits.checkChunks(
                (long) Math.ceilDiv(grouping.by().count(), categoriesPerChunk) * chunksInSpace);
    }

    private ChunkList(ChunkList shorter, int length) {
        grouping = shorter.grouping;
        periodsPerChunk = Math.multiplyExact(shorter.periodsPerChunk, length);
        periodsSkipped = Math.floorMod(firstNumber(), periodsPerChunk);
        stretchLength = shorter.stretchLength;
        partLength = shorter.partLength;
        partsPerStretch = shorter.partsPerStretch;
        chunksInSpace = shorter.chunksInSpace;
        categoriesPerChunk = shorter.categoriesPerChunk;
        chunksPerPeriod = shorter.chunksPerPeriod;
    }

    /** Whether it has several dense chunks, which differ in their periods alone. */
    public boolean mayLengthen() {
        return !grouping.isSparse() && chunksPerPeriod == 1 && size() > 1;
    }

    /** Joins each run of so many chunks into one, if it {@link #mayLengthen}. The first and last runs may be shorter. */
    public ChunkList lengthened(int length) {
        return length > 1 && mayLengthen() ? new ChunkList(this, length) : this;
    }

    @Override
    public int size() {
        return ResultLimits.checkChunks(
                (long) Math.ceilDiv(grouping.time().count() + periodsSkipped, periodsPerChunk) * chunksPerPeriod);
    }

    @Override
    public Chunk get(int index) {
        Objects.checkIndex(index, size());
        int firstPeriod = index / chunksPerPeriod * periodsPerChunk - periodsSkipped;
        int firstCategory = index % chunksPerPeriod / chunksInSpace * categoriesPerChunk;
        int inSpace = index % chunksInSpace;
        long stretch = grouping.space().first() + inSpace / partsPerStretch * stretchLength;
        long part = stretch + inSpace % partsPerStretch * partLength;
        long endOfStretch = Math.min(stretch + stretchLength, grouping.space().end());
        return new Chunk(
                grouping,
                Math.max(0, firstPeriod),
                Math.min(firstPeriod + periodsPerChunk, grouping.time().count()),
                firstCategory,
                firstCategory + Math.min(categoriesPerChunk, grouping.by().count() - firstCategory),
                part,
                Math.min(part + partLength, endOfStretch));
    }

    /** The chunk that holds a group has this index plus the group's {@link #indexInSpace}. */
    public int firstIndexOf(int period, int category) {
        return (period + periodsSkipped) / periodsPerChunk * chunksPerPeriod
                + category / categoriesPerChunk * chunksInSpace;
    }

    public int indexInSpace(long spaceGroup) {
        return (int) (spaceGroup / stretchLength * partsPerStretch + spaceGroup % stretchLength / partLength);
    }

    /** Those of the chunks that hold any of a range of periods. */
    public IntStream indexesOf(int firstPeriod, int endPeriod) {
        return firstPeriod >= endPeriod
                ? IntStream.empty()
                : IntStream.range(firstIndexOf(firstPeriod, 0), firstIndexOf(endPeriod - 1, 0) + chunksPerPeriod);
    }

    /** Empty unless space can be cut into rows. */
    private static OptionalInt rowLength(SpaceGroups space) {
        return switch (space) {
            case RowsAndColumns map -> OptionalInt.of(map.columns());
            case SpaceGroups.CurvilinearCells cells -> OptionalInt.of(cells.columns());
            case SpaceGroups.Whole _, Stations _, SwathCells _, SpaceGroups.Trixels _, SpaceGroups.Regions _ ->
                OptionalInt.empty();
        };
    }

    private static int categoriesThatFit(Grouping grouping) {
        if (grouping.isSparse()) {
            return grouping.by().count();
        }
        OptionalInt row = grouping.by().areUniform() ? OptionalInt.empty() : rowLength(grouping.space());
        long uncut = row.isPresent() ? row.getAsInt() : grouping.space().count();
        return Math.clamp(grouping.groupsPerChunk() / uncut, 1, grouping.by().count());
    }

    /** A sparse chunk is sized by the region's area. It can be halved later if that proves too hopeful. */
    private static int periodsThatFit(Grouping grouping) {
        double groups = grouping.space().count() * (grouping.isSparse() ? shareOfSphere(grouping.region()) : 1);
        return (int) Math.max(
                1,
                grouping.groupsPerChunk() / Math.max(1, groups) / grouping.by().count());
    }

    private static double shareOfSphere(Box box) {
        double width = box.east() - box.west() + (box.west() > box.east() ? 360e6 : 0);
        double height =
                StrictMath.sin(Math.toRadians(box.north() / 1e6)) - StrictMath.sin(Math.toRadians(box.south() / 1e6));
        return width / 360e6 * height / 2;
    }

    /** The number of periods for which the least is read more than once. */
    private int cheapestPeriods(int fitting, Tiling tiling) {
        int best = alignedPeriods(fitting, tiling);
        if (!grouping.mayCutSpaceFirst()
                || grouping.by().count() > 1
                || !(grouping.space() instanceof GroupLattice map)) {
            return best;
        }
        int periods = grouping.time().count();
        for (int bands = 2; bands <= MAX_BANDS; bands++) {
            long room = (long) bands * grouping.groupsPerChunk() / map.count();
            int count = room >= periods ? periods : alignedPeriods((int) Math.max(1, room), tiling);
            if (rowsThatFit(map, count) * map.columns() >= MIN_BAND_GROUPS
                    && timesRead(map, count, tiling) < timesRead(map, best, tiling)) {
                best = count;
            }
        }
        return best;
    }

    private int rowsThatFit(GroupLattice map, int periods) {
        return Math.min(map.rows(), grouping.groupsPerChunk() / periods / map.columns());
    }

    /** Nothing is gained by more periods than fill a bucket. */
    private double timesRead(GroupLattice map, int periods, Tiling tiling) {
        TimeGroups time = grouping.time();
        TimeRange some = time instanceof StepPeriods
                ? time.range()
                : time.stretchAround(time.range().start());
        double millis =
                (double) (some.end() - some.start()) * periods / (time instanceof StepPeriods ? time.count() : 1);
        double cuts = (double) map.rows() / rowsThatFit(map, periods) - 1;
        return (1 + EXTRA_MILLIS / Math.min(millis, (double) tiling.bucketMillis()))
                * (1
                        + cuts
                                * EXTRA_MICRODEGREES
                                / (grouping.region().north() - grouping.region().south()));
    }

    /** Empty unless the periods are equally long, as far as the first two and the last show. */
    private OptionalLong periodMillis() {
        if (grouping.time() instanceof StepPeriods steps && steps.count() > 1) {
            long[] stamps = steps.stamps();
            long millis = stamps[1] - stamps[0];
            return (stamps[stamps.length - 1] - stamps[0]) / (stamps.length - 1) == millis
                    ? OptionalLong.of(millis)
                    : OptionalLong.empty();
        }
        return grouping.time() instanceof CalendarPeriods periods
                ? periods.step().millis()
                : OptionalLong.empty();
    }

    /** Of the first period, if all are counted from 1970 as buckets are. */
    private long firstNumber() {
        if (grouping.time() instanceof StepPeriods steps && periodMillis().isPresent()) {
            return Math.floorDiv(steps.stamps()[0], periodMillis().getAsLong());
        }
        return grouping.time() instanceof CalendarPeriods periods ? periods.firstNumber() : 0;
    }

    /** The most periods, of those that fit, that make whole buckets or divide one evenly. */
    private int alignedPeriods(int fitting, Tiling tiling) {
        if (periodMillis().isEmpty()) {
            return fitting;
        }
        long periodMillis = periodMillis().getAsLong();
        long inStep = tiling.bucketMillis() / LongMath.gcd(tiling.bucketMillis(), periodMillis);
        if (inStep <= fitting) {
            return (int) (fitting - fitting % inStep);
        }
        if (grouping.isSparse()) {
            // Fine trixels are mostly empty, so try a whole bucket before reading it once for each period.
            return Math.clamp(
                    tiling.bucketMillis() / periodMillis,
                    fitting,
                    grouping.time().count());
        }
        return IntStream.iterate(fitting, count -> count > fitting / 2, count -> count - 1)
                .filter(count -> inStep % count == 0)
                .findFirst()
                .orElse(fitting);
    }
}
