package org.trixel.piece.cut;

import java.util.Arrays;
import java.util.List;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;

/**
 * The cells of a {@link SourceBand} that are encoded together. That is all of them, unless they would take too much
 * memory. Then the part is halved: first by rows, and then by columns. So only a band of one row ever lacks columns.
 */
record BandPart(SourceBand band, int firstColumn, int endColumn) {
    static BandPart whole(SourceBand band, int columns) {
        return new BandPart(band, 0, columns);
    }

    /** A row is cut only at multiples of {@code minColumns}. */
    List<BandPart> halves(int minColumns) {
        if (band.rowCount() > 1) {
            return band.halves().stream()
                    .map(half -> new BandPart(half, firstColumn, endColumn))
                    .toList();
        }
        if (endColumn - firstColumn <= minColumns) {
            throw CutBudget.rowTooLarge();
        }
        int middle = firstColumn + Math.ceilDiv((endColumn - firstColumn) / 2, minColumns) * minColumns;
        return List.of(new BandPart(band, firstColumn, middle), new BandPart(band, middle, endColumn));
    }

    /** The band's other cells count as dropped, so that all keep their indexes. */
    CellPositions positionsIn(CellSource source) {
        CellPositions all = source.positions(band.firstRow(), band.rowCount());
        if (endColumn - firstColumn == source.columns()) {
            return all;
        }
        int[] latitudes = new int[all.latitudes().length];
        Arrays.fill(latitudes, CellPositions.DROPPED);
        System.arraycopy(all.latitudes(), firstColumn, latitudes, firstColumn, endColumn - firstColumn);
        return new CellPositions(latitudes, all.longitudes(), all.times());
    }
}
