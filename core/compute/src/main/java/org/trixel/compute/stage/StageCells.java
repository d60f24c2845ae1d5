package org.trixel.compute.stage;

import java.util.List;
import java.util.Map;
import org.trixel.mesh.Box;
import org.trixel.mesh.Trixel;

/** Says where the cells of a stage lie, block by block. */
public sealed interface StageCells permits RectilinearCells, CurvilinearPositions {
    /** Some cells of one block. */
    interface Shape {
        /** @param pages must have every page that is read, by the time that it is */
        BlockPatch at(BlockPatch.Steps steps, Map<StagePage.Address, StagePage> pages);
    }

    /** The cells whose centres a trixel holds, of the blocks that meet a box. */
    List<Shape> ownedBy(Trixel trixel, Box box);

    /** All cells of the blocks that meet a box, and also any of some others. */
    List<Shape> meeting(Box box, List<Box> anyOf);
}
