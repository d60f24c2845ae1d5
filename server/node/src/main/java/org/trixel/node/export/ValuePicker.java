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
 * <p>Each layer of a patch gives a block, which {@link CellSlab} reads. It is little-endian, and begins with int32s:
 * the width of a value, the numbers of planes and of runs, each plane's number in the slab, and each run's first place
 * and length. The values follow, by plane and run, as float32 if that loses nothing and otherwise as float64.
 */
final class ValuePicker {
    private final CellSelection selection;
    private final BlockBuffer buffer = new BlockBuffer();
    private final double[] decoded = new double[Patch.MAX_CELLS];

    /** The selected cells of the patch at hand, and their places. A track may come to a cell many times. */
    private int[] cells = new int[Patch.MAX_CELLS];

    private int[] places = new int[Patch.MAX_CELLS];
    private int count;

    /** The index, in those lists, at which each run of neighbouring cells and places starts; and then their end. */
    private int[] runs = {};

    private double[] picked = {};

    ValuePicker(CellSelection selection) {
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
                findRuns();
                for (int layer = 0; layer < selection.layerCount(); layer++) {
                    blocks.add(UnsafeByteOperations.unsafeWrap(blockOf(patch, layer, indexes, steps)));
                }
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

    private void findRuns() {
        int[] starts = new int[count + 1];
        int found = 1;
        for (int i = 1; i <= count; i++) {
            if (i == count || cells[i] != cells[i - 1] + 1 || places[i] != places[i - 1] + 1) {
                starts[found++] = i;
            }
        }
        runs = Arrays.copyOf(starts, found);
    }

    /** @param steps the patch's that are selected, and {@code indexes} where each of its steps is in the selection */
    private byte[] blockOf(Patch patch, int layerIndex, int[] indexes, int[] steps) {
        int planes = selection.isTrack() ? 1 : steps.length;
        int size = planes * count;
        picked = picked.length < size ? new double[size] : picked;
        Layer layer = patch.layer(selection.layer(layerIndex), buffer);
        for (int i = 0; i < steps.length; i++) {
            if (selection.isTrack()) {
                pickPoints(layer, steps[i], indexes[steps[i]]);
            } else {
                pickRuns(layer, steps[i], i * count);
            }
        }
        int header = Integer.BYTES * (3 + planes + 2 * (runs.length - 1));
        byte[] bytes = new byte[header + Float.BYTES * size];
        boolean areNarrow = narrow(picked, size, bytes, header);
        if (!areNarrow) {
            bytes = new byte[header + Double.BYTES * size];
        }
        MemoryAccount.current().add(MemoryUse.PIECES, bytes.length);
        ByteBuffer block = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        block.putInt(areNarrow ? Float.BYTES : Double.BYTES).putInt(planes).putInt(runs.length - 1);
        for (int i = 0; i < planes; i++) {
            block.putInt(layerIndex * selection.planes() + (selection.isTrack() ? 0 : indexes[steps[i]]));
        }
        for (int run = 1; run < runs.length; run++) {
            block.putInt(places[runs[run - 1]]).putInt(runs[run] - runs[run - 1]);
        }
        if (!areNarrow) {
            block.asDoubleBuffer().put(picked, 0, size);
        }
        return bytes;
    }

    private void pickRuns(Layer layer, int step, int at) {
        layer.decode(step, decoded);
        for (int run = 1; run < runs.length; run++) {
            int start = runs[run - 1];
            System.arraycopy(decoded, cells[start], picked, at + start, runs[run] - start);
        }
    }

    private void pickPoints(Layer layer, int step, int index) {
        boolean isDecoded = false;
        for (int i = 0; i < count; i++) {
            if (selection.stepOfPoint(places[i]) == index) {
                if (!isDecoded) {
                    layer.decode(step, decoded);
                    isDecoded = true;
                }
                picked[i] = decoded[cells[i]];
            }
        }
    }

    /** Writes values as float32, and gives up at the first that would change. */
    private static boolean narrow(double[] values, int count, byte[] bytes, int at) {
        for (int i = 0; i < count; i++) {
            float value = (float) values[i];
            if (Math.abs(value - values[i]) > 0) {
                return false;
            }
            CellSlab.FLOATS.set(bytes, at + i * Float.BYTES, value);
        }
        return true;
    }
}
