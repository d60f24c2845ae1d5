package org.trixel.compute.task;

import static com.google.common.base.Preconditions.checkNotNull;

import java.util.List;
import java.util.Map;
import org.trixel.job.join.Join;
import org.trixel.model.tile.Tile;
import org.trixel.piece.Patch;

/**
 * The input of a scan for one tile: exactly the cells that are visible at the job's snapshot, each once. A node's
 * {@code ScanService} assembles it from the tile's pieces, and gives it to a {@code ChunkScan}.
 *
 * @param driving the driving dataset's patches that the tile owns
 * @param partners for each alias, its dataset's patches: owned and halo, out to at least the join's reach
 * @param summaries for each alias that matches by a trixel larger than the tile, one summary from every tile (this one
 *     too) that owns cells in that trixel within the join's reach in time; such an alias has no {@code partners}
 */
public record TileInput(
        Tile tile, List<Patch> driving, Map<String, List<Patch>> partners, Map<String, List<byte[]>> summaries) {
    /** The patches of a join that is not served by summaries. */
    public List<Patch> partnersOf(Join join) {
        return checkNotNull(partners.get(join.alias()), "No partners were loaded for join '%s'", join);
    }

    /** The summaries of a join whose trixel is larger than the tile. */
    public List<byte[]> summariesOf(Join join) {
        return checkNotNull(summaries.get(join.alias()), "No summaries were loaded for join '%s'", join);
    }
}
