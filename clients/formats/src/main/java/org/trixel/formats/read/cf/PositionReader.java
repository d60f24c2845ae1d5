package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingKey;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.error.TrixelException;

/**
 * Reads each cell's position in a curvilinear grid or a swath, in microdegrees, and each cell's time in a swath. A cell
 * without a valid position or time is marked as dropped, and so is one of the {@link RepeatedCells}.
 */
final class PositionReader {
    static final int BAND_CELLS = 1 << 19;

    private final ArrayPlane plane;

    /** One column, if each row has one time. */
    private final ArrayPlane timePlane;

    private final CoordinateReader latitudes;
    private final CoordinateReader longitudes;
    private final Optional<TimeCoordinates> timeCoordinates;
    private final List<CoordinateReader> timeReaders;
    private final boolean hasRanges;
    private final OptionalLong granuleTime;
    private final RepeatedCells repeated;
    private final long timeStep;

    /** @param granuleTime that of every cell, if this is a swath whose frame has no times for them
     * @param asks false for a dataset from before readings, whose valid ranges apply unless the user says otherwise */
    PositionReader(
            CoordinateFrame frame,
            OptionalLong granuleTime,
            ArrayPlane plane,
            RepeatedCells repeated,
            Reading reading,
            boolean asks,
            ChunkCache cache) {
        this.repeated = repeated;
        timeStep = CoarseTimes.stepOf(reading);
        this.granuleTime = granuleTime;
        this.plane = plane;
        Map<String, String> choices = reading.pairs(ReadingKey.VALID_RANGE);
        BiFunction<FileArray, ArrayPlane, CoordinateReader> readerOf = (array, along) -> new CoordinateReader(
                array,
                along,
                Optional.ofNullable(choices.getOrDefault(Reading.asItem(array.name()), asks ? null : "applied")),
                cache);
        hasRanges = frame.arrays().anyMatch(array -> !ValidRange.without(array).equals(array));
        latitudes = readerOf.apply(frame.latitude(), plane);
        longitudes = readerOf.apply(frame.longitude(), plane);
        timeCoordinates = frame.time().filter(_ -> frame.isSwath());
        timePlane = frame.timeDimensions().contains(plane.columnDimension())
                ? plane
                : ArrayPlane.oneColumn(plane.rowDimensions());
        timeReaders = timeCoordinates.stream()
                .flatMap(time -> time.arrays().stream())
                .map(array -> readerOf.apply(array, timePlane))
                .toList();
    }

    CellPositions read(int firstRow, int rowCount) throws IOException {
        CoordinateReader.Band northward = latitudes.read(firstRow, rowCount);
        CoordinateReader.Band eastward = longitudes.read(firstRow, rowCount);
        checkNoPlaceHidden(northward, eastward);
        LayerValues north = northward.values();
        LayerValues east = eastward.values();
        var positions = new CellPositions(new int[north.length()], new int[north.length()], times(firstRow, rowCount));
        boolean hasRepeats = !repeated.isEmpty();
        boolean isTimed = timeCoordinates.isPresent() || granuleTime.isPresent();
        for (int cell = 0; cell < north.length(); cell++) {
            double latitude = north.value(cell);
            double longitude = east.value(cell);
            boolean isRepeat = hasRepeats && repeated.hold((long) firstRow * plane.columns() + cell, plane.columns());
            if (isPosition(latitude, longitude)
                    && !isRepeat
                    && !(isTimed && positions.times()[cell] == TimeUnits.NONE)) {
                positions.latitudes()[cell] = Microdegrees.round(latitude);
                positions.longitudes()[cell] = Microdegrees.longitude(longitude);
            } else {
                positions.latitudes()[cell] = CellPositions.DROPPED;
                if (isTimed) {
                    positions.times()[cell] = 0;
                }
            }
        }
        return positions;
    }

    /** For a sample file, whose positions are not otherwise read. */
    void checkRanges() throws IOException {
        if (hasRanges) {
            forEachBand(_ -> {});
        }
    }

    /** A flag such as -999 is no place, with or without a valid range. */
    private static void checkNoPlaceHidden(CoordinateReader.Band north, CoordinateReader.Band east) {
        for (int cell = 0;
                (north.hidden().isPresent() || east.hidden().isPresent())
                        && cell < north.values().length();
                cell++) {
            if ((north.hides(cell) || east.hides(cell))
                    && Math.abs(north.unbounded().value(cell)) <= 90
                    && Math.abs(east.unbounded().value(cell)) <= 360) {
                throw (north.hides(cell) ? north : east).doubt(cell);
            }
        }
    }

    /** Any number could be a time, but flags are few. */
    private static void checkNoTimesHidden(CoordinateReader.Band times) {
        var hidden = new HashSet<Double>();
        for (int cell = 0; times.hidden().isPresent() && cell < times.values().length(); cell++) {
            if (times.hides(cell)
                    && times.unbounded().value(cell) > 0
                    && hidden.add(times.unbounded().value(cell))
                    && hidden.size() > 1) {
                throw times.doubt(cell);
            }
        }
    }

    void forEachBand(Consumer<CellPositions> action) throws IOException {
        int rows = plane.rows();
        int bandRows = Math.max(1, BAND_CELLS / plane.columns());
        for (long row = 0; row < rows; row += bandRows) {
            if (Thread.currentThread().isInterrupted()) {
                throw TrixelException.interrupted();
            }
            action.accept(read((int) row, (int) Math.min(bandRows, rows - row)));
        }
    }

    static boolean isPosition(double latitude, double longitude) {
        return Math.abs(latitude) <= 90 && Double.isFinite(longitude);
    }

    private long[] times(int firstRow, int rowCount) throws IOException {
        if (granuleTime.isPresent()) {
            long[] times = new long[rowCount * plane.columns()];
            Arrays.fill(times, granuleTime.getAsLong());
            return times;
        }
        if (timeCoordinates.isEmpty()) {
            return new long[0];
        }
        var columns = new ArrayList<LayerValues>();
        for (CoordinateReader reader : timeReaders) {
            CoordinateReader.Band band = reader.read(firstRow, rowCount);
            checkNoTimesHidden(band);
            columns.add(band.values());
        }
        long[] times = timeCoordinates.get().times(columns);
        if (timeStep > 1) {
            Arrays.setAll(
                    times,
                    cell -> times[cell] == TimeUnits.NONE
                            ? TimeUnits.NONE
                            : CoarseTimes.inCalendar(
                                    CoarseTimes.round(times[cell], timeStep),
                                    timeCoordinates.get().isNoleap()));
        }
        if (timePlane.columns() == plane.columns()) {
            return times;
        }
        long[] ofCells = new long[rowCount * plane.columns()];
        for (int row = 0; row < rowCount; row++) {
            Arrays.fill(ofCells, row * plane.columns(), (row + 1) * plane.columns(), times[row]);
        }
        return ofCells;
    }
}
