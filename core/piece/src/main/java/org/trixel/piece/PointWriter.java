package org.trixel.piece;

import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.trixel.mesh.Box;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.ChecksummedBlock;
import org.trixel.piece.codec.position.CurveWriter;

/**
 * Encodes the block of positions of a {@link PointPatch}: the cells' latitudes and longitudes, their times if they are
 * of a swath, and their indexes in their file. {@link PointBuffer} can decode each of the three on its own.
 */
public final class PointWriter {
    /** A shape and the block of positions that goes with it. */
    public record Encoded(PointShape shape, byte[] block) {
        public EncodedPatch toPatch(boolean isOwned, PatchSteps steps, List<byte[]> layers) {
            List<byte[]> blocks =
                    Stream.concat(Stream.of(block), layers.stream()).toList();
            return EncodedPatch.of(isOwned, shape, steps, blocks);
        }
    }

    private PointWriter() {}

    /** Encodes some cells of the positions. {@code indexInFile} takes an index into the positions. */
    public static Encoded encode(CellPositions positions, int[] cells, IntToLongFunction indexInFile) {
        Box extent = PatchExtents.around(positions, cells, 0, cells.length);
        TimeRange times = positions.times().length > 0 ? timesOf(positions, cells) : PointShape.NO_TIMES;
        ByteWriter out = new ByteWriter(2 * cells.length + 128);
        long[] column = new long[cells.length];
        writePart(
                out,
                pick(positions.latitudes(), cells, extent.south(), column),
                pick(positions.longitudes(), cells, extent.west(), new long[cells.length]));
        if (positions.times().length > 0) {
            for (int i = 0; i < cells.length; i++) {
                column[i] = positions.times()[cells[i]] - times.start();
            }
            writePart(out, column);
        }
        for (int i = 0; i < cells.length; i++) {
            column[i] = indexInFile.applyAsLong(cells[i]);
        }
        writePart(out, column);
        // A grid's rows often repeat each other, and its positions are read once for many steps.
        byte[] block =
                positions.times().length > 0 ? ChecksummedBlock.encodeUncompressed(out) : ChecksummedBlock.encode(out);
        return new Encoded(
                new PointShape(cells.length, extent, times, PatchDigest.of(cells.length, extent, times, block)), block);
    }

    private static void writePart(ByteWriter out, long[]... columns) {
        ByteWriter part = new ByteWriter(columns[0].length + 64);
        CurveWriter.write(part, columns);
        out.writeVarint(part.size());
        out.write(part.toByteArray());
    }

    private static TimeRange timesOf(CellPositions positions, int[] cells) {
        long first = Long.MAX_VALUE;
        long last = Long.MIN_VALUE;
        for (int cell : cells) {
            first = Math.min(first, positions.times()[cell]);
            last = Math.max(last, positions.times()[cell]);
        }
        return new TimeRange(first, last + 1);
    }

    private static long[] pick(int[] coordinates, int[] cells, int origin, long[] column) {
        for (int i = 0; i < cells.length; i++) {
            column[i] = (long) coordinates[cells[i]] - origin;
        }
        return column;
    }
}
