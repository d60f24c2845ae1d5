package org.trixel.piece.cut;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.trixel.mesh.Box;
import org.trixel.mesh.HtmLocator;
import org.trixel.mesh.Trixel;
import org.trixel.model.cells.CellSource;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.piece.GridPatch;
import org.trixel.piece.GridShape;

/**
 * Works out, for an ingest, which trixel owns each cell of a rectilinear grid, and which trixels have the cell in their
 * halo. It subdivides each patch's rectangle recursively. A block of cells that only one trixel is near belongs to that
 * trixel whole, and a block that many are near is halved. In the other blocks, {@link GridEdgeFilter} settles most
 * cells, and leaves few for the exact rules.
 */
final class GridTrixelMapper implements GridCutter.Selector {
    /** Asking about a block costs as much as asking about a few cells. */
    private static final int MIN_BLOCK_CELLS = 2;

    /** As many as meet at a corner. */
    private static final int MAX_TRIXELS_SIFTED = 6;

    private final RectilinearGrid grid;
    private final GridExtents extents;
    private final HaloRule rule;
    private final int level;

    GridTrixelMapper(RectilinearGrid grid, HaloRule rule, int level) {
        this.grid = grid;
        this.extents = GridExtents.of(grid);
        this.rule = rule;
        this.level = level;
    }

    @Override
    public List<PatchSelection> select(CellSource source, BandPart part, UnaryOperator<PatchSelection> charge) {
        return select(part, charge);
    }

    @Override
    public Optional<Object> identity() {
        return Optional.of(List.of(GridShares.tokenOf(extents), rule.halo().millimetres(), level));
    }

    /** In the order of their rows. Each is passed through {@code charge} as it is made. No patch may straddle the part's sides. */
    List<PatchSelection> select(BandPart part, UnaryOperator<PatchSelection> charge) {
        SourceBand band = part.band();
        int columns = part.endColumn() - part.firstColumn();
        int firstStrip = band.firstRow() / GridPatch.ROWS;
        int strips = Math.ceilDiv(band.endRow(), GridPatch.ROWS) - firstStrip;
        int perStrip = Math.ceilDiv(columns, GridPatch.COLUMNS);
        return ParallelLoop.collect(
                strips * perStrip,
                (long) band.rowCount() * columns,
                index -> new Rectangle(
                                (firstStrip + index / perStrip) * GridPatch.ROWS,
                                part.firstColumn() + index % perStrip * GridPatch.COLUMNS,
                                /* hasHalos= */ true)
                        .select(part).stream().map(charge).toList());
    }

    /** For each trixel that holds cells of one rectangle, a mask of them for each row. */
    Map<Trixel, long[]> owners(int firstRow, int firstColumn) {
        Rectangle rectangle = new Rectangle(firstRow, firstColumn, /* hasHalos= */ false);
        rectangle.assign(new SourceBand(0, grid.rows()));
        return rectangle.inside;
    }

    /** The cells of one patch's rectangle, as they are handed out. */
    private final class Rectangle {
        private final int firstRow;
        private final int firstColumn;
        /** Finding halos is most of the work, and {@link #owners} needs none. */
        private final boolean hasHalos;

        private final HtmLocator locator = new HtmLocator(level);
        private final Map<Trixel, long[]> inside = new TreeMap<>();
        private final Map<Trixel, long[]> halo = new TreeMap<>();

        Rectangle(int firstRow, int firstColumn, boolean hasHalos) {
            this.firstRow = firstRow;
            this.firstColumn = firstColumn;
            this.hasHalos = hasHalos;
        }

        void assign(SourceBand band) {
            int top = Math.max(firstRow, band.firstRow());
            int bottom = Math.min(firstRow + GridPatch.ROWS, band.endRow());
            int right = Math.min(firstColumn + GridPatch.COLUMNS, grid.columns());
            List<Trixel> near = rule.trixelsNear(extents.extent(top, bottom, firstColumn, right), level);
            assign(top, bottom, firstColumn, right, near);
        }

        List<PatchSelection> select(BandPart part) {
            assign(part.band());

            List<PatchSelection> selections = new ArrayList<>();
            inside.forEach((trixel, masks) -> selections.add(selection(trixel, true, masks, part)));
            halo.forEach((trixel, masks) -> selections.add(selection(trixel, false, masks, part)));
            return selections;
        }

