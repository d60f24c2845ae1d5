package org.trixel.piece.cut;

import java.util.Arrays;
import java.util.List;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.piece.GridPatch;

/**
 * The cells of a {@link SourceBand} that are encoded together. That is all that have been read, unless they would take
 * too much memory. Then the part is halved. Points are halved first by rows, so only one row of them ever lacks columns.
 *
 * @param leftColumn the first of the columns that a read gives
 * @param width how many those are
 */
record BandPart(SourceBand band, int firstColumn, int endColumn, int leftColumn, int width) {
    List<BandPart> halvesOfPoints() {
        return band.rowCount() > 1 ? halvesByRows() : halvesByColumns(1);
    }

    /** Patches stay whole for as long as they can. */
    List<BandPart> halvesOfGrid() {
        boolean isOnePatchWide = endColumn - firstColumn <= GridPatch.COLUMNS;
        return band.rowCount() > GridPatch.ROWS || (isOnePatchWide && band.rowCount() > 1)
                ? halvesByRows()
                : halvesByColumns(GridPatch.COLUMNS);
    }

    private List<BandPart> halvesByRows() {
        return band.halves().stream()
                .map(half -> new BandPart(half, firstColumn, endColumn, leftColumn, width))
                .toList();
    }

    private List<BandPart> halvesByColumns(int minColumns) {
        if (endColumn - firstColumn <= minColumns) {
            throw CutBudget.cellsTooLarge();
        }
        int middle = firstColumn + Math.ceilDiv((endColumn - firstColumn) / 2, minColumns) * minColumns;
        return List.of(
                new BandPart(band, firstColumn, middle, leftColumn, width),
                new BandPart(band, middle, endColumn, leftColumn, width));
    }

    /** The index in the file of the first cell that a read gives. Of points, the others follow it without a gap. */
    long firstIndexIn(CellSource source) {
        return (long) band.firstRow() * source.columns() + leftColumn;
    }

    /** The other cells that were read count as dropped, so that all keep their indexes. */
    CellPositions positionsIn(CellSource source) {
        CellPositions all = source.positions(band.firstRow(), band.rowCount());
        if (endColumn - firstColumn == width) {
            return all;
        }
        int[] latitudes = new int[all.latitudes().length];
        Arrays.fill(latitudes, CellPositions.DROPPED);
        int first = firstColumn - leftColumn;
        System.arraycopy(all.latitudes(), first, latitudes, first, endColumn - firstColumn);
        return new CellPositions(latitudes, all.longitudes(), all.times());
    }
}
