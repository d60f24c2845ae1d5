package org.trixel.compute.stage;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.trixel.mesh.Box;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.GridPatch;

/** The cells of a stage whose positions follow from its axes. */
public record RectilinearCells(RectilinearGrid grid, OwnedCells owned) implements StageCells {
    @Override
    public List<Shape> ownedBy(Trixel trixel, Box box) {
        return owned.of(grid, trixel).entrySet().stream()
                .filter(cells -> meets(cells.getKey(), box))
                .map(cells -> shapeOf(cells.getKey(), cells.getValue()))
                .toList();
    }

    @Override
    public List<Shape> meeting(Box box, List<Box> anyOf) {
        BitSet blocks = new BitSet();
        anyOf.forEach(other -> Block.meeting(grid, other).forEach(blocks::set));
        return blocks.stream()
                .filter(number -> meets(number, box))
                .mapToObj(number -> shapeOf(number, allCellsOf(Block.of(grid, number))))
                .toList();
    }

    private boolean meets(int block, Box box) {
        return Block.of(grid, block).extentIn(grid).overlaps(box);
    }

    private Shape shapeOf(int block, long[] cells) {
        return (steps, pages) -> new StagePatch(grid, block, cells, steps, pages);
    }

    private static long[] allCellsOf(Block block) {
        YieldPoint.offer();
        MemoryAccount.current().add(MemoryUse.PATCHES, StageInput.BYTES_PER_PATCH);
        long[] cells = new long[GridPatch.ROWS];
        Arrays.fill(cells, 0, block.rows(), -1L >>> -block.columns());
        return cells;
    }
}
