package org.trixel.node.maintenance.repair;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.trixel.catalog.placement.TileMap;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;

/**
 * The tiles that a node keeps within each base tile, by one map. Batches come roughly in order of time, and hundreds
 * share a period, so remembering the last few periods spares a survey nearly all its look-ups. Thread-safe.
 */
final class OwnLeaves {
    /** Base tiles and their leaves together: one may have thousands. */
    private static final int MAX_CACHED = 1 << 16;

    /** @param isAhead whether only a pending change puts it on this node */
    record Leaf(Tile tile, int slot, boolean isPending) {}

    private final Member self;
    private final TileMap map;
    private final Map<Tile, List<Leaf>> cache = new ConcurrentHashMap<>();
    private final AtomicInteger size = new AtomicInteger();

    OwnLeaves(Member self, TileMap map) {
        this.self = self;
        this.map = map;
    }

    boolean isFor(TileMap other) {
        return map == other;
    }

    List<Leaf> within(Tile base) {
        List<Leaf> known = cache.get(base);
        if (known != null) {
            return known;
        }
        List<Leaf> found = find(base);
        if (size.addAndGet(1 + found.size()) > MAX_CACHED) {
            cache.clear();
            size.set(1 + found.size());
        }
        cache.put(base, found);
        return found;
    }

    private List<Leaf> find(Tile base) {
        return map.leavesNowAndNext(base)
                .filter(tile -> tile.isTimeless() || map.keeps(self, tile))
                .map(tile -> new Leaf(tile, map.slotOf(tile), !tile.isTimeless() && !map.holds(self, tile)))
                .toList();
    }
}
