package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.model.cells.LayerValues;

/** What a list of stations or patches says of each entry besides its position, such as its id, height or type of plant. */
record ListLabels(ArrayDirectory directory, CoordinateFrame frame, ChunkCache cache) {
    /** Whether the cells run along one dimension, as opposed to a grid's rows and columns. */
    boolean isList() {
        return along().size() == 1;
    }

    /** Whether it gives its entries names or ids, and so says that each is a thing of its own. */
    boolean nameEachEntry() {
        return arrays().stream()
                .anyMatch(array -> TrackIds.isNamedAsIds(array) || !(array.content() instanceof FileArray.Numbers));
    }

    /** Whether any number but an entry's index differs between the two entries of some pair. */
    boolean tellApart(long[] entries, long[] others) throws IOException {
        for (FileArray array : arrays()) {
            if (!array.isAxis()) {
                ArrayPlane plane = ArrayPlane.oneColumn(along());
                LayerValues labels = new PlaneReader(array, plane, cache).read(Map.of(), 0, plane.rows());
                for (int pair = 0; pair < entries.length; pair++) {
                    if (Double.compare(labels.value((int) entries[pair]), labels.value((int) others[pair])) != 0) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    private List<ArrayDimension> along() {
        return frame.cellDimensions().stream()
                .filter(dimension -> dimension.length() > 1)
                .toList();
    }

    /** Text has a further dimension, for its letters. */
    private List<FileArray> arrays() {
        return directory.all().stream()
                .filter(array -> !frame.isPosition(array) && array.dimensions().containsAll(along()))
                .filter(array -> array.dimensions().size() == 1 || !array.holdsNumbers())
                .toList();
    }
}
