package org.trixel.compute.rows;

import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.GridPatch.ROWS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.cell.PartnerGrid;
import org.trixel.compute.stencil.StencilLine;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.RectilinearGrid;

/** A match with one partner for each cell, which takes rows to rows and columns to columns, for one driving patch. */
final class PointMap {
    static final int OUTSIDE = -1;

    /** Neighbouring driving columns whose partners run eastward within one block, at some of the {@link #lines}. */
    record Link(int block, int from, int to, int firstLine, int endLine) {}

    /** The partner's, by driving row and by driving column; or {@link #OUTSIDE}. */
    final int[] rows;

    final int[] columns;

    /** For each driving row, which of the partner's rows in use it has, counted from 1; or 0 for none. */
    final int[] lines = new int[ROWS];

    /** For each of those, its first place in a block. */
    final int[] starts = new int[ROWS + 1];

    final List<Link> links = new ArrayList<>();

    /** The block in which every cell finds its partner at its own place, or {@link #OUTSIDE}. */
    final int alignedBlock;

    final int unmatched;

    private PointMap(RectilinearGrid grid, long[] cells, int[] rows, int[] columns) {
        this.rows = rows;
        this.columns = columns;
        long[] found = new long[COLUMNS];
        int count = 0;
        long inside = 0;
        long moved = 0;
        for (int x = 0; x < COLUMNS; x++) {
            if (columns[x] != OUTSIDE) {
                boolean follows = x > 0 && columns[x] >= columns[x - 1] && columns[x] >> 6 == columns[x - 1] >> 6;
                count += follows ? 0 : 1;
                found[count - 1] |= 1L << x;
                inside |= 1L << x;
                moved |= count > 1 || columns[x] % COLUMNS != x ? 1L << x : 0;
            }
        }
        numberLines(cells);
        for (int segment = 0; segment < count; segment++) {
            link(grid, cells, found[segment]);
        }
        int without = 0;
        int corner = OUTSIDE;
        for (int row = 0; row < ROWS; row++) {
            without += Long.bitCount(rows[row] == OUTSIDE ? cells[row] : cells[row] & ~inside);
            if (cells[row] != 0) {
                corner = corner == OUTSIDE ? rows[row] & -ROWS : corner;
                count += (cells[row] & moved) != 0 || rows[row] != corner + row ? 1 : 0;
            }
        }
        unmatched = without;
        alignedBlock = without == 0 && count == 1 && corner >= 0
                ? PartnerGrid.blockOf(grid, corner, columns[Long.numberOfTrailingZeros(inside)])
                : OUTSIDE;
    }

    private void numberLines(long[] cells) {
        for (int row = 0, line = 0, last = OUTSIDE; row < ROWS; row++) {
            if (cells[row] != 0 && rows[row] != OUTSIDE) {
                line += rows[row] == last ? 0 : 1;
                last = rows[row];
                lines[row] = line;
                starts[line] = last % ROWS * COLUMNS;
            }
        }
    }

    private void link(RectilinearGrid grid, long[] cells, long segment) {
        int from = Long.numberOfTrailingZeros(segment);
        Link last = null;
        for (int row = 0; row < ROWS; row++) {
            if (lines[row] > 0 && (cells[row] & segment) != 0) {
                int block = PartnerGrid.blockOf(grid, rows[row], columns[from]);
                int first = last != null && last.block == block ? links.removeLast().firstLine : lines[row];
                last = new Link(block, from, from + Long.bitCount(segment), first, lines[row] + 1);
                links.add(last);
            }
        }
    }

    /** For a match by {@code cell}, or by {@code offset}, which is so many rows and columns from that. */
    static PointMap of(RectilinearGrid grid, Layout layout, int north, int east) {
        GridExtents extents = GridExtents.of(grid);
        int[] rows = extents.rowsOf(layout.latitudes);
        int[] columns = extents.columnsOf(layout.longitudes);
        for (int row = 0; row < ROWS; row++) {
            long shifted = (long) rows[row] + north;
            rows[row] = rows[row] >= 0 && shifted >= 0 && shifted < grid.rows() ? (int) shifted : OUTSIDE;
        }
        for (int x = 0; x < COLUMNS; x++) {
            long shifted = (long) columns[x] + east;
            int wrapped = Math.floorMod(shifted, grid.columns());
            columns[x] = columns[x] >= 0 && (wrapped == shifted || extents.wraps()) ? wrapped : OUTSIDE;
        }
        return new PointMap(grid, layout.cells, rows, columns);
    }

    /** For a match by {@code nearest}, if it is such a map here, as it is in most patches; otherwise null. */
    static @Nullable PointMap of(RectilinearGrid grid, long[] cells, List<StencilLine> lines) {
        int[] rows = new int[ROWS];
        int[] columns = new int[COLUMNS];
        Arrays.fill(rows, OUTSIDE);
        Arrays.fill(columns, OUTSIDE);
        for (StencilLine line : lines) {
            rows[line.row()] = line.partnerRow();
            for (long left = cells[line.row()]; left != 0; left &= left - 1) {
                int x = Long.numberOfTrailingZeros(left);
                int found = Math.floorMod(line.from()[x], grid.columns());
                if (line.to()[x] == line.from()[x] || (columns[x] != OUTSIDE && columns[x] != found)) {
                    return null;
                }
                columns[x] = found;
            }
        }
        return new PointMap(grid, cells, rows, columns);
    }

    /** Whether a row bitmap of a link's block has the partners of all its cells. */
    boolean areAmong(Link link, long[] cells, long[] present) {
        long segment = -1L << link.from & -1L >>> -link.to;
        for (int row = 0; row < ROWS; row++) {
            boolean isLinked = lines[row] >= link.firstLine && lines[row] < link.endLine && (cells[row] & segment) != 0;
            if (isLinked && !areAmong(cells[row] & segment, present[rows[row] % ROWS])) {
                return false;
            }
        }
        return true;
    }

    private boolean areAmong(long cells, long present) {
        int first = columns[Long.numberOfTrailingZeros(cells)];
        int last = columns[COLUMNS - 1 - Long.numberOfLeadingZeros(cells)];
        if ((-1L << first & -1L >>> ~last & ~present) == 0) {
            return true;
        }
        for (; cells != 0; cells &= cells - 1) {
            if ((present >>> columns[Long.numberOfTrailingZeros(cells)] & 1) == 0) {
                return false;
            }
        }
        return true;
    }
}
