package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingDraft;
import org.trixel.formats.read.reading.ReadingKey;
import org.trixel.formats.read.reading.ShippedReading;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * Recognises a grid whose file repeats its positions for each step, as WRF and xarray's {@code concat} do. Taken for a
 * swath, a step that two files share would count twice.
 */
record FixedPositions(CoordinateFrame frame, ChunkCache cache) {

    /** For a sample file. Returns the frame as it is, or as a grid's. */
    CoordinateFrame settle(ArrayAttributes global, ShippedReading shipped, ReadingDraft draft) throws IOException {
        Reading reading = draft.settled();
        if (!frame.isSwath()
                || reading.says(ReadingKey.SWATH, "true")
                || reading.says(ReadingKey.POSITIONS, "moving")) {
            return frame;
        }
        if (reading.says(ReadingKey.POSITIONS, "fixed")) {
            return required();
        }
        boolean hasSeveralSteps = frame.timeDimensions().stream().anyMatch(steps -> steps.length() > 1);
        if ((hasSeveralSteps || shipped.has("grid")) && hasShapeOfGrid(global) && !move()) {
            draft.settle(ReadingKey.POSITIONS, "fixed");
            return frame.asGrid();
        }
        return frame;
    }

    /** For a later file. One whose positions move stays a swath, which a grid's dataset then refuses. */
    CoordinateFrame heldTo(Geometry wanted) throws IOException {
        return frame.isSwath() && wanted instanceof Geometry.CurvilinearGrid && !move() ? frame.asGrid() : frame;
    }

    /** Names the option that a domain needs if it moves, which only a file that repeats its positions can have. */
    void checkUnmoved(Geometry found, Geometry wanted, String file) {
        if (frame.isSwath() && wanted instanceof Geometry.CurvilinearGrid && !wanted.equals(found)) {
            throw new TrixelException(
                    ErrorCode.SCHEMA_MISMATCH,
                    "%s has other positions than the dataset's grid. If it is another domain, create a dataset for it."
                            + " If the domain moves, as a nest or a swath does, create the dataset again with"
                            + " `--positions moving`.",
                    file);
        }
    }

    private CoordinateFrame required() throws IOException {
        if (move()) {
            throw new UnreadableFile(
                    "its positions, %s and %s, change with time. Leave out `--positions fixed`",
                    frame.latitude().path(), frame.longitude().path());
        }
        return frame.asGrid();
    }

    /** A list of places for each step has the shape of a swath's lines, which seldom have time as their dimension. */
    private boolean hasShapeOfGrid(ArrayAttributes global) {
        List<ArrayDimension> places = frame.asGrid().positionDimensions();
        return places.size() == 2
                || (places.size() == 1
                        && places.getFirst().length() > 1
                        && frame.time().orElseThrow().arrays().getFirst().isAxis()
                        && !GranuleTime.isDeclaredSwath(frame, global));
    }

    private boolean move() throws IOException {
        ArrayPlane plane = FileGeometry.inFileOrder(frame.asGrid().positionDimensions());
        int steps = ArrayPlane.oneColumn(frame.timeDimensions()).rows();
        int bandRows = Math.max(1, PositionReader.BAND_CELLS / plane.columns());
        for (FileArray array : List.of(frame.latitude(), frame.longitude())) {
            var reader = new PlaneReader(array, plane, cache);
            for (int row = 0; steps > 1 && row < plane.rows(); row += bandRows) {
                int rows = Math.min(bandRows, plane.rows() - row);
                LayerValues first = reader.read(Map.of(), row, rows);
                for (int step = 1; step < steps; step++) {
                    var place = new HashMap<ArrayDimension, Integer>();
                    ArrayPlane.locate(step, frame.timeDimensions(), place);
                    if (differ(first, reader.read(place, row, rows))) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    private static boolean differ(LayerValues one, LayerValues other) {
        return IntStream.range(0, one.length())
                .anyMatch(cell -> Double.compare(one.stored(cell), other.stored(cell)) != 0);
    }
}
