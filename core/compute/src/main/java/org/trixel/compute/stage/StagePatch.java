package org.trixel.compute.stage;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import org.trixel.job.Stage;
import org.trixel.mesh.Box;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Layer;
import org.trixel.piece.codec.BlockBuffer;

/** Some cells of one {@link Block} of a stage, at some steps, which scanners read as they do a stored patch. */
final class StagePatch implements GridPatch {
    /** Steps of a stage, by their numbers there. The patches of all blocks share them. */
    record Steps(List<Integer> numbers, List<IngestUnit.Step> units, long[] times) {
        static Steps of(Stage stage, List<Integer> numbers) {
            List<IngestUnit.Step> units = numbers.stream().map(stage::step).toList();
            return new Steps(
                    numbers,
                    units,
                    units.stream().mapToLong(IngestUnit.Step::time).toArray());
        }
    }

    private final Stage stage;
    private final int number;
    private final Block block;
    private final long[] cells;
    private final int cellCount;
    private final Steps steps;
    private final Map<StagePage.Address, StagePage> pages;

    /** For each row, how many cells lie before it. */
    private final int[] rowStarts = new int[ROWS + 1];

    /** @param pages must have every page that is read, by the time that it is */
    StagePatch(Stage stage, int number, long[] cells, Steps steps, Map<StagePage.Address, StagePage> pages) {
        this.stage = stage;
        this.number = number;
        this.cells = cells;
        this.steps = steps;
        this.pages = pages;
        block = Block.of(stage.grid().grid(), number);
        for (int row = 0; row < ROWS; row++) {
            rowStarts[row + 1] = rowStarts[row] + Long.bitCount(cells[row]);
        }
        cellCount = rowStarts[ROWS];
    }

    StagePage.Address addressOf(int layer, int step) {
        return new StagePage.Address(stage.fieldOf(layer, steps.numbers.get(step)), number);
    }

    int bytesOfAPage() {
        return StagePage.bytesFor(block.cellCount());
    }

    @Override
    public Layer layer(int layer, BlockBuffer buffer) {
        return layer(layer);
    }

    @Override
    public Layer layer(int layer) {
        return new StageLayer(
                cells, step -> requireNonNull(pages.get(addressOf(layer, step)), "A page was not fetched"));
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
        return stage.grid().grid().latitude(block.firstRow() + rowOf(cell));
    }

    @Override
    public int longitude(int cell) {
        int row = rowOf(cell);
        int column = Long.numberOfTrailingZeros(Long.expand(1L << (cell - rowStarts[row]), cells[row]));
        return stage.grid().grid().longitude(block.firstColumn() + column);
    }

    @Override
    public boolean isOwned() {
        return true;
    }

    @Override
    public int cellCount() {
        return cellCount;
    }

    @Override
    public Box extent() {
        return block.extentIn(stage.grid().grid());
    }

    @Override
    public TimeRange times() {
        return new TimeRange(steps.times[0], steps.times[steps.times.length - 1] + 1);
    }

    @Override
    public int stepCount() {
        return steps.times.length;
    }

    @Override
    public IngestUnit unit(int step) {
        return steps.units.get(step);
    }

    @Override
    public int unitIndex(int step) {
        return steps.numbers.get(step);
    }

    @Override
    public long time(int step, int cell) {
        return steps.times[step];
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
        return steps.times;
    }
}
