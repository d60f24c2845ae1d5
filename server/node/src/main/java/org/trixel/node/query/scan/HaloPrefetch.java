package org.trixel.node.query.scan;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.Tile;
import org.trixel.model.work.MemoryAccount;
import org.trixel.node.data.GatheredSupplements;
import org.trixel.node.data.HaloExchange.Target;

/**
 * Batches the fetching of halo supplements, for one lane of a scan and one join that reaches past the stored halo. The
 * small supplements of the lane's next tiles are fetched in the same calls as that of its present tile, since a call
 * costs more than cutting a small supplement does. Large supplements are still fetched tile by tile. Not thread-safe.
 */
final class HaloPrefetch {
    static final long MAX_BYTES = 4 << 20;

    private final ToLongFunction<Target> maxBytesOf;
    private final Function<List<Target>, Map<Tile, GatheredSupplements>> gatherAll;
    private final Map<Key, GatheredSupplements> fetched = new HashMap<>();

    /** The batches count, since a compaction or a stored halo supplement may change which of them a tile needs. */
    private record Key(Tile tile, List<BatchId> batches) {
        static Key of(Target target) {
            return new Key(
                    target.tile(),
                    target.batches().stream().map(StoredBatch::id).toList());
        }
    }

    HaloPrefetch(ToLongFunction<Target> maxBytesOf, Function<List<Target>, Map<Tile, GatheredSupplements>> gatherAll) {
        this.maxBytesOf = maxBytesOf;
        this.gatherAll = gatherAll;
    }

    /** @param upcoming is advanced only while there is room */
    GatheredSupplements take(Target wanted, Iterator<Target> upcoming) {
        GatheredSupplements known = fetched.remove(Key.of(wanted));
        if (known != null && known.isComplete()) {
            return known;
        }
        fetched.clear();
        List<Target> group = groupOf(wanted, upcoming);
        Map<Tile, GatheredSupplements> gathered = gatherAll.apply(group);
        group.stream().skip(1).forEach(target -> fetched.put(Key.of(target), gathered.get(target.tile())));
        return requireNonNull(gathered.get(wanted.tile()));
    }

    /** The memory of the supplements that have been fetched, and wait for their tiles. */
    long heapBytes() {
        return fetched.values().stream()
                .mapToLong(GatheredSupplements::heapBytes)
                .sum();
    }

    private List<Target> groupOf(Target wanted, Iterator<Target> upcoming) {
        // Many tiles share one timeless target.
        Map<Tile, Target> group = new LinkedHashMap<>(Map.of(wanted.tile(), wanted));
        MemoryAccount account = MemoryAccount.current();
        long chargedBefore = account.total();
        long bytes = maxBytesOf.applyAsLong(wanted);
        // Listing a target loads its batches' records, which count too.
        while (bytes + account.total() - chargedBefore <= MAX_BYTES / 2 && upcoming.hasNext()) {
            Target next = upcoming.next();
            bytes += maxBytesOf.applyAsLong(next);
            if (bytes <= MAX_BYTES) {
                group.putIfAbsent(next.tile(), next);
            }
        }
        return List.copyOf(group.values());
    }
}
