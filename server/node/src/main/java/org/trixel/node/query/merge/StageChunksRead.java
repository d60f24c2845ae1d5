package org.trixel.node.query.merge;

import java.util.BitSet;
import java.util.IntSummaryStatistics;
import java.util.Optional;
import java.util.stream.IntStream;
import org.trixel.compute.stage.Block;
import org.trixel.compute.stage.StageInput;
import org.trixel.job.Stage;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.ChunkList;
import org.trixel.job.join.Join;
import org.trixel.mesh.Box;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.piece.GridPatch;

/** Works out which chunks of a stage the scans for one chunk of a job may read, as {@link StageInput} does for a tile. */
final class StageChunksRead {
    private final Stage stage;
    private final ChunkList chunks;
    private final BitSet read = new BitSet();

    private StageChunksRead(JobPlan input) {
        stage = input.stage().orElseThrow();
        chunks = input.job().grouping().chunks(input.tiling());
    }

    /** Their indices. */
    static BitSet of(JobPlan reader, Chunk part, JobPlan input) {
        StageChunksRead found = new StageChunksRead(input);
        if (!reader.inputs().contains(input)) {
            // It has the positions of another, which every scan reads whole.
            found.read.set(0, found.chunks.size());
        }
        if (reader.planOf(reader.job().driver()).equals(Optional.of(input))) {
            found.add(found.stage.stepsIn(part.times()), part.box());
        }
        for (Join join : reader.job().joins()) {
            if (reader.planOf(join.dataset()).equals(Optional.of(input))) {
                found.add(found.stage.stepsFor(join, part.times()), StageInput.reachOf(join, part.box()));
            }
        }
        return found.read;
    }

    /** A scan reads whole blocks, so all the rows of those count. Any block of a curvilinear grid may meet the box. */
    private void add(IntStream steps, Box box) {
        Geometry.Grid grid = stage.grid().grid();
        IntSummaryStatistics range = steps.summaryStatistics();
        IntSummaryStatistics blocks = (grid instanceof RectilinearGrid lines
                        ? Block.meeting(lines, box)
                        : Block.inRows(grid, 0, grid.rows()))
                .summaryStatistics();
        if (range.getCount() == 0 || blocks.getCount() == 0) {
            return;
        }
        long firstGroup = (long) Block.of(grid, blocks.getMin()).firstRow() * grid.columns();
        long endGroup = (long) (Block.of(grid, blocks.getMax()).firstRow() + GridPatch.ROWS) * grid.columns();
        IntStream inTime = stage.dataset().schema().isTimeless()
                ? IntStream.range(0, chunks.size())
                : chunks.indexesOf(range.getMin(), range.getMax() + 1);
        inTime.filter(index -> chunks.get(index).firstSpace() < endGroup
                        && chunks.get(index).endSpace() > firstGroup)
                .forEach(read::set);
    }
}
