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
import org.trixel.storage.codec.Curve;
import org.trixel.storage.codec.Damage;

/** Where the cells of a {@link PointPatch} lie. They are stored in runs of cells that follow each other in their file. */
public final class Points {
    private final Positions positions;

    /** By run: its first cell, and that cell's index in the file. */
    private int[] runStarts = new int[Curve.LONGEST_RUN];

    private long[] runIndexes = new long[Curve.LONGEST_RUN];
    private int runs;

    /** A shape and the block of positions that goes with it. */
    public record Encoded(PointShape shape, byte[] block) {
        public EncodedPatch toPatch(boolean isOwned, Steps steps, List<byte[]> layers) {
            List<byte[]> blocks =
                    Stream.concat(Stream.of(block), layers.stream()).toList();
            return new EncodedPatch(isOwned, shape, steps, blocks);
        }
    }

    private Points(PointShape shape) {
        int count = shape.cellCount();
        positions = new Positions(new int[count], new int[count], new long[shape.hasTimes() ? count : 0]);
    }

    Positions positions() {
        return positions;
    }

    long indexInFile(int cell) {
        int found = Arrays.binarySearch(runStarts, 0, runs, cell);
        int run = found >= 0 ? found : -found - 2;
        return runIndexes[run] + cell - runStarts[run];
    }

    /** Encodes some cells of the positions. {@code indexInFile} takes an index into the positions. */
    public static Encoded encode(Positions positions, int[] cells, IntToLongFunction indexInFile) {
        ByteWriter out = new ByteWriter(4 * cells.length);
        Curve latitudes = new Curve();
        Curve longitudes = new Curve();
        Curve instants = new Curve();
        long[] run = new long[Curve.LONGEST_RUN];
        long lastIndex = 0;
        for (int from = 0, length; from < cells.length; from += length) {
            long index = indexInFile.applyAsLong(cells[from]);
            length = runLength(cells, from, indexInFile);
            out.writeByte(length);
            out.writeSigned(index - lastIndex);
            lastIndex = index;
            latitudes.write(pick(positions.latitudes(), cells, from, length, run), length, out);
            longitudes.write(pick(positions.longitudes(), cells, from, length, run), length, out);
            if (positions.times().length > 0) {
                for (int i = 0; i < length; i++) {
                    run[i] = positions.times()[cells[from + i]];
                }
                instants.write(run, length, out);
            }
        }
        TimeRange times = positions.times().length > 0 ? timesOf(positions, cells) : PointShape.NO_TIMES;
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

    private static int runLength(int[] cells, int from, IntToLongFunction indexInFile) {
        long first = indexInFile.applyAsLong(cells[from]);
        int most = Math.min(Curve.LONGEST_RUN, cells.length - from);
        int length = 1;
        while (length < most && indexInFile.applyAsLong(cells[from + length]) == first + length) {
            length++;
        }
        return length;
    }

    private static long[] pick(int[] column, int[] cells, int from, int length, long[] run) {
        for (int i = 0; i < length; i++) {
            run[i] = column[cells[from + i]];
        }
        return run;
    }

    static Points decode(PointShape shape, byte[] block) {
        Points points = new Points(shape);
        points.read(Block.open(block), shape.cellCount());
        Positions cells = points.positions;
        Box extent = shape.extent();
        int north = extent.north() == Box.WORLD.north() ? extent.north() : extent.north() - 1;
        Damage.check(
                areBetween(cells.latitudes(), extent.south(), north)
                        && areBetween(cells.longitudes(), extent.west(), extent.east() - 1),
                "a cell lies outside its patch");
        Damage.check(areAllIn(cells.times(), shape.times()), "a cell's time lies outside its patch");
        return points;
    }

    private void read(ByteReader in, int count) {
        Curve latitudes = new Curve();
        Curve longitudes = new Curve();
        Curve instants = new Curve();
        long index = 0;
        for (int from = 0, length; from < count; from += length) {
            length = in.readBetween(1, Math.min(Curve.LONGEST_RUN, count - from));
            index += in.readSigned();
            addRun(from, index);
            latitudes.read(in, positions.latitudes(), from, length);
            longitudes.read(in, positions.longitudes(), from, length);
            if (positions.times().length > 0) {
                instants.read(in, positions.times(), from, length);
            }
        }
        in.expectEnd();
    }

    private void addRun(int from, long index) {
        if (runs == runStarts.length) {
            runStarts = Arrays.copyOf(runStarts, 2 * runs);
            runIndexes = Arrays.copyOf(runIndexes, 2 * runs);
        }
        runStarts[runs] = from;
        runIndexes[runs++] = index;
    }

    /** Both included. Signs are gathered, since the compiler makes vector code of that. */
    private static boolean areBetween(int[] values, int least, int greatest) {
        int signs = 0;
        for (int value : values) {
            signs |= (value - least) | (greatest - value);
        }
        return signs >= 0;
    }

    private static boolean areAllIn(long[] times, TimeRange range) {
        long first = range.start();
        long last = range.end() - 1;
        long signs = 0;
        for (long time : times) {
            signs |= (time - first) | (last - time);
        }
        return signs >= 0;
    }
}
