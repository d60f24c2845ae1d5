package org.trixel.compute.reuse;

import com.google.common.base.Suppliers;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.TimeGroups;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

/** Names and looks up the summaries of the tiles of one chunk. Thread-safe. */
public final class ChunkReuse {
    /** A tile's summaries are in memory together. */
    private static final int MAX_DAYS = 400;

    /** Identifies stored cells without reading them. */
    public interface Contents {
        /**
         * For any part of these stamps, it gives a hash that is the same for two jobs or snapshots only if these are: the
         * datasets' schemas, the driving cells with those stamps, and each join's cells within reach of them.
         */
        Function<TimeRange, HashCode> during(TimeRange stamps);
    }

    /** A day that lies wholly in one of the chunk's periods, with a hash for each of {@link JobReuse#dayDigests}. */
    record Day(TimeRange times, int period, List<HashCode> digests) {}

    /**
     * What the tiles of one period share.
     *
     * @param firstKey the chunk's key for the first of its groups that they may have
     */
    record Slice(List<Day> days, HashCode digest, long firstKey) {}

    final JobReuse reuse;
    final Chunk chunk;
    final Supplier<BoxGroups> boxes;
    final BiConsumer<Tile, Set<HashCode>> onSaved;
    private final Contents contents;
    private final Map<TimeRange, Slice> slices = new ConcurrentHashMap<>();

    /** @param onSaved is told the keys of a tile's new summaries */
    public ChunkReuse(JobReuse reuse, Chunk chunk, Contents contents, BiConsumer<Tile, Set<HashCode>> onSaved) {
        this.onSaved = onSaved;
        this.reuse = reuse;
        this.chunk = chunk;
        this.contents = contents;
        boxes = Suppliers.memoize(() -> new BoxGroups(chunk));
    }

    /** It may wait for the disk. */
    public TileWork lookUp(Tile tile) {
        Slice slice = sliceOf(tile.period());
        List<HashCode> keys = keysOf(slice, tile);
        Map<HashCode, byte[]> found = reuse.store.getAll(keys);
        List<DayReuse> days = new ArrayList<>();
        int each = reuse.dayDigests.size();
        boolean isInside = !slice.days.isEmpty() && boxes.get().holdsAllOf(tile.trixel());
        for (Day day : slice.days) {
            int first = days.size() * each;
            days.add(new DayReuse(this, day, isInside, keys.subList(first, first + each), found));
        }
        return new TileReuse(this, tile, days, keys.getLast(), slice.firstKey, found);
    }

    /** A guess at whether few of a tile's cells will be read, if any. It reads no summary. */
    public boolean mayServe(Tile tile) {
        return keysOf(sliceOf(tile.period()), tile).stream().anyMatch(reuse.store::mayHave);
    }

    /** Day by day, and last that of the tile summary. */
    private static List<HashCode> keysOf(Slice slice, Tile tile) {
        List<HashCode> keys = new ArrayList<>();
        slice.days.forEach(day -> day.digests.forEach(digest -> keys.add(SummaryKeys.at(digest, tile.trixel()))));
        keys.add(SummaryKeys.at(slice.digest, tile.trixel()));
        return keys;
    }

    private Slice sliceOf(TimeRange period) {
        Slice slice = slices.get(period);
        if (slice == null) {
            // Outside the map's locks, since it may wait for the catalog.
            slice = newSlice(period);
            slices.put(period, slice);
        }
        return slice;
    }

    /** Holds the times that the chunk takes a tile's cells to have. */
    TimeRange timesIn(TimeRange period) {
        TimeRange own = chunk.grouping().time().span(chunk.firstPeriod(), chunk.endPeriod());
        return chunk.grouping().stamps().timesOf(period).intersection(own);
    }

    private Slice newSlice(TimeRange period) {
        TimeGroups periods = chunk.grouping().time();
        TimeRange times = timesIn(period);
        // Periods are numbered from the tile's first, so that a job with another range finds the same.
        Hasher layout = SummaryKeys.newHasher();
        int first = -1;
        for (long time = times.start();
                time < times.end();
                time = periods.stretchAround(time).end()) {
            int number = chunk.periodOf(time);
            first = first < 0 ? number : first;
            layout.putLong(time).putInt(number < 0 ? Integer.MIN_VALUE : number - first);
        }
        layout.putLong(chunk.firstSpace())
                .putLong(chunk.endSpace())
                .putInt(chunk.firstCategory())
                .putInt(chunk.endCategory());
        TimeRange stamps = chunk.times().intersection(period);
        Function<TimeRange, HashCode> content = contents.during(stamps);
        return new Slice(
                reuse.dayRecipes.isEmpty() ? List.of() : wholeDaysIn(times, stamps, content),
                SummaryKeys.of(reuse.digest, layout.hash(), times, stamps, content.apply(stamps)),
                first < 0 ? 0 : chunk.keyOf(first, chunk.firstCategory(), chunk.firstSpace()));
    }

    private List<Day> wholeDaysIn(TimeRange times, TimeRange allStamps, Function<TimeRange, HashCode> contentOf) {
        TimeGroups periods = chunk.grouping().time();
        List<Day> days = new ArrayList<>();
        for (long start = times.start() - Math.floorMod(times.start(), Calendar.DAY_MILLIS);
                start < times.end() && days.size() < MAX_DAYS;
                start += Calendar.DAY_MILLIS) {
            TimeRange day = new TimeRange(start, start + Calendar.DAY_MILLIS);
            int number = chunk.periodOf(start);
            if (number >= 0
                    && periods.range().contains(day)
                    && periods.stretchAround(start).contains(day)) {
                TimeRange stamps = chunk.grouping().stamps().stampsOf(day).intersection(allStamps);
                HashCode content = contentOf.apply(stamps);
                days.add(new Day(
                        day,
                        number,
                        reuse.dayDigests.stream()
                                .map(digest -> SummaryKeys.of(digest, day, stamps, content))
                                .toList()));
            }
        }
        return days;
    }
}
