package org.trixel.catalog.placement;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tilings;
import org.trixel.model.time.TimeRange;

/**
 * The {@link TileMap}'s index of its splits. It is copy-on-write, and grouped by time bucket so that a change copies
 * only the buckets that it touches. Immutable.
 */
final class SplitIndex {
    private final Tilings tilings;
    private final Map<TimeRange, Map<Tile, TileSplit>> byBucket;
    private final SortedMap<Tile, TileSplit> pending;
    private final long heapBytes;

    SplitIndex(Tilings tilings) {
        this(tilings, Map.of(), new TreeMap<>(), 0);
    }

    private SplitIndex(
            Tilings tilings,
            Map<TimeRange, Map<Tile, TileSplit>> byBucket,
            SortedMap<Tile, TileSplit> pending,
            long heapBytes) {
        this.tilings = tilings;
        this.byBucket = byBucket;
        this.pending = pending;
        this.heapBytes = heapBytes;
    }

    long heapBytes() {
        return heapBytes;
    }

    @Nullable
    TileSplit of(Tile tile) {
        return byBucket.isEmpty()
                ? null
                : byBucket.getOrDefault(bucketOf(tile), Map.of()).get(tile);
    }

    List<TileSplit> pending() {
        return List.copyOf(pending.values());
    }

    /** In order of their tiles. */
    Stream<TileSplit> all() {
        return byBucket.entrySet().stream()
                .sorted(Map.Entry.comparingByKey(
                        Comparator.comparingLong(TimeRange::start).thenComparingLong(TimeRange::end)))
                .flatMap(bucket -> bucket.getValue().values().stream().sorted(Comparator.comparing(TileSplit::tile)));
    }

    /** Those that the other has not, or has in another form. */
    Stream<TileSplit> notIn(SplitIndex other) {
        return byBucket.entrySet().stream()
                .filter(bucket -> !bucket.getValue().equals(other.byBucket.get(bucket.getKey())))
                .flatMap(bucket -> bucket.getValue().values().stream())
                .filter(split -> !split.equals(other.of(split.tile())));
    }

    SplitIndex with(Collection<TileSplit> added, Collection<Tile> removed) {
        Map<TimeRange, Map<Tile, TileSplit>> touched = new HashMap<>();
        Function<Tile, Map<Tile, TileSplit>> copyOfBucket = tile ->
                touched.computeIfAbsent(bucketOf(tile), key -> new HashMap<>(byBucket.getOrDefault(key, Map.of())));
        SortedMap<Tile, TileSplit> stillPending = new TreeMap<>(pending);
        long bytes = heapBytes;
        for (Tile tile : removed) {
            bytes -= heapBytesOf(copyOfBucket.apply(tile).remove(tile));
            stillPending.remove(tile);
        }
        for (TileSplit split : added) {
            bytes += split.heapBytes()
                    - heapBytesOf(copyOfBucket.apply(split.tile()).put(split.tile(), split));
            stillPending.compute(split.tile(), (_, _) -> split.isPending() ? split : null);
        }
        Map<TimeRange, Map<Tile, TileSplit>> all = new HashMap<>(byBucket);
        touched.forEach(
                (bucket, splits) -> all.compute(bucket, (_, _) -> splits.isEmpty() ? null : Map.copyOf(splits)));
        return new SplitIndex(tilings, all, stillPending, bytes);
    }

    private static long heapBytesOf(@Nullable TileSplit split) {
        return split == null ? 0 : split.heapBytes();
    }

    private TimeRange bucketOf(Tile tile) {
        return tilings.baseOf(tile).period();
    }
}
