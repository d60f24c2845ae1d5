package org.trixel.node.data;

import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.view.CatalogView;

/**
 * Prevents a race between sweeping and repair when the tile map changes. The sweeper removes the pieces of tiles that
 * have left this node, but a tile may come back. A piece that an older map made surplus must not vanish after repair
 * has counted it as present, or after the node has given a receipt for it.
 *
 * <p>So each such removal runs under a lock, and only if the map that it was judged by is still current. Repair and
 * {@code ReceiptService} take their map under the same lock. Thread-safe.
 */
public final class PieceRemovalGuard {
    private final CatalogView catalog;
    private final ReentrantLock lock = new ReentrantLock();
    private volatile TileMap lastScanned;

    public PieceRemovalGuard(CatalogView catalog) {
        this.catalog = catalog;
        lastScanned = catalog.tileMap();
    }

    /**
     * Runs a removal only if the map that it was judged by is the current one, and the anti-entropy scan has taken that
     * map. Returns whether it ran.
     */
    public boolean runIfMapIsCurrent(TileMap judgedBy, Runnable removal) {
        return locked(() -> {
            boolean isCurrent = judgedBy.index() == lastScanned.index()
                    && judgedBy.index() == catalog.tileMap().index();
            if (isCurrent) {
                removal.run();
            }
            return isCurrent;
        });
    }

    /** The current map, once no removal by an older one is under way. */
    public TileMap settledMap() {
        return locked(catalog::tileMap);
    }

    /** As {@link #settledMap}, for the anti-entropy scan, which thus sees every map by which anything is removed. */
    public TileMap mapForAntiEntropyScan() {
        return locked(() -> {
            lastScanned = catalog.tileMap();
            return lastScanned;
        });
    }

    /**
     * The map that the anti-entropy scan took last. Every search for missing pieces must use it. Otherwise a newer map,
     * which the scan then skips, could strike off a piece that is still missing.
     */
    public TileMap lastScannedMap() {
        return lastScanned;
    }

    private <T> T locked(Supplier<T> work) {
        lock.lock();
        try {
            return work.get();
        } finally {
            lock.unlock();
        }
    }
}
