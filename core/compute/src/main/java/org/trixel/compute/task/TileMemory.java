package org.trixel.compute.task;

import java.util.List;
import org.trixel.job.Job;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.Patch;

/**
 * Estimates, from the headers of a tile's patches, the memory that scanning the tile will take for open layers and
 * indexes, and charges it to the current {@link MemoryAccount} beforehand. That keeps accounting out of the loops that
 * build those indexes. Caches and groups are charged as they grow.
 */
public final class TileMemory {
    /** A patch's place in the scanners' lists and maps. */
    private static final int BYTES_PER_PATCH = 200;

    /** A partner's step has an entry in an array under {@code cell}, and otherwise in hash maps. */
    private static final int BYTES_PER_CELL_STEP = 16;

    private static final int BYTES_PER_SEARCHED_STEP = 120;
    private static final int BYTES_PER_CELL_JOIN = 64 << 10;

    /** The buffers of a search, and the pages that one patch of points may be linked to. */
    private static final int BYTES_PER_SEARCH = 2 << 20;

    private TileMemory() {}

    public static void charge(Job job, TileInput tile) {
        MemoryAccount account = MemoryAccount.current();
        account.add(MemoryUse.PATCHES, (long) BYTES_PER_PATCH * tile.driving().size());
        account.raiseTo(MemoryUse.LAYERS, layerBytes(job.driverLayersAtOnce(), tile.driving()));
        for (Join join : job.joins()) {
            List<Patch> partners = tile.partners().getOrDefault(join.alias(), List.of());
            boolean searches = searches(join.match());
            boolean isOnGrid = job.driver().schema().geometry() instanceof RectilinearGrid;
            long fixed = !searches && isOnGrid ? BYTES_PER_CELL_JOIN : BYTES_PER_SEARCH;
            account.add(MemoryUse.PARTNERS, fixed + indexBytes(join, partners));
            if (searches) {
                account.raiseTo(MemoryUse.SEARCH, layerBytes(join.layers().length, partners));
            }
        }
    }

    /** For having so many layers of any one patch open, each as it is stored and as it is decompressed. */
    public static long layerBytes(int layers, List<Patch> patches) {
        long maxValues = 0;
        for (Patch patch : patches) {
            maxValues = Math.max(maxValues, (long) patch.cellCount() * patch.stepCount());
        }
        return layers * (4096 + 2L * Double.BYTES * maxValues);
    }

    /** Whether a match builds search indexes over its partners, rather than looking them up by row and column. */
    private static boolean searches(Match match) {
        return switch (match) {
            case Match.Cell _ -> false;
            case Match.Nearest _, Match.Radius _, Match.InTrixel _, Match.Window _, Match.Offset _ -> true;
        };
    }

    private static long indexBytes(Join join, List<Patch> partners) {
        long perStep = searches(join.match()) ? BYTES_PER_SEARCHED_STEP : BYTES_PER_CELL_STEP;
        // Patches of a curvilinear grid are told apart by the list of their cells.
        long perCell = join.dataset().schema().geometry() instanceof Geometry.CurvilinearGrid ? Long.BYTES : 0;
        long bytes = 0;
        for (Patch patch : partners) {
            bytes += BYTES_PER_PATCH + perStep * patch.stepCount() + perCell * patch.cellCount();
        }
        return bytes;
    }
}
