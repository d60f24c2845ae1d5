package org.trixel.formats.read.cf;

import com.google.common.base.Suppliers;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.formats.read.reading.Reading;
import org.trixel.model.cells.LayerValues;

/**
 * Reads a cell's latitudes, longitudes or times, and tells what their valid range hides. Tools keep attributes when they
 * shift longitudes or join files, so the range may be left over, and would drop sound cells.
 */
final class CoordinateReader {
    private final FileArray array;
    private final PlaneReader withRange;
    private final Supplier<PlaneReader> withoutRange;
    private final Optional<String> choice;

    /** @param hidden present only if the range hides some, and the reading does not say whether it should */
    record Band(FileArray array, LayerValues values, Optional<LayerValues> hidden) {
        LayerValues unbounded() {
            return hidden.orElse(values);
        }

        boolean hides(int cell) {
            return Double.isNaN(values.stored(cell))
                    && !Double.isNaN(unbounded().stored(cell));
        }

        UnreadableFile doubt(int cell) {
            return new UnreadableFile(
                    "%1$s has values such as %2$s outside its valid range, which may be left over from other values. If"
                            + " they are sound, give `--valid-range %1$s=ignored`; if their cells are to be dropped,"
                            + " `--valid-range %1$s=applied`",
                    Reading.asItem(array.name()),
                    DateShapes.digitsOf(unbounded().value(cell)));
        }
    }

    CoordinateReader(FileArray array, ArrayPlane plane, Optional<String> choice, ChunkCache cache) {
        this.array = array;
        this.choice = choice;
        withRange = new PlaneReader(array, plane, cache);
        withoutRange = Suppliers.memoize(() -> new PlaneReader(ValidRange.without(array), plane, cache));
    }

    Band read(int firstRow, int rowCount) throws IOException {
        if (choice.equals(Optional.of("ignored"))) {
            return new Band(array, withoutRange.get().read(Map.of(), firstRow, rowCount), Optional.empty());
        }
        long outside = withRange.outOfRange();
        LayerValues values = withRange.read(Map.of(), firstRow, rowCount);
        return new Band(
                array,
                values,
                choice.isEmpty() && withRange.outOfRange() > outside
                        ? Optional.of(withoutRange.get().read(Map.of(), firstRow, rowCount))
                        : Optional.empty());
    }
}
