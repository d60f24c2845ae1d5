package org.trixel.compute.scan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trixel.compute.task.TileInput;
import org.trixel.job.group.Chunk;
import org.trixel.mesh.Box;
import org.trixel.model.time.TimeRange;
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
        List<Patch> kept = new ArrayList<>(tile.driving().size());
        // A piece's patches have only a few ranges of times, and each test takes calendar arithmetic.
        Map<TimeRange, Boolean> touches = new HashMap<>();
        for (Patch patch : tile.driving()) {
            if (touches.computeIfAbsent(patch.times(), chunk::mayTouch) && box.overlaps(patch.extent())) {
                kept.add(patch);
            }
        }
        return kept;
    }
}
