package org.trixel.piece.verify;

import java.util.Arrays;
import java.util.List;
import org.trixel.mesh.HtmLocator;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.tile.Tile;
import org.trixel.piece.Patch;
import org.trixel.piece.PointBuffer;
import org.trixel.piece.PointPatch;
import org.trixel.piece.codec.Corruption;

/**
 * The {@link PlaceCheck} for swaths and curvilinear grids. It locates each cell in the mesh unless the patch's bounding
 * box settles the matter, and finds duplicates by the cells' indexes in their file.
 */
final class PointPlaceCheck implements PlaceCheck {
    /** A bitmap of so many indexes takes 8 MiB. A file with more cells is checked in several passes. */
    private static final int WINDOW_CELLS = 1 << 26;

    /** What decoding and locating one position costs. */
    private static final int POINT_COST_BYTES = 16;

    private final boolean isSwath;
    private final long cellsInFile;
    private final Tile tile;
    private final WorkMeter work;
    private final HtmLocator locator;
    private final PointBuffer points = new PointBuffer();

    /** A bitmap. A BitSet takes several times as long until the JIT has optimised it. */
    private long[] seen = new long[0];

    private int wordsInUse;

    PointPlaceCheck(Geometry geometry, Tile tile, WorkMeter work) {
        this.isSwath = geometry instanceof Geometry.Swath;
        this.cellsInFile = geometry instanceof Geometry.CurvilinearGrid grid
                ? (long) grid.rows() * grid.columns()
                : Long.MAX_VALUE;
        this.tile = tile;
        this.work = work;
        this.locator = new HtmLocator(tile.trixel().level());
    }

    @Override
    public void check(Patch patch, boolean meetsPeriod) {
        // Loading checks the positions against the patch's box, and their times against its range.
        ((PointPatch) patch).locate(points);
        work.spend((long) patch.cellCount() * POINT_COST_BYTES);
        long[] times = points.times();
        ((PointPatch) patch).verifyDigest();
        if (patch.isOwned() && !TrixelCover.surelyHolds(tile.trixel(), patch.extent())) {
            for (int cell = 0; cell < points.count(); cell++) {
                Corruption.check(isInTrixel(cell), NOT_OWNED);
            }
        } else if (!patch.isOwned() && meetsPeriod && TrixelCover.mayTouch(tile.trixel(), patch.extent())) {
            for (int cell = 0; cell < points.count(); cell++) {
                boolean isInPeriod = !isSwath || tile.period().contains(times[cell]);
                Corruption.check(!isInPeriod || !isInTrixel(cell), OWNED_AS_HALO);
            }
        }
    }

    @Override
    public void checkDisjoint(List<Patch> patches) {
        for (long first = 0; first < cellsInFile; ) {
            long next = cellsInFile;
            for (Patch patch : patches) {
                next = Math.min(next, markWindow(patch, first));
            }
            work.spend((long) wordsInUse * Long.BYTES);
            Arrays.fill(seen, 0, wordsInUse, 0);
            wordsInUse = 0;
            first = next;
        }
    }

    /** Marks the patch's cells in the window that starts at an index. Returns its first index after that window. */
    private long markWindow(Patch patch, long first) {
        long[] indexes = ((PointPatch) patch).indexesInFile(points);
        work.spend((long) patch.cellCount() * Long.BYTES);
        long previous = -1;
        for (int cell = 0, count = patch.cellCount(); cell < count; cell++) {
            long index = indexes[cell];
            Corruption.check(index > previous && index < cellsInFile, "cells are out of order, or outside their file");
            previous = index;
            if (index - first >= WINDOW_CELLS) {
                return index;
            }
            if (index >= first) {
                mark((int) (index - first));
            }
        }
        return cellsInFile;
    }

    private void mark(int bit) {
        int word = bit >>> 6;
        if (word >= wordsInUse) {
            wordsInUse = word + 1;
            if (wordsInUse > seen.length) {
                seen = Arrays.copyOf(seen, Math.min(2 * wordsInUse, WINDOW_CELLS / Long.SIZE));
            }
        }
        Corruption.check((seen[word] & 1L << bit) == 0, CELL_TWICE);
        seen[word] |= 1L << bit;
    }

    private boolean isInTrixel(int cell) {
        return locator.idOf(points.latitudes()[cell], points.longitudes()[cell])
                == tile.trixel().id();
    }
}
