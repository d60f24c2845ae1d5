package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.ArrayReader;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.StridedView;
import org.trixel.model.cells.FloatArrayPool;
import org.trixel.model.cells.LayerValues;

/**
 * Reads one array as decoded values, in bands of rows of an {@link ArrayPlane}. It transposes an array whose dimensions
 * come in another order, and broadcasts it along any dimension that it lacks. Variables and coordinates are both read
 * through it.
 */
final class PlaneReader {
    private final List<ArrayDimension> dimensions;
    private final ArrayPlane plane;
    private final ArrayReader reader;
    private final ValueDecoder decoder;
    private final FloatArrayPool spares;
    private final int numberBytes;
    private final int rowAxis;
    private final int columnAxis;

    PlaneReader(FileArray array, ArrayPlane plane, ChunkCache cache) {
        this.plane = plane;
        dimensions = array.dimensions();
        reader = new ArrayReader(array, cache);
        decoder = new ValueDecoder(array);
        spares = cache.spares();
        numberBytes = decoder.type().bytes();
        rowAxis = plane.rowDimensions().isEmpty()
                ? -1
                : dimensions.indexOf(plane.rowDimensions().getLast());
        columnAxis = dimensions.indexOf(plane.columnDimension());
    }

    /** For an array small enough to hold. */
    static LayerValues readAll(FileArray array, ArrayPlane plane, ChunkCache cache) throws IOException {
        return new PlaneReader(array, plane, cache).read(Map.of(), 0, plane.rows());
    }

    void keepAtMost(ArrayDimension dimension, long indices) {
        if (dimensions.contains(dimension)) {
            reader.keepAtMost(dimensions.indexOf(dimension), indices);
        }
    }

    long outOfRange() {
        return decoder.outOfRange();
    }

    boolean hasCorrected() {
        return decoder.hasCorrected();
    }

    int chunkRows() {
        return rowAxis < 0 || plane.rowDimensions().size() > 1 ? plane.rows() : reader.chunkLength(rowAxis);
    }

    /** @param fixed the index along each dimension outside the plane; 0 if it is not given */
    LayerValues read(Map<ArrayDimension, Integer> fixed, int firstRow, int rowCount) throws IOException {
        int end = firstRow + rowCount;
        int rowBytes = Math.multiplyExact(plane.columns(), numberBytes);
        var place = new HashMap<>(fixed);
        byte[] band = new byte[0];
        for (int row = firstRow; row < end; ) {
            ArrayPlane.Run rows = plane.rowRun(row, end);
            ArrayPlane.locate(rows.lowest(), plane.rowDimensions(), place);
            StridedView box = readBox(place, rows.count());
            if (rows.count() == rowCount && isInOrder(box, rows, rowBytes)) {
                return decoder.decode(box.bytes(), spares);
            }
            if (row == firstRow) {
                band = new byte[Math.multiplyExact(rowCount, rowBytes)];
            }
            arrange(box, rows, new StridedView(band, (row - firstRow) * rowBytes, new int[] {rowBytes, numberBytes}));
            row += rows.count();
        }
        return decoder.decode(band, spares);
    }

    /** Whole rows of the file, by row and column. */
    private StridedView readBox(Map<ArrayDimension, Integer> place, int rows) throws IOException {
        int[] origin = new int[dimensions.size()];
        int[] shape = new int[dimensions.size()];
        for (int axis = 0; axis < origin.length; axis++) {
            origin[axis] = place.getOrDefault(dimensions.get(axis), 0);
            shape[axis] = axis == rowAxis ? rows : axis == columnAxis ? plane.columns() : 1;
        }
        StridedView box = StridedView.rowMajor(reader.read(origin, shape), shape, numberBytes);
        int[] strides = {rowAxis < 0 ? 0 : box.strides()[rowAxis], columnAxis < 0 ? 0 : box.strides()[columnAxis]};
        return new StridedView(box.bytes(), 0, strides);
    }

    private boolean isInOrder(StridedView box, ArrayPlane.Run rows, int rowBytes) {
        return rows.step() > 0
                && box.strides()[0] == rowBytes
                && (box.strides()[1] == numberBytes || plane.columns() == 1)
                && plane.columnRuns().size() == 1
                && plane.columnRuns().getFirst().step() > 0;
    }

    private void arrange(StridedView box, ArrayPlane.Run rows, StridedView band) {
        int column = 0;
        for (ArrayPlane.Run columns : plane.columnRuns()) {
            int start = box.from(new int[] {rows.first() - rows.lowest(), columns.first()})
                    .offset();
            int[] strides = {rows.step() * box.strides()[0], columns.step() * box.strides()[1]};
            new StridedView(box.bytes(), start, strides)
                    .copyTo(band.from(new int[] {0, column}), new int[] {rows.count(), columns.count()}, numberBytes);
            column += columns.count();
        }
    }
}
