package org.trixel.compute.scan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.trixel.compute.state.LongIndex;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.SpaceGroups;
import org.trixel.mesh.Box;
import org.trixel.mesh.HtmLocator;

/** Which of a patch's cells lie in a chunk, and in which space groups. */
public final class Placement {
    public static final long OUTSIDE = -1;

    private interface Locator {
        long groupOf(int latitude, int longitude);
    }

    private final LongIndex groups = new LongIndex();
    private final List<int[]> sheets = new ArrayList<>();
    private final int[] cells;

    private Placement(int[] cells) {
        this.cells = cells;
        groups.add(OUTSIDE);
    }

    public static Placement of(Chunk chunk, Centres centres) {
        return switch (chunk.grouping().space()) {
            case SpaceGroups.Whole _ -> of(chunk, centres, (_, _) -> 0);
            case SpaceGroups.Degrees degrees -> of(chunk, centres, degrees::groupOf);
            case SpaceGroups.Trixels(int level) -> of(chunk, centres, new HtmLocator(level)::idOf);
            case SpaceGroups.Regions regions -> ofRegions(regions, centres, of(chunk, centres, (_, _) -> 0).cells);
        };
    }

    private static Placement of(Chunk chunk, Centres centres, Locator locator) {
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
    private static Placement of(Chunk chunk, long[] groupOfCell) {
        int[] cells = new int[groupOfCell.length];
        int count = 0;
        for (int cell = 0; cell < cells.length; cell++) {
            cells[count] = cell;
            count += chunk.holdsSpace(groupOfCell[cell]) ? 1 : 0;
        }
        Placement placement = new Placement(count == cells.length ? cells : Arrays.copyOf(cells, count));
        int[] sheet = new int[groupOfCell.length];
        long group = OUTSIDE;
        int member = 0;
        for (int cell : placement.cells) {
            if (groupOfCell[cell] != group) {
                group = groupOfCell[cell];
                member = placement.groups.add(group);
            }
            sheet[cell] = member;
        }
        placement.sheets.add(sheet);
        return placement;
    }

    /** A cell in no region still belongs to the chunk, which counts it as scanned. */
    private static Placement ofRegions(SpaceGroups.Regions regions, Centres centres, int[] cells) {
        Placement placement = new Placement(cells);
        int[] depths = new int[centres.count()];
        for (int cell : cells) {
            regions.forEachAt(centres.latitudes()[cell], centres.longitudes()[cell], region -> {
                if (depths[cell] == placement.sheets.size()) {
                    placement.sheets.add(new int[centres.count()]);
                }
                placement.sheets.get(depths[cell]++)[cell] = placement.groups.add(region);
            });
        }
        return placement;
    }

    /** Those in the chunk, ascending. */
    public int[] cells() {
        return cells;
    }

    /** Each sheet holds a member for every cell of the patch. */
    public Members members() {
        long[] groupOfMember = new long[groups.size()];
        Arrays.setAll(groupOfMember, groups::key);
        return new Members(sheets, groupOfMember);
    }
}
