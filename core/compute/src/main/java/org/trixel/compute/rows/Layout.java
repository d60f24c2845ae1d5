package org.trixel.compute.rows;

import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.GridPatch.ROWS;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.compute.groups.BandGroups;
import org.trixel.compute.stencil.StencilFinder;
import org.trixel.job.Job;
import org.trixel.model.dataset.RectilinearGrid;

/** All that follows from the positions of a driving patch's cells. Patches with one footprint share it, whatever their times. */
final class Layout {
    final int[] latitudes;
    final int[] longitudes;
    final BandGroups groups;

    /** A row bitmap of the cells that lie in the chunk. */
    final long[] cells = new long[ROWS];

    final int cellCount;

    /** The first column that has any of them, and the one after the last. */
    final int from;

    final int to;

    /** By join. If any is lacking, the cells are left to the general path. */
    final List<Reach> reaches = new ArrayList<>();

    Layout(Job job, PatchFootprint footprint, BandGroups groups, List<Optional<StencilFinder>> finders) {
        RectilinearGrid grid = (RectilinearGrid) job.driver().schema().geometry();
        latitudes = footprint.latitudesIn(grid);
        longitudes = footprint.longitudesIn(grid);
        this.groups = groups;
        long any = 0;
        for (int row = 0; row < ROWS; row++) {
            cells[row] = footprint.rows()[row] & groups.inChunk(row, 0);
            any |= cells[row];
        }
        PatchFootprint inChunk = new PatchFootprint(footprint.firstRow(), footprint.firstColumn(), cells);
        cellCount = inChunk.cellCount();
        from = Long.numberOfTrailingZeros(any);
        to = COLUMNS - Long.numberOfLeadingZeros(any);
        for (int join = 0; any != 0 && join < finders.size() && bytesHeld() <= RowScanner.LAYOUT_BYTES; join++) {
            Reach reach = Reach.of(job.joins().get(join), finders.get(join), this, inChunk);
            if (reach == null) {
                break;
            }
            reaches.add(reach);
        }
    }

    long bytesHeld() {
        long bytes = 2048;
        for (Reach reach : reaches) {
            bytes += reach.bytesHeld;
        }
        return bytes;
    }
}
