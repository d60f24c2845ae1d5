package org.trixel.formats.read.projection;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.UncheckedExecutionException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;
import java.util.function.Function;
import org.trixel.formats.read.array.ArrayChunks;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.NumberType;
import org.trixel.formats.read.python.DatumShift;

/** The positions of a projected grid, as two arrays of (y, x) that are computed a row at a time when they are read. */
public final class ProjectedChunks {
    /** A band's longitudes are read after all its latitudes, so its rows are kept in between. They take 16 MiB. */
    private static final int MAX_CACHED_CELLS = 1 << 20;

    private static final int MAX_CACHED_ROWS = 1 << 14;

    private record Row(ByteBuffer latitudes, ByteBuffer longitudes) {}

    private final GridRows grid;
    private final Optional<DatumShift> shift;
    private final int columns;
    private final LoadingCache<Integer, Row> rows;

    public ProjectedChunks(GridRows grid, Optional<DatumShift> shift, int columns) {
        this.shift = shift;
        this.grid = grid;
        this.columns = columns;
        rows = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumSize(Math.clamp(MAX_CACHED_CELLS / Math.max(1, columns), 1, MAX_CACHED_ROWS))
                .build(CacheLoader.from(this::rowAt));
    }

    public FileArray.Numbers latitudes() {
        return numbers(Row::latitudes);
    }

    public FileArray.Numbers longitudes() {
        return numbers(Row::longitudes);
    }

    private Row rowAt(int index) {
        int bytes = columns * Double.BYTES;
        var row = new Row(ByteBuffer.allocate(bytes), ByteBuffer.allocate(bytes));
        double[] points = grid.positionsIn(index);
        shift.ifPresent(datum -> datum.move(points));
        for (int column = 0; column < columns; column++) {
            row.latitudes().putDouble(points[2 * column]);
            row.longitudes().putDouble(points[2 * column + 1]);
        }
        return row;
    }

    private FileArray.Numbers numbers(Function<Row, ByteBuffer> part) {
        return new FileArray.Numbers(NumberType.FLOAT64, ByteOrder.BIG_ENDIAN, new ArrayChunks() {
            @Override
            public int[] shape() {
                return new int[] {1, columns};
            }

            @Override
            public byte[] read(int[] index) {
                try {
                    return part.apply(rows.getUnchecked(index[0])).array();
                } catch (UncheckedExecutionException e) {
                    throw e.getCause() instanceof RuntimeException cause ? cause : e;
                }
            }

            @Override
            public byte[] fill() {
                throw new IllegalStateException("Every row is computed");
            }
        });
    }
}
