package org.trixel.node.maintenance.repair;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;

/**
 * Caches, for one version of the tile map, which leaves of each base tile this node keeps. {@link ExpectedPieces} asks
 * that for every tile of every batch. Batches come roughly in order of time, and hundreds share a period, so caching
 * the last few periods saves an anti-entropy scan nearly all its look-ups. Thread-safe.
 */
final class OwnLeaves {
    /** Counts base tiles and their leaves together, since one base tile may have thousands. */
    private static final int MAX_CACHED = 1 << 16;

    /** A tile that this node keeps. It is pending if only a pending split or move puts it here. */
    record Leaf(Tile tile, int slot, boolean isPending) {}

    private record Key(Tile base, boolean isPlaced) {}

    private final Member self;
    private final TileMap map;
    private final Map<Key, List<Leaf>> cache = new ConcurrentHashMap<>();
    private final AtomicInteger size = new AtomicInteger();

    OwnLeaves(Member self, TileMap map) {
        this.self = self;
        this.map = map;
    }

    boolean isFor(TileMap other) {
        return map == other;
    }

    List<Leaf> within(Tile base, StoredBatch batch) {
        Key key = new Key(base, base.isTimeless() && batch.isPlaced());
        List<Leaf> known = cache.get(key);
        if (known != null) {
            return known;
        }
        List<Leaf> found = find(base, key.isPlaced());
        if (size.addAndGet(1 + found.size()) > MAX_CACHED) {
            cache.clear();
            size.set(1 + found.size());
        }
        cache.put(key, found);
        return found;
    }

    private List<Leaf> find(Tile base, boolean isPlaced) {
        Predicate<Tile> isOnEveryNode = tile -> map.isOnEveryNodeAt(self.site(), tile, isPlaced);
        return (map.isSplit(base)
                        ? Stream.concat(Stream.of(base), map.leavesNowAndNext(base))
                        : map.leavesNowAndNext(base))
                .filter(isOnEveryNode.or(tile -> map.keeps(self, tile)))
                .map(tile -> new Leaf(
                        tile,
                        map.slotOf(tile),
                        isOnEveryNode.test(tile) ? !map.around(tile).equals(tile) : !map.holds(self, tile)))
                .toList();
    }
}
