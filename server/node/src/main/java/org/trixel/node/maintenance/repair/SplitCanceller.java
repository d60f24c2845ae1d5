package org.trixel.node.maintenance.repair;

import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.placement.TileSplit;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tile;

/**
 * Cancels a pending tile split when a child's piece would be too large to cut from its parent's. {@link PieceFetcher}
 * finds that out while it serves the child's new holders. Every holder of the parent would fail alike, so the first to
 * find out cancels the split.
 */
public record SplitCanceller(Catalog catalog) {
    private static final Logger LOG = LoggerFactory.getLogger(SplitCanceller.class);
    private static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(5);

    /** Does nothing unless the tile is a child of a pending split. */
    public void cancelSplitInto(Tile child) {
        TileMap map = catalog.view().tileMap();
        List<TileSplit> pending = map.lineage(child).stream()
                .flatMap(larger -> map.splitOf(larger).stream())
                .filter(split -> split.isPending() && split.children().contains(child))
                .toList();
        if (!pending.isEmpty()) {
            LOG.warn(
                    "Cancelling the split of {}, as {} cannot be cut",
                    pending.getFirst().tile(),
                    child);
            try {
                catalog.tileMapWriter().cancel(List.of(), pending, CATALOG_TIMEOUT);
            } catch (TrixelException e) {
                LOG.info("The split will be cancelled when that piece is next asked for: {}", e.getMessage());
            }
        }
    }
}
