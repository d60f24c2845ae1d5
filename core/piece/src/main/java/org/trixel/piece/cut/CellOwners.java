package org.trixel.piece.cut;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import java.util.Map;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.piece.GridPatch;

/**
 * A cache of which trixel holds the centre of each cell of a rectilinear grid, computed by the same
 * {@link GridTrixelMapper} that ingests use. A node verifies its new pieces against it. Every batch asks about the
 * same rectangles again, so answers are cached, within one bound on memory for all grids. Thread-safe.
 */
public final class CellOwners {
    private static final long[] NO_CELLS = new long[GridPatch.ROWS];

    /** Generous: the grid's own arrays, which an entry keeps alive, and for a small grid the objects around them. */
    private static final int BYTES_PER_LINE = 100;

    private static final int BYTES_PER_TRIXEL = 450;

    private record Rectangle(GridTrixelMapper map, int firstRow, int firstColumn) {}

    private record SizedMap(GridTrixelMapper map, int bytes) {}

    private final int level;
    /** Extents are compared by identity, which spares hashing a whole grid for each piece. */
    private final Cache<GridExtents, SizedMap> maps;

    private final Cache<Rectangle, Map<Trixel, long[]>> rectangles;

    public CellOwners(int level, long maxBytes) {
        this.level = level;
        this.rectangles = CacheBuilder.newBuilder()
                .maximumWeight(maxBytes / 2)
                .<Rectangle, Map<Trixel, long[]>>weigher((_, owners) -> owners.size() * BYTES_PER_TRIXEL)
                .build();
        this.maps = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(maxBytes / 2)
                .<GridExtents, SizedMap>weigher((_, sized) -> sized.bytes())
                // A rectangle would otherwise keep its map alive, uncounted.
                .removalListener(_ -> rectangles.invalidateAll())
                .build();
    }

    /** For one piece, on one thread. */
    public Lookup of(RectilinearGrid grid, Trixel trixel) {
        GridTrixelMapper map = mapOf(grid);
        return patch -> ownersIn(new Rectangle(map, patch.firstRow(), patch.firstColumn()))
                .getOrDefault(trixel, NO_CELLS);
    }

    private GridTrixelMapper mapOf(RectilinearGrid grid) {
        SizedMap sized = maps.asMap()
                .computeIfAbsent(
                        GridExtents.of(grid),
                        _ -> new SizedMap(
                                new GridTrixelMapper(grid, new HaloRule(Halo.NONE), level),
                                Ints.saturatedCast(((long) grid.rows() + grid.columns()) * BYTES_PER_LINE)));
        return sized.map();
    }

    public interface Lookup {
        /** A mask for each row of the patch's rectangle: the cells that the trixel holds. It must not be changed. */
        long[] cellsInside(GridPatch patch);
    }

    private Map<Trixel, long[]> ownersIn(Rectangle rectangle) {
        Map<Trixel, long[]> owners = rectangles.getIfPresent(rectangle);
        if (owners == null) {
            owners = rectangle.map().owners(rectangle.firstRow(), rectangle.firstColumn());
            rectangles.put(rectangle, owners);
        }
        return owners;
    }
}
