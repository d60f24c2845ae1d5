package org.trixel.compute.scan;

import java.util.List;
import org.trixel.compute.task.TileInput;
import org.trixel.job.group.Chunk;
import org.trixel.mesh.Box;
import org.trixel.piece.Patch;

/**
 * Data skipping: drops the driving patches whose headers show that they lie outside a chunk's time or area, so that
 * they are never read.
 */
public final class PatchPruner {
    private final Chunk chunk;
    private final Box box;

    public PatchPruner(Chunk chunk) {
        this.chunk = chunk;
        this.box = chunk.box();
    }

    public List<Patch> patchesOf(TileInput tile) {
        return tile.driving().stream()
                .filter(patch -> chunk.mayTouch(patch.times()) && box.overlaps(patch.extent()))
                .toList();
    }
}
