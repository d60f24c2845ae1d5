package org.trixel.piece.cut;

import java.util.List;
import java.util.stream.IntStream;
import org.trixel.piece.GridPatch;

/**
 * A <i>band</i>: a range of rows of an input file, which the {@link PieceCutter} reads and encodes together. Bands
 * bound its memory, however large the file is.
 */
record SourceBand(int firstRow, int rowCount) {
    /** Made as they are asked for, since a streamed source may claim any number of rows. */
    static Iterable<SourceBand> covering(int rows, int rowsPerBand) {
        return () -> IntStream.range(0, Math.ceilDiv(rows, rowsPerBand))
                .mapToObj(band -> new SourceBand(band * rowsPerBand, Math.min(rowsPerBand, rows - band * rowsPerBand)))
                .iterator();
    }

    /** For a band of several rows that takes too much memory. The cut lies between two rows of patches if it can. */
    List<SourceBand> halves() {
        int upper =
                rowCount > GridPatch.ROWS ? Math.ceilDiv(rowCount / 2, GridPatch.ROWS) * GridPatch.ROWS : rowCount / 2;
        return List.of(new SourceBand(firstRow, upper), new SourceBand(firstRow + upper, rowCount - upper));
    }

    int endRow() {
        return firstRow + rowCount;
    }
}
