package org.trixel.storage.piece;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.trixel.mesh.Box;
import org.trixel.model.cells.Positions;
import org.trixel.model.time.TimeRange;
import org.trixel.storage.codec.Block;
import org.trixel.storage.codec.ByteReader;
import org.trixel.storage.codec.ByteWriter;
import org.trixel.storage.codec.Damage;

/**
 * Where the cells of a {@link PointPatch} lie. Each column is stored as second differences: along a scan line or a row
 * of a projected grid, the next cell is very nearly where the last two point.
 */
public record Points(Positions positions, long[] indexesInFile) {

    /** A shape and the block of positions that goes with it. */
    public record Encoded(PointShape shape, byte[] block) {
        public EncodedPatch toPatch(boolean isOwned, Steps steps, List<byte[]> layers) {
            List<byte[]> blocks =
                    Stream.concat(Stream.of(block), layers.stream()).toList();
            return new EncodedPatch(isOwned, shape, steps, blocks);
        }
    }

    /** Encodes some cells of the positions. {@code indexInFile} takes an index into the positions. */
    public static Encoded encode(Positions positions, int[] cells, IntToLongFunction indexInFile) {
        ByteWriter out = new ByteWriter(8 * cells.length);
        writeColumn(cells, cell -> positions.latitudes()[cell], out);
        writeColumn(cells, cell -> positions.longitudes()[cell], out);
        writeColumn(cells, indexInFile, out);
        TimeRange times = PointShape.NO_TIMES;
        if (positions.times().length > 0) {
            writeColumn(cells, cell -> positions.times()[cell], out);
            times = timesOf(positions, cells);
        }
        Box extent = Extents.around(positions, cells, 0, cells.length);
        return new Encoded(new PointShape(cells.length, extent, times), Block.seal(out));
    }

    private static TimeRange timesOf(Positions positions, int[] cells) {
        long first = Long.MAX_VALUE;
        long last = Long.MIN_VALUE;
        for (int cell : cells) {
            first = Math.min(first, positions.times()[cell]);
            last = Math.max(last, positions.times()[cell]);
        }
        return new TimeRange(first, last + 1);
    }

    static Points decode(PointShape shape, byte[] block) {
        ByteReader in = Block.open(block);
        int count = shape.cellCount();
        int[] latitudes = narrow(readColumn(in, count));
        int[] longitudes = narrow(readColumn(in, count));
        long[] indexesInFile = readColumn(in, count);
        long[] times = readColumn(in, shape.hasTimes() ? count : 0);
        in.expectEnd();
        for (int cell = 0; cell < count; cell++) {
            Damage.check(
                    latitudes[cell] <= Box.WORLD.north() && shape.extent().contains(latitudes[cell], longitudes[cell]),
                    "a cell lies outside its patch");
        }
        for (long time : times) {
            Damage.check(shape.times().contains(time), "a cell's time lies outside its patch");
        }
        return new Points(new Positions(latitudes, longitudes, times), indexesInFile);
    }

    private static void writeColumn(int[] cells, IntToLongFunction column, ByteWriter out) {
        long last = 0;
        long stride = 0;
        for (int i = 0; i < cells.length; i++) {
            long value = column.applyAsLong(cells[i]);
            out.writeSigned(value - last - stride);
            stride = i == 0 ? 0 : value - last;
            last = value;
        }
    }

    private static long[] readColumn(ByteReader in, int count) {
        long[] column = new long[count];
        long last = 0;
        long stride = 0;
        for (int i = 0; i < count; i++) {
            column[i] = last + stride + in.readSigned();
            stride = i == 0 ? 0 : column[i] - last;
            last = column[i];
        }
        return column;
    }

    private static int[] narrow(long[] column) {
        int[] narrow = new int[column.length];
        Arrays.setAll(narrow, i -> (int) column[i]);
        return narrow;
    }
}
