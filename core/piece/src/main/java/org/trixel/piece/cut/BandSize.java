package org.trixel.piece.cut;

import java.util.function.ToLongFunction;
import org.trixel.model.cells.CellSource;

/** How many rows of a source are read together, and how many of their columns are in memory at a time. */
record BandSize(int rows, int columns) {
    /** Fetches each window of a unit in turn, and adds up what the action returns for them. */
    long sumOverWindows(CellSource source, int unit, ToLongFunction<BandPart> action) {
        long sum = 0;
        for (SourceBand band : SourceBand.covering(source.rows(), rows)) {
            for (int left = 0, width; left < source.columns(); left += width) {
                width = Math.min(columns, source.columns() - left);
                if (source instanceof StreamedSource stream) {
                    stream.fetch(unit, band.firstRow(), band.rowCount(), left, width);
                }
                sum += action.applyAsLong(new BandPart(band, left, left + width, left, width));
            }
        }
        return sum;
    }
}