        private PatchSelection selection(Trixel trixel, boolean isInside, long[] masks, BandPart part) {
            GridShape shape = new GridShape(firstRow, firstColumn, masks);
            return new PatchSelection.OfGrid(trixel, isInside, shape, part.leftColumn(), part.width());
        }

        private void assign(int top, int bottom, int left, int right, List<Trixel> near) {
            int height = bottom - top;
            int width = right - left;
            if (near.size() == 1) {
                long[] masks = masksOf(inside, near.getFirst());
                for (int row = top; row < bottom; row++) {
                    masks[row - firstRow] |= -1L >>> -width << left;
                }
            } else if (near.size() <= MAX_TRIXELS_SIFTED || height * width <= MIN_BLOCK_CELLS) {
                sift(top, bottom, left, right, near);
            } else if (height > width) {
                narrowAndAssign(top, top + height / 2, left, right, near);
                narrowAndAssign(top + height / 2, bottom, left, right, near);
            } else {
                narrowAndAssign(top, bottom, left, left + width / 2, near);
                narrowAndAssign(top, bottom, left + width / 2, right, near);
            }
        }

        private void narrowAndAssign(int top, int bottom, int left, int right, List<Trixel> candidates) {
            Box box = extents.extent(top, bottom, left, right);
            List<Trixel> near = new ArrayList<>(candidates.size());
            for (Trixel trixel : candidates) {
                if (rule.mayReach(trixel, box)) {
                    near.add(trixel);
                }
            }
            assign(top, bottom, left, right, near);
        }

        private void sift(int top, int bottom, int left, int right, List<Trixel> near) {
            long[] insideAndClose = new long[2];
            long[] owned = new long[GridPatch.ROWS];
            long[][] close = new long[near.size()][GridPatch.ROWS];
            GridEdgeFilter sides = new GridEdgeFilter(grid, rule.halo(), top, bottom, left, right);
            List<GridEdgeFilter.Border> borders = new ArrayList<>();
            for (Trixel trixel : near) {
                GridEdgeFilter.Border border = sides.borderOf(trixel);
                for (int row = top; row < bottom; row++) {
                    border.sift(row, insideAndClose);
                    mark(inside, trixel, row, insideAndClose[0]);
                    owned[row - firstRow] |= insideAndClose[0];
                    close[borders.size()][row - firstRow] = insideAndClose[1];
                }
                borders.add(border);
            }
            for (int row = top; row < bottom; row++) {
                locate(row, -1L >>> left - right << left & ~owned[row - firstRow]);
                for (int index = 0; hasHalos && index < near.size(); index++) {
                    markHalo(near.get(index), borders.get(index), row, close[index][row - firstRow]);
                }
            }
        }

        private void locate(int row, long cells) {
            for (; cells != 0; cells &= cells - 1) {
                int longitude = grid.longitude(firstColumn + Long.numberOfTrailingZeros(cells));
                mark(inside, locator.trixelOf(grid.latitude(row), longitude), row, Long.lowestOneBit(cells));
            }
        }

        private void markHalo(Trixel trixel, GridEdgeFilter.Border border, int row, long close) {
            long[] own = close == 0 ? null : inside.get(trixel);
            long reached = 0;
            for (long cells = own == null ? close : close & ~own[row - firstRow]; cells != 0; cells &= cells - 1) {
                int column = firstColumn + Long.numberOfTrailingZeros(cells);
                GridEdgeFilter.Side side = border.sideOf(row, column);
                if (side == GridEdgeFilter.Side.TOUCHING
                        || (side == GridEdgeFilter.Side.UNCLEAR && rule.reaches(trixel, grid, row, column))) {
                    reached |= Long.lowestOneBit(cells);
                }
            }
            mark(halo, trixel, row, reached);
        }

        private void mark(Map<Trixel, long[]> all, Trixel trixel, int row, long cells) {
            if (cells != 0) {
                masksOf(all, trixel)[row - firstRow] |= cells;
            }
        }

        private static long[] masksOf(Map<Trixel, long[]> all, Trixel trixel) {
            return all.computeIfAbsent(trixel, _ -> new long[GridPatch.ROWS]);
        }
    }
}
