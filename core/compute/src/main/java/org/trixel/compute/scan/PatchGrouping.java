package org.trixel.compute.scan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.trixel.compute.state.LongIndex;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.GroupLattice;
import org.trixel.job.group.Regridding;
import org.trixel.job.group.SpaceGroups;
import org.trixel.job.group.SwathCells;
import org.trixel.mesh.Box;
import org.trixel.mesh.HtmLocator;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.Patch;
import org.trixel.piece.PointPatch;

/**
 * Finds which of a patch's cells lie in a chunk, and their {@link LocalGroups}, for any geometry and any kind of
 * grouping in space. The fast scanners have quicker forms for groups by degrees, and use this class for the rest.
 */
public final class PatchGrouping {
    public static final long OUTSIDE = -1;

    /** A scan has a sheet by cell and by place, and still has that of the patch before. */
    private static final long BYTES_PER_SHEET = 3L * Integer.BYTES * Patch.MAX_CELLS;

    private static final long BYTES_PER_REGION = 48;

    private interface Locator {
        long groupOf(int latitude, int longitude);
    }

    private final LongIndex groups = new LongIndex();
    private final List<int[]> sheets = new ArrayList<>();
    private int[] cells;

    private PatchGrouping(int[] cells) {
        this.cells = cells;
        groups.add(OUTSIDE);
    }

    /** As for the patch's centres alone, but the extent of scattered points lets it look up each group only once. */
    public static PatchGrouping of(Chunk chunk, CellCentres centres, Patch patch) {
        if (chunk.grouping().space() instanceof SpaceGroups.CurvilinearCells) {
            return ofCells(chunk, centres, ((PointPatch) patch)::indexInFile);
        }
        if (chunk.grouping().space() instanceof SwathCells cells) {
            long first = cells.firstGroupOf(((IngestUnit.Granule) patch.unit(0)).name());
            return ofCells(
                    chunk,
                    centres,
                    cell -> first < 0 ? OUTSIDE : SwathCells.groupOf(first, ((PointPatch) patch).indexInFile(cell)));
        }
        if (patch instanceof PointPatch && chunk.grouping().space() instanceof SpaceGroups.Degrees degrees) {
            DegreeBoxes boxes = new DegreeBoxes(degrees.microdegrees(), patch.extent());
            if (boxes.count() <= Patch.MAX_CELLS) {
                return ofBoxes(
                        chunk,
                        centres,
                        degrees,
                        boxes,
                        holdsAll(chunk.grouping().region(), patch.extent()));
            }
        }
        return of(chunk, centres);
    }

    private static PatchGrouping ofCells(Chunk chunk, CellCentres centres, IntToLongFunction groupOfCell) {
        Box region = chunk.grouping().region();
        long[] groups = new long[centres.count()];
        Arrays.setAll(
                groups,
                cell -> region.contains(centres.latitudes()[cell], centres.longitudes()[cell])
                        ? groupOfCell.applyAsLong(cell)
                        : OUTSIDE);
        return of(chunk, groups);
    }

    public static boolean holdsAll(Box region, Box extent) {
        return region.south() <= extent.south()
                && extent.north() <= region.north()
                && Microdegrees.eastward(region.west(), extent.west()) + extent.width() <= region.width();
    }

    private static PatchGrouping ofBoxes(
            Chunk chunk, CellCentres centres, SpaceGroups.Degrees degrees, DegreeBoxes boxes, boolean isInRegion) {
        Box region = chunk.grouping().region();
        int[] latitudes = centres.latitudes();
        int[] longitudes = centres.longitudes();
        int[] sheet = boxes.boxesOf(centres);
        int[] localGroupOfBox = new int[(int) boxes.count() + 1];
        int beyondRegion = localGroupOfBox.length - 1;
        for (int cell = 0; !isInRegion && cell < sheet.length; cell++) {
            sheet[cell] = region.contains(latitudes[cell], longitudes[cell]) ? sheet[cell] : beyondRegion;
        }
        Arrays.fill(localGroupOfBox, 0, beyondRegion, -1);
        PatchGrouping placement = new PatchGrouping(new int[sheet.length]);
        int[] cells = placement.cells;
        int count = 0;
        for (int cell = 0; cell < sheet.length; cell++) {
            int localGroup = localGroupOfBox[sheet[cell]];
            if (localGroup < 0) {
                long group = degrees.groupOf(latitudes[cell], longitudes[cell]);
                localGroup = localGroupOfBox[sheet[cell]] = chunk.holdsSpace(group) ? placement.groups.add(group) : 0;
            }
            sheet[cell] = localGroup;
            cells[count] = cell;
            count += -localGroup >>> 31;
        }
        placement.cells = count == cells.length ? cells : Arrays.copyOf(cells, count);
        placement.sheets.add(sheet);
        return placement;
    }

