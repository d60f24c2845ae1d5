package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.stream.IntStream;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.model.cells.LayerValues;

/** Finds which way a file's axis runs. A grid keeps its axes rising, and the Python client gives them as the file did. */
public final class AxisOrder {
    private static final long CACHE_BYTES = 64 << 20;

    private AxisOrder() {}

    public static boolean descends(FileArray axis) throws IOException {
        LayerValues labels = PlaneReader.readAll(
                ValidRange.without(axis), ArrayPlane.oneColumn(axis.dimensions()), new ChunkCache(() -> CACHE_BYTES));
        return labels.length() > 1
                && IntStream.range(1, labels.length()).allMatch(index -> labels.value(index) < labels.value(index - 1));
    }
}
