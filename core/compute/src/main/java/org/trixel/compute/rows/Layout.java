package org.trixel.compute.rows;

import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.GridPatch.ROWS;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.compute.groups.BandGroups;
import org.trixel.compute.groups.PatchGroups;
import org.trixel.compute.stencil.StencilFinder;
import org.trixel.job.Job;
import org.trixel.model.dataset.RectilinearGrid;

/** All that follows from the positions of a driving patch's cells. Patches with one footprint share it, whatever their times. */
final class Layout {
    final int[] latitudes;
    final int[] longitudes;
    final PatchGroups groups;

    /** A row bitmap of the cells that lie in the chunk. */
    final long[] cells;

    final int cellCount;

    /** How many of those it counts as scanned. Under {@code regrid}, another chunk may count the rest. */
    final int counted;

    /** The first column that has any of them, and the one after the last. */
    final int from;

    final int to;

    /** By join. If any is lacking, the cells are left to the general path. */
    final List<Reach> reaches = new ArrayList<>();

    Layout(Job job, PatchFootprint footprint, PatchGroups groups, List<Optional<StencilFinder>> finders) {
        RectilinearGrid grid = (RectilinearGrid) job.driver().schema().geometry();
        latitudes = footprint.latitudesIn(grid);
        longitudes = footprint.longitudesIn(grid);
        this.groups = groups;
        cells = groups.cells();
        long any = 0;
        for (int row = 0; row < ROWS; row++) {
            any |= cells[row];
        }
        PatchFootprint inChunk = new PatchFootprint(footprint.firstRow(), footprint.firstColumn(), cells);
        cellCount = inChunk.cellCount();
        counted = RowBitmaps.count(groups.counted());
        from = Long.numberOfTrailingZeros(any);
        to = COLUMNS - Long.numberOfLeadingZeros(any);
        for (int join = 0;
                any != 0 && join < finders.size() && bytesHeld() - groups.bytesHeld() <= RowScanner.LAYOUT_BYTES;
                join++) {
            Reach reach = Reach.of(job.joins().get(join), finders.get(join), this, inChunk);
            if (reach == null) {
                break;
            }
            reaches.add(reach);
        }
    }

    /** How many of the cells that the chunk counts have no partner in space. */
    int unmatched(int join) {
        Reach reach = reaches.get(join);
        int elsewhere = 0;
        for (int row = 0; reach.unmatched > 0 && counted < cellCount && row < ROWS; row++) {
            elsewhere += Long.bitCount(reach.sweep().unmatched(row) & ~groups.counted()[row]);
        }
        return reach.unmatched - elsewhere;
    }

    long bytesHeld() {
        long bytes = 2048 + groups.bytesHeld();
        for (Reach reach : reaches) {
            bytes += reach.bytesHeld;
        }
        return bytes;
    }
}
