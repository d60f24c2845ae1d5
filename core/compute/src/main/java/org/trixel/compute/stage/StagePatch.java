package org.trixel.compute.stage;

import java.util.Map;
import org.trixel.mesh.Box;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Layer;
import org.trixel.piece.codec.BlockBuffer;

/** A {@link BlockPatch} of a rectilinear stage. */
final class StagePatch extends BlockPatch implements GridPatch {
    private final RectilinearGrid grid;
    private final long[] cells;

    /** For each row, how many cells lie before it. */
    private final int[] rowStarts = new int[ROWS + 1];

    StagePatch(RectilinearGrid grid, int number, long[] cells, Steps steps, Map<StagePage.Address, StagePage> pages) {
        super(number, steps, pages);
        this.grid = grid;
        this.cells = cells;
        for (int row = 0; row < ROWS; row++) {
            rowStarts[row + 1] = rowStarts[row] + Long.bitCount(cells[row]);
        }
    }

    @Override
    public Layer layer(int layer, BlockBuffer buffer) {
        return layer(layer);
    }

    @Override
    public Layer layer(int layer) {
        return new StageLayer(cells, 0, step -> pageOf(layer, step));
    }

    private int rowOf(int cell) {
        int row = cell / COLUMNS;
        while (rowStarts[row + 1] <= cell) {
            row++;
        }
        return row;
    }

    @Override
    public int latitude(int cell) {
        return grid.latitude(block.firstRow() + rowOf(cell));
    }

    @Override
    public int longitude(int cell) {
        int row = rowOf(cell);
        int column = Long.numberOfTrailingZeros(Long.expand(1L << (cell - rowStarts[row]), cells[row]));
        return grid.longitude(block.firstColumn() + column);
    }

    @Override
    public int cellCount() {
        return rowStarts[ROWS];
    }

    @Override
    public Box extent() {
        return block.extentIn(grid);
    }

    @Override
    public int firstRow() {
        return block.firstRow();
    }

    @Override
    public int firstColumn() {
        return block.firstColumn();
    }

    @Override
    public long rowMask(int row) {
        return cells[row];
    }

    @Override
    public long[] rowMasks() {
        return cells;
    }

    @Override
    public long[] stepTimes() {
        return steps.times();
    }
}
