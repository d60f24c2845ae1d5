package org.trixel.bench.nearest;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.time.Calendar;

/**
 * Reads the points that {@code compare.py} wrote as a swath's granule, whose one variable is each cell's own index as a
 * float32. The file holds all the latitudes, then the longitudes, then the times, as longs.
 */
record PointFile(String name, LongBuffer numbers) implements CellSource {
    static final Schema SCHEMA = new Schema(
            new Geometry.Swath(),
            Schema.Timing.INSTANTS,
            Calendar.STANDARD,
            List.of(new Variable("index", "", List.of())));

    static PointFile read(Path file) throws IOException {
        return new PointFile(
                file.getFileName().toString(),
                ByteBuffer.wrap(Files.readAllBytes(file)).asLongBuffer());
    }

    @Override
    public Schema schema() {
        return SCHEMA;
    }

    @Override
    public List<IngestUnit> units() {
        return List.of(new IngestUnit.Granule(name));
    }

    @Override
    public int rows() {
        return numbers.capacity() / 3;
    }

    @Override
    public int columns() {
        return 1;
    }

    @Override
    public LayerValues read(int unit, int layer, int firstRow, int rowCount) {
        float[] indexes = new float[rowCount];
        for (int row = 0; row < rowCount; row++) {
            indexes[row] = (float) (firstRow + row);
        }
        return new LayerValues.Floats(indexes, Packing.NONE);
    }

    @Override
    public CellPositions positions(int firstRow, int rowCount) {
        return new CellPositions(
                field(0, firstRow, rowCount).mapToInt(Math::toIntExact).toArray(),
                field(1, firstRow, rowCount).mapToInt(Math::toIntExact).toArray(),
                field(2, firstRow, rowCount).toArray());
    }

    private LongStream field(int field, int firstRow, int rowCount) {
        return IntStream.range(firstRow, firstRow + rowCount).mapToLong(row -> numbers.get(field * rows() + row));
    }

    @Override
    public void close() {}
}
