package org.trixel.compute.stage;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import org.trixel.job.Stage;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.time.TimeRange;

/** Some cells of one {@link Block} of a stage, at some steps, which scanners read as they do a stored patch. */
abstract sealed class BlockPatch permits StagePatch, StagePointPatch {
    /** Steps of a stage, by their numbers there. The patches of all blocks share them. */
    record Steps(Stage stage, List<Integer> numbers, List<IngestUnit.Step> units, long[] times) {
        static Steps of(Stage stage, List<Integer> numbers) {
            List<IngestUnit.Step> units = numbers.stream().map(stage::step).toList();
            return new Steps(
                    stage,
                    numbers,
                    units,
                    units.stream().mapToLong(IngestUnit.Step::time).toArray());
        }
    }

    final Block block;
    final Steps steps;
    private final int number;
    private final Map<StagePage.Address, StagePage> pages;

    BlockPatch(int number, Steps steps, Map<StagePage.Address, StagePage> pages) {
        this.number = number;
        this.steps = steps;
        this.pages = pages;
        block = Block.of(steps.stage.grid().grid(), number);
    }

    StagePage.Address addressOf(int layer, int step) {
        return new StagePage.Address(steps.stage.fieldOf(layer, steps.numbers.get(step)), number);
    }

    StagePage pageOf(int layer, int step) {
        return requireNonNull(pages.get(addressOf(layer, step)), "A page was not fetched");
    }

    int bytesOfAPage() {
        return StagePage.bytesFor(block.cellCount());
    }

    public boolean isOwned() {
        return true;
    }

    public TimeRange times() {
        return new TimeRange(steps.times[0], steps.times[steps.times.length - 1] + 1);
    }

    public int stepCount() {
        return steps.times.length;
    }

    public IngestUnit unit(int step) {
        return steps.units.get(step);
    }

    public int unitIndex(int step) {
        return steps.numbers.get(step);
    }

    public long time(int step, int cell) {
        return steps.times[step];
    }
}
