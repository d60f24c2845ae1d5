package org.trixel.node.export;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.trixel.model.cells.CellWindow;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Geometry;
import org.trixel.piece.Patch;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;
import org.trixel.piece.PointPatch;
import org.trixel.piece.codec.BlockBuffer;
import org.trixel.protocol.v1.CellRows;

/** Turns excerpts of a swath, or of a curvilinear grid's step, into rows, one patch at a time. Not thread-safe. */
final class RowDecoder {
    /** A patch's rows then take 16 MiB at most. */
    static final int MAX_LAYERS = 1024;

    private final ExportPlan plan;
    private final int[] layers;
    private final List<String> granules;
    private final BlockBuffer buffer = new BlockBuffer();
    private final double[] decoded = new double[Patch.MAX_CELLS];

    RowDecoder(ExportPlan plan, int[] layers, List<String> granules) {
        this.plan = plan;
        this.layers = layers;
        this.granules = granules;
    }

    void decode(ByteString excerpt, Consumer<CellRows> client) {
        if (excerpt.isEmpty()) {
            return;
        }
        // A patch keeps the positions that it has decoded, so each is let go once it is used.
        Deque<Patch> patches = new ArrayDeque<>(
                Piece.open(PieceBytes.of(excerpt.toByteArray())).patches(plan.dataset(), _ -> true));
        CellWindow window = plan.window();
        boolean isSwath = plan.dataset().schema().geometry() instanceof Geometry.Swath;
        while (patches.poll() instanceof PointPatch patch) {
            int[] cells = IntStream.range(0, patch.cellCount())
                    .filter(cell -> window.region().contains(patch.latitude(cell), patch.longitude(cell))
                            && (!isSwath || window.times().contains(patch.time(0, cell))))
                    .toArray();
            if (cells.length > 0) {
                client.accept(rowsOf(patch, cells, isSwath));
            }
        }
    }

    private CellRows rowsOf(PointPatch patch, int[] cells, boolean isSwath) {
        ByteBuffer values = allocate(Double.BYTES * layers.length * cells.length);
        for (int layer : layers) {
            patch.layer(layer, buffer).decode(0, decoded);
            for (int cell : cells) {
                values.putDouble(decoded[cell]);
            }
        }
        return CellRows.newBuilder()
                .setGranule(patch.unit(0) instanceof IngestUnit.Granule(String name) ? granules.indexOf(name) : 0)
                .setIndexes(column(cells, Long.BYTES, (out, cell) -> out.putLong(patch.indexInFile(cell))))
                .setLatitudes(column(cells, Integer.BYTES, (out, cell) -> out.putInt(patch.latitude(cell))))
                .setLongitudes(column(cells, Integer.BYTES, (out, cell) -> out.putInt(patch.longitude(cell))))
                .setTimes(
                        isSwath
                                ? column(cells, Long.BYTES, (out, cell) -> out.putLong(patch.time(0, cell)))
                                : ByteString.EMPTY)
                .setValues(UnsafeByteOperations.unsafeWrap(values.flip()))
                .build();
    }

    private static ByteString column(int[] cells, int width, ObjIntConsumer<ByteBuffer> writer) {
        ByteBuffer out = allocate(width * cells.length);
        for (int cell : cells) {
            writer.accept(out, cell);
        }
        return UnsafeByteOperations.unsafeWrap(out.flip());
    }

    private static ByteBuffer allocate(int bytes) {
        return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
