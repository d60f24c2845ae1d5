package org.trixel.node.export;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Layer;
import org.trixel.piece.Patch;
import org.trixel.piece.PointBuffer;
import org.trixel.piece.PointPatch;
import org.trixel.piece.codec.BlockBuffer;

/**
 * Decodes a selection's values at their holder, so that only those leave it. Not thread-safe.
 *
 * <p>Each patch gives a block, which {@link CellSlab} reads. It is little-endian: the numbers of planes and of places,
 * then the planes and the places, all as int32; and then float64 values by layer, plane and place.
 */
final class CellPicker {
    private final CellSelection selection;
    private final BlockBuffer buffer = new BlockBuffer();
    private final double[] decoded = new double[Patch.MAX_CELLS];

    /** The selected cells of the patch at hand, and their places. A track may come to a cell many times. */
    private int[] cells = new int[Patch.MAX_CELLS];

    private int[] places = new int[Patch.MAX_CELLS];
    private int count;

    CellPicker(CellSelection selection) {
        this.selection = selection;
    }

    /** The bytes are charged to the current {@link MemoryAccount}. */
    List<ByteString> blocksOf(List<Patch> patches) {
        List<ByteString> blocks = new ArrayList<>();
        for (Patch patch : patches) {
            int[] indexes = new int[patch.stepCount()];
            Arrays.setAll(indexes, step -> selection.indexOfStep(patch, step));
            int[] steps = IntStream.range(0, indexes.length)
                    .filter(step -> indexes[step] >= 0)
                    .toArray();
            count = 0;
            if (steps.length > 0) {
                findCells(patch);
            }
            if (selection.isTrack()) {
                keepPointsAt(indexes);
            }
            if (count > 0) {
                ByteBuffer block =
                        selection.isTrack() ? ofTrack(patch, indexes, steps) : ofSteps(patch, indexes, steps);
                blocks.add(UnsafeByteOperations.unsafeWrap(block.array()));
            }
            YieldPoint.offer();
        }
        return blocks;
    }

    private void findCells(Patch patch) {
        int columns = selection.gridColumns();
        switch (patch) {
            case GridPatch grid -> {
                int west = grid.firstColumn();
                int east = Math.min(west + GridPatch.COLUMNS, columns);
                for (int row = 0, before = 0; row < GridPatch.ROWS; row++) {
                    long mask = grid.rowMask(row);
                    int first = before;
                    if (mask != 0) {
                        selection.forEachPlace(grid.firstRow() + row, west, east, (column, place) -> {
                            long bit = 1L << (column - west);
                            if ((mask & bit) != 0) {
                                add(first + Long.bitCount(mask & (bit - 1)), place);
                            }
                        });
                    }
                    before += Long.bitCount(mask);
                }
            }
            case PointPatch points -> {
                long[] indexes = points.indexesInFile(new PointBuffer());
                IntStream.range(0, patch.cellCount()).forEach(cell -> {
                    int column = (int) (indexes[cell] % columns);
                    selection.forEachPlace(
                            (int) (indexes[cell] / columns), column, column + 1, (_, place) -> add(cell, place));
                });
            }
        }
    }

    private void add(int cell, int place) {
        if (count == cells.length) {
            cells = Arrays.copyOf(cells, 2 * count);
            places = Arrays.copyOf(places, 2 * count);
        }
        cells[count] = cell;
        places[count++] = place;
    }

    private void keepPointsAt(int[] indexes) {
        int[] sorted = IntStream.of(indexes).sorted().toArray();
        int found = count;
        count = 0;
        for (int i = 0; i < found; i++) {
            if (Arrays.binarySearch(sorted, selection.stepOfPoint(places[i])) >= 0) {
                add(cells[i], places[i]);
            }
        }
    }

    private ByteBuffer ofSteps(Patch patch, int[] indexes, int[] steps) {
        ByteBuffer block = begin(IntStream.of(steps).map(step -> indexes[step]).toArray());
        byte[] bytes = block.array();
        int at = block.position();
        for (int index = 0; index < selection.layerCount(); index++) {
            Layer layer = patch.layer(selection.layer(index), buffer);
            for (int step : steps) {
                layer.decode(step, decoded);
                gather(decoded, cells, count, bytes, at);
                at += count * Double.BYTES;
            }
        }
        return block;
    }

    private static void gather(double[] values, int[] cells, int count, byte[] bytes, int at) {
        for (int i = 0; i < count; i++) {
            CellSlab.DOUBLES.set(bytes, at + i * Double.BYTES, values[cells[i]]);
        }
    }

    private ByteBuffer ofTrack(Patch patch, int[] indexes, int[] steps) {
        ByteBuffer block = begin(new int[] {0});
        for (int index = 0; index < selection.layerCount(); index++) {
            Layer layer = patch.layer(selection.layer(index), buffer);
            for (int step : steps) {
                boolean isDecoded = false;
                for (int i = 0; i < count; i++) {
                    if (selection.stepOfPoint(places[i]) == indexes[step]) {
                        if (!isDecoded) {
                            layer.decode(step, decoded);
                            isDecoded = true;
                        }
                        block.putDouble(block.position() + (index * count + i) * Double.BYTES, decoded[cells[i]]);
                    }
                }
            }
        }
        return block;
    }

    /** Its position is that of the first value. */
    private ByteBuffer begin(int[] planes) {
        int size = Integer.BYTES * (2 + planes.length + count)
                + Double.BYTES * selection.layerCount() * planes.length * count;
        MemoryAccount.current().add(MemoryUse.PIECES, size);
        ByteBuffer block = ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
        block.asIntBuffer().put(planes.length).put(count).put(planes).put(places, 0, count);
        return block.position(Integer.BYTES * (2 + planes.length + count));
    }
}
