package org.trixel.node.data;

import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.view.CatalogView;

/**
 * Keeps the sweeping of spare pieces in step with the tile map. A tile that has left this node may come back, and a
 * piece that was judged spare before that must not vanish after the node has said that it has it. Thread-safe.
 */
public final class PieceRemovalGuard {
    private final CatalogView catalog;
    private final ReentrantLock lock = new ReentrantLock();
    private volatile TileMap surveyed;

    public PieceRemovalGuard(CatalogView catalog) {
        this.catalog = catalog;
        surveyed = catalog.tileMap();
    }

    /** Runs a removal only if the map that it was judged by is the current one, and the survey knows of that map. */
    public boolean runIfStill(TileMap judgedBy, Runnable removal) {
        return locked(() -> {
            boolean isCurrent = judgedBy.index() == surveyed.index()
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

    /** The same, for the survey, which thus meets every map by which anything is removed. */
    public TileMap mapToSurvey() {
        return locked(() -> {
            surveyed = catalog.tileMap();
            return surveyed;
        });
    }

    /** The one that the survey took last. All that finds gaps must go by it, lest one be closed by a map that is skipped. */
    public TileMap surveyedMap() {
        return surveyed;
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
