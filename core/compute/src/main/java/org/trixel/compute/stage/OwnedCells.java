package org.trixel.compute.stage;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.SortedMap;
import java.util.TreeMap;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.mesh.Box;
import org.trixel.mesh.HtmLocator;
import org.trixel.mesh.Trixel;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.GridPatch;

/**
 * Finds the cells of a stage's grid whose centres a trixel holds, as an ingest would for a dataset. Every tile of the
 * trixel has the same, so they are cached. Thread-safe.
 */
public final class OwnedCells {
    private static final int BYTES_PER_BLOCK = 350;

    private record Key(RectilinearGrid grid, Trixel trixel) {}

    private final Cache<Key, SortedMap<Integer, long[]>> known;

    public OwnedCells(long cacheBytes) {
        known = CacheBuilder.newBuilder()
                .maximumWeight(cacheBytes)
                .<Key, SortedMap<Integer, long[]>>weigher((key, blocks) ->
                        BYTES_PER_BLOCK * (1 + blocks.size()) + 16 * (key.grid.rows() + key.grid.columns()))
                .build();
    }

    /** A row bitmap for each block, by its number, that has any. */
    SortedMap<Integer, long[]> of(RectilinearGrid grid, Trixel trixel) {
        Key key = new Key(grid, trixel);
        SortedMap<Integer, long[]> blocks = known.getIfPresent(key);
        if (blocks == null) {
            blocks = find(grid, trixel);
            known.put(key, blocks);
        }
        return blocks;
    }

    private static SortedMap<Integer, long[]> find(RectilinearGrid grid, Trixel trixel) {
        HtmLocator locator = new HtmLocator(trixel.level());
        Box bounds = TrixelCover.bounds(trixel);
        SortedMap<Integer, long[]> blocks = new TreeMap<>();
        Block.meeting(grid, bounds).forEach(number -> {
            YieldPoint.offer();
            MemoryAccount.current().add(MemoryUse.PATCHES, BYTES_PER_BLOCK);
            Block block = Block.of(grid, number);
            long[] cells = new long[GridPatch.ROWS];
            for (int row = 0; row < block.rows(); row++) {
                for (int column = 0; column < block.columns(); column++) {
                    int latitude = grid.latitude(block.firstRow() + row);
                    int longitude = grid.longitude(block.firstColumn() + column);
                    if (bounds.contains(latitude, longitude) && locator.idOf(latitude, longitude) == trixel.id()) {
                        cells[row] |= 1L << column;
                    }
                }
            }
            if (!RowBitmaps.isEmpty(cells)) {
                blocks.put(number, cells);
            }
        });
        return blocks;
    }
}
