package org.trixel.formats.read.cf;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.model.dataset.GridAxes;

/**
 * Maps a file's dimensions onto the rows and columns in which an ingest reads cells. It can flatten several dimensions
 * into rows, and reorder the rows and columns of a rectilinear grid into the dataset's order. {@link PlaneReader} reads
 * an array through it.
 *
 * @param rowDimensions row-major; with none, there is one row
 * @param fileRows for each row, its index in the file; empty to keep the file's order
 * @param columnRuns the file's columns, in the order wanted
 */
record ArrayPlane(
        List<ArrayDimension> rowDimensions, ArrayDimension columnDimension, int[] fileRows, List<Run> columnRuns) {
    private static final ArrayDimension ONE_COLUMN = ArrayDimension.named("/", 1);

    /** Neighbouring indices, rising or (with a step of -1) falling. */
    record Run(int first, int count, int step) {
        int lowest() {
            return step > 0 ? first : first - count + 1;
        }

        /** The longest that starts at {@code from} and ends before {@code to}. */
        static Run of(int[] indices, int from, int to) {
            int step = from + 1 < to && indices[from + 1] == indices[from] - 1 ? -1 : 1;
            int count = 1;
            while (from + count < to && indices[from + count] == indices[from] + count * step) {
                count++;
            }
            return new Run(indices[from], count, step);
        }
    }

    static ArrayPlane oneColumn(List<ArrayDimension> dimensions) {
        return inFileOrder(dimensions, ONE_COLUMN);
    }

    static ArrayPlane inFileOrder(List<ArrayDimension> rows, ArrayDimension columns) {
        return new ArrayPlane(rows, columns, new int[0], List.of(new Run(0, columns.length(), 1)));
    }

    static ArrayPlane reordered(ArrayDimension rows, ArrayDimension columns, GridAxes axes) {
        var runs = new ArrayList<Run>();
        for (int column = 0; column < columns.length(); column += runs.getLast().count()) {
            runs.add(Run.of(axes.fileColumns(), column, columns.length()));
        }
        return new ArrayPlane(List.of(rows), columns, axes.fileRows(), runs);
    }

    int rows() {
        return rowDimensions.stream().mapToInt(ArrayDimension::length).reduce(1, Math::multiplyExact);
    }

    int columns() {
        return columnDimension.length();
    }

    /** The file's rows from {@code row} on, as far as they differ only in the last row dimension. */
    Run rowRun(int row, int end) {
        if (fileRows.length > 0) {
            return Run.of(fileRows, row, end);
        }
        int length = rowDimensions.isEmpty() ? 1 : rowDimensions.getLast().length();
        return new Run(row, Math.min(end - row, length - row % length), 1);
    }

    /** Splits a row-major index, and notes its part for each dimension. */
    static void locate(int index, List<ArrayDimension> dimensions, Map<ArrayDimension, Integer> place) {
        int rest = index;
        for (ArrayDimension dimension : dimensions.reversed()) {
            place.put(dimension, rest % dimension.length());
            rest /= dimension.length();
        }
    }
}
