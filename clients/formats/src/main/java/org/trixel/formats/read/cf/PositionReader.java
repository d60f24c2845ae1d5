package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.reading.Reading;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.error.TrixelException;

/**
 * Reads each cell's position in a curvilinear grid or a swath, in microdegrees, and each cell's time in a swath. A cell
 * without a valid position or time is marked as dropped, and so is one of the {@link RepeatedEdges}.
 */
final class PositionReader {
    static final int BAND_CELLS = 1 << 19;

    private final ArrayPlane plane;
    private final PlaneReader latitudes;
    private final PlaneReader longitudes;
    private final Optional<TimeCoordinates> timeCoordinates;
    private final List<PlaneReader> timeReaders;
    private final OptionalLong granuleTime;
    private final RepeatedEdges repeated;
    private final long timeStep;

    /** @param granuleTime that of every cell, if this is a swath whose frame has no times for them */
    PositionReader(
            CoordinateFrame frame,
            OptionalLong granuleTime,
            ArrayPlane plane,
            RepeatedEdges repeated,
            Reading reading,
            ChunkCache cache) {
        this.repeated = repeated;
        timeStep = CoarseTimes.stepOf(reading);
        this.granuleTime = granuleTime;
        this.plane = plane;
        latitudes = new PlaneReader(frame.latitude(), plane, cache);
        longitudes = new PlaneReader(frame.longitude(), plane, cache);
        timeCoordinates = frame.time().filter(_ -> frame.isSwath());
        timeReaders = timeCoordinates.stream()
                .flatMap(time -> time.arrays().stream())
                .map(array -> new PlaneReader(array, plane, cache))
                .toList();
    }

    CellPositions read(int firstRow, int rowCount) throws IOException {
        LayerValues north = latitudes.read(Map.of(), firstRow, rowCount);
        LayerValues east = longitudes.read(Map.of(), firstRow, rowCount);
        var positions = new CellPositions(new int[north.length()], new int[north.length()], times(firstRow, rowCount));
        boolean hasRepeats = !repeated.lines().isEmpty();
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
        for (PlaneReader reader : timeReaders) {
            columns.add(reader.read(Map.of(), firstRow, rowCount));
        }
        long[] times = timeCoordinates.get().times(columns);
        if (timeStep > 1) {
            Arrays.setAll(
                    times,
                    cell -> times[cell] == TimeUnits.NONE ? TimeUnits.NONE : CoarseTimes.round(times[cell], timeStep));
        }
        return times;
    }
}