    public static PatchGrouping of(Chunk chunk, CellCentres centres) {
        return switch (chunk.grouping().space()) {
            case SpaceGroups.Whole _ -> of(chunk, centres, (_, _) -> 0);
            case GroupLattice lattice -> of(chunk, centres, lattice::groupOf);
            case SpaceGroups.CurvilinearCells _, SwathCells _, Regridding _ ->
                throw new IllegalArgumentException("These groups do not follow from centres alone");
            case SpaceGroups.Trixels(int level) -> of(chunk, centres, new HtmLocator(level)::idOf);
            case SpaceGroups.Regions regions -> ofRegions(regions, centres, of(chunk, centres, (_, _) -> 0).cells);
        };
    }

    private static PatchGrouping of(Chunk chunk, CellCentres centres, Locator locator) {
        Box region = chunk.grouping().region();
        long[] groups = new long[centres.count()];
        for (int cell = 0; cell < groups.length; cell++) {
            int latitude = centres.latitudes()[cell];
            int longitude = centres.longitudes()[cell];
            groups[cell] = region.contains(latitude, longitude) ? locator.groupOf(latitude, longitude) : OUTSIDE;
        }
        return of(chunk, groups);
    }

    /** Takes each cell's one group, or {@link #OUTSIDE} if it lies outside the job's region. */
    private static PatchGrouping of(Chunk chunk, long[] groupOfCell) {
        int[] cells = new int[groupOfCell.length];
        int count = 0;
        for (int cell = 0; cell < cells.length; cell++) {
            cells[count] = cell;
            count += chunk.holdsSpace(groupOfCell[cell]) ? 1 : 0;
        }
        PatchGrouping placement = new PatchGrouping(count == cells.length ? cells : Arrays.copyOf(cells, count));
        int[] sheet = new int[groupOfCell.length];
        long group = OUTSIDE;
        int localGroup = 0;
        for (int cell : placement.cells) {
            if (groupOfCell[cell] != group) {
                group = groupOfCell[cell];
                localGroup = placement.groups.add(group);
            }
            sheet[cell] = localGroup;
        }
        placement.sheets.add(sheet);
        return placement;
    }

    /** A cell in no region still belongs to the chunk, which counts it as scanned. */
    private static PatchGrouping ofRegions(SpaceGroups.Regions regions, CellCentres centres, int[] cells) {
        PatchGrouping placement = new PatchGrouping(cells);
        int[] depths = new int[centres.count()];
        for (int cell : cells) {
            YieldPoint.offer();
            regions.forEachAt(centres.latitudes()[cell], centres.longitudes()[cell], region -> {
                if (depths[cell] == placement.sheets.size()) {
                    chargeSheets(regions, depths[cell] + 1);
                    placement.sheets.add(new int[centres.count()]);
                }
                placement.sheets.get(depths[cell]++)[cell] = placement.groups.add(region);
            });
        }
        return placement;
    }

    /** Called before a patch gets one more sheet. */
    public static void chargeSheets(SpaceGroups.Regions regions, int sheets) {
        MemoryAccount.current()
                .raiseTo(MemoryUse.OVERLAPS, BYTES_PER_SHEET * sheets + BYTES_PER_REGION * regions.end());
    }

    /** The cells that lie in the chunk, ascending. */
    public int[] cells() {
        return cells;
    }

    /** Each sheet holds a local group for every cell of the patch. */
    public LocalGroups localGroups() {
        long[] spaceGroups = new long[groups.size()];
        Arrays.setAll(spaceGroups, groups::key);
        return new LocalGroups(sheets, spaceGroups);
    }
}
