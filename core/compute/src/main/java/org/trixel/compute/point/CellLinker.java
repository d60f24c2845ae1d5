package org.trixel.compute.point;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.state.LongIndex;
import org.trixel.compute.task.TileInput;
import org.trixel.job.Job;
import org.trixel.job.join.Join;
import org.trixel.job.join.TimeEligibility;
import org.trixel.mesh.Box;
import org.trixel.model.dataset.EvenIntervals;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Patch;
import org.trixel.piece.PointBuffer;
import org.trixel.piece.PointPatch;

/**
 * The {@link PartnerLinker} for the {@code cell} match: finds the cell of a rectilinear grid that holds each driving
 * point, by arithmetic where the axes are evenly spaced. A page is a block of the grid: the rectangle that a
 * {@link GridPatch} lies in.
 */
final class CellLinker implements PartnerLinker {
    static final int ROW_BITS = Integer.numberOfTrailingZeros(GridPatch.ROWS);
    static final int COLUMN_BITS = Integer.numberOfTrailingZeros(GridPatch.COLUMNS);

    /** Under a larger extent, most blocks may have no partner in them. */
    private static final int MAX_BLOCKS_UNDER_EXTENT = 12;

    private final Join join;
    private final GridExtents extents;
    private final GridPages pages;
    private final int[] blocks = new int[MAX_PAGES];
    private final int[] columns = new int[Patch.MAX_CELLS];

    CellLinker(Job job, Join join, TileInput tile) {
        this.join = join;
        extents = GridExtents.of((RectilinearGrid) join.dataset().schema().geometry());
        pages = new GridPages(job, join, tile.partners().getOrDefault(join.alias(), List.of()));
    }

    @Override
    public @Nullable Linked link(PointPatch driver, PointBuffer points, int[] links) {
        Box extent = driver.extent();
        EvenIntervals rows = extents.rowsUnder(extent).orElse(null);
        EvenIntervals across = extents.columnsUnder(extent).orElse(null);
        if (rows == null || across == null) {
            return linkEach(points, links);
        }
        int firstRow = rows.first() >> ROW_BITS;
        int firstColumn = across.first() >> COLUMN_BITS;
        int height = (rows.intervalOf(extent.north()) >> ROW_BITS) - firstRow + 1;
        int width = (across.intervalOf(extent.east() - 1) >> COLUMN_BITS) - firstColumn + 1;
        if ((long) height * width > MAX_BLOCKS_UNDER_EXTENT) {
            return linkEach(points, links);
        }
        for (int block = 0; block < height * width; block++) {
            blocks[1 + block] = pages.blockAt(firstRow + block / width, firstColumn + block % width);
        }
        PointLoops loops = PointLoops.best();
        int count = points.count();
        loops.divide(points.latitudes(), count, IntervalDivider.of(rows, extent.north(), firstRow << ROW_BITS), links);
        loops.divide(
                points.longitudes(),
                count,
                IntervalDivider.of(across, extent.east(), firstColumn << COLUMN_BITS),
                columns);
        loops.toLinks(links, columns, count, width);
        return new Linked(1 + height * width, false);
    }

    static int offsetOf(int row, int column) {
        return (row & GridPatch.ROWS - 1) << COLUMN_BITS | column & GridPatch.COLUMNS - 1;
    }

    /** For uneven axes, the grid's edges and seam, and scattered cells. */
    private @Nullable Linked linkEach(PointBuffer points, int[] links) {
        int[] rows = extents.rowsOf(Arrays.copyOf(points.latitudes(), points.count()));
        int[] across = extents.columnsOf(Arrays.copyOf(points.longitudes(), points.count()));
        LongIndex seen = new LongIndex();
        int last = -1;
        int page = seen.add(last);
        int outside = 0;
        for (int cell = 0; cell < rows.length; cell++) {
            int block = pages.blockAt(rows[cell] >> ROW_BITS, across[cell] >> COLUMN_BITS)
                    | (rows[cell] | across[cell]) >> 31;
            if (block != last) {
                last = block;
                page = seen.add(block);
                if (page == MAX_PAGES) {
                    return null;
                }
                blocks[page] = block;
            }
            outside |= block;
            links[cell] = page * PartnerPage.CELLS | offsetOf(rows[cell], across[cell]);
        }
        return new Linked(seen.size(), outside < 0);
    }

    @Override
    public int stepAt(long time) {
        return pages.stepAt(time);
    }

    /** Only with bounds, or where there is no step, can the times of one choice have a gap. */
    @Override
    public int stepOfAll(TimeRange times) {
        int step = stepAt(times.start());
        boolean hasNoGap = !(join.eligibility() instanceof TimeEligibility.Bounds) && step != NO_STEP;
        return hasNoGap && stepAt(times.end() - 1) == step ? step : VARIOUS_STEPS;
    }

    @Override
    public PartnerPage page(int number, int step) {
        return pages.at(blocks[number], step);
    }
}
