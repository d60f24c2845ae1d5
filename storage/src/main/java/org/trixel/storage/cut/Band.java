package org.trixel.storage.cut;

import java.util.List;
import java.util.stream.IntStream;

/** Successive rows of a source, which are read together. */
record Band(int firstRow, int rowCount) {
    static List<Band> covering(int rows, int rowsPerBand) {
        return IntStream.range(0, Math.ceilDiv(rows, rowsPerBand))
                .mapToObj(band -> new Band(band * rowsPerBand, Math.min(rowsPerBand, rows - band * rowsPerBand)))
                .toList();
    }

    int endRow() {
        return firstRow + rowCount;
    }
}
