package org.trixel.piece.cut;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.MapMaker;
import java.util.Map;
import org.trixel.mesh.Box;
import org.trixel.mesh.HtmLocator;
import org.trixel.mesh.Trixel;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.piece.GridPatch;

/**
 * Works out which cells of a stored grid patch one trixel owns or has in its halo, for the {@link PatchCutter}. Every
 * batch asks about the same rectangles again, so the answers are cached for the whole process.
 */
final class GridShares {
    /** At 700 bytes each. */
    private static final int MAX_CACHED = 32_768;

    private static final int MIN_BLOCK_CELLS = 2;

    private record Rectangle(Object gridToken, long millimetres, Trixel trixel, int firstRow, int firstColumn) {}

    private static final Cache<Rectangle, CellShare> CACHE = CacheBuilder.newBuilder()
            .maximumSize(MAX_CACHED)
            .concurrencyLevel(16)
            .build();

    /**
     * A token stands for its grid, so that an answer neither hashes the axes nor keeps them alive once they are
     * dropped.
     */
    private static final Map<GridExtents, Object> GRID_TOKENS =
            new MapMaker().weakKeys().makeMap();

    private final Object gridToken;
    private final RectilinearGrid grid;
    private final GridExtents extents;
    private final HaloRule rule;

    GridShares(RectilinearGrid grid, HaloRule rule) {
        this.grid = grid;
        this.extents = GridExtents.of(grid);
        this.gridToken = tokenOf(extents);
        this.rule = rule;
    }

    static Object tokenOf(GridExtents extents) {
        return GRID_TOKENS.computeIfAbsent(extents, _ -> new Object());
    }

    /** Holds the extents of the patch's cells. */
    Box boxOf(GridPatch patch) {
        return extents.extent(patch.firstRow(), endRow(patch), patch.firstColumn(), endColumn(patch));
    }

    CellShare of(GridPatch patch, Trixel trixel) {
        Rectangle key =
                new Rectangle(gridToken, rule.halo().millimetres(), trixel, patch.firstRow(), patch.firstColumn());
        CellShare whole = CACHE.getIfPresent(key);
        if (whole == null) {
            whole = new CellShare();
            new Search(trixel, whole).divide(patch.firstRow(), endRow(patch), patch.firstColumn(), endColumn(patch));
            CACHE.put(key, whole);
        }
        CellShare share = new CellShare();
        for (int row = 0; row < GridPatch.ROWS; row++) {
            share.inside()[row] = whole.inside()[row] & patch.rowMask(row);
            share.near()[row] = whole.near()[row] & patch.rowMask(row);
        }
        return share;
    }

    private int endRow(GridPatch patch) {
        return Math.min(patch.firstRow() + GridPatch.ROWS, grid.rows());
    }

    private int endColumn(GridPatch patch) {
        return Math.min(patch.firstColumn() + GridPatch.COLUMNS, grid.columns());
    }

    /**
     * Halves blocks of cells until they are clearly in or clearly away, as {@link GridTrixelMapper} does for all
     * trixels.
     */
    private final class Search {
        private final Trixel trixel;
        private final CellShare share;
        private final HtmLocator locator;

        Search(Trixel trixel, CellShare share) {
            this.trixel = trixel;
            this.share = share;
            this.locator = new HtmLocator(trixel.level());
        }

        void divide(int top, int bottom, int left, int right) {
            int height = bottom - top;
            int width = right - left;
            Box box = extents.extent(top, bottom, left, right);
            if (!rule.mayReach(trixel, box)) {
                return;
            }
            if (height * width <= MIN_BLOCK_CELLS) {
                for (int cell = 0; cell < height * width; cell++) {
                    place(top + cell / width, left + cell % width);
                }
            } else if (TrixelCover.surelyHolds(trixel, box)) {
                mark(share.inside(), top, bottom, left, right);
                mark(share.near(), top, bottom, left, right);
            } else if (height > width) {
                divide(top, top + height / 2, left, right);
                divide(top + height / 2, bottom, left, right);
            } else {
                divide(top, bottom, left, left + width / 2);
                divide(top, bottom, left + width / 2, right);
            }
        }

        private void place(int row, int column) {
            boolean isInside = locator.idOf(grid.latitude(row), grid.longitude(column)) == trixel.id();
            if (isInside) {
                mark(share.inside(), row, row + 1, column, column + 1);
            }
            if (isInside || rule.reaches(trixel, grid, row, column)) {
                mark(share.near(), row, row + 1, column, column + 1);
            }
        }

        private static void mark(long[] masks, int top, int bottom, int left, int right) {
            long columns = -1L >>> -(right - left) << left % GridPatch.COLUMNS;
            for (int row = top; row < bottom; row++) {
                masks[row % GridPatch.ROWS] |= columns;
            }
        }
    }
}
