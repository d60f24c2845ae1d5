package org.trixel.compute.match.grid;

import java.util.Arrays;
import java.util.List;
import org.trixel.compute.match.search.CellGroup;
import org.trixel.compute.match.search.KeyIndex;
import org.trixel.compute.match.search.NearestSearch;
import org.trixel.compute.match.search.PartnerRuns;
import org.trixel.compute.match.search.PointBuckets;
import org.trixel.compute.match.search.PointTree;
import org.trixel.compute.match.search.QueryPoints;
import org.trixel.compute.match.search.RadiusSearch;
import org.trixel.compute.match.search.ScanCache;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.job.join.TimeEligibility;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.RectilinearGrid;

/**
 * Finds the {@link Neighbourhood} of driving cells for {@link GridMatcher}, and so defines what each kind of match
 * means on a grid. It builds the spatial index of a {@link PositionStack} when that is first needed, and caches it.
 */
final class NeighbourhoodFinder {
    /** A stack's positions all have the time 0. */
    private static final TimeEligibility.Within SAME_TIME = new TimeEligibility.Within(0, false);

    private static final long NO_SITE = -1;

    private final Join join;
    private final ScanCache<PositionStack, PointTree> trees = new ScanCache<>(32, PointTree::bytes);
    private final ScanCache<CellGroup, PointBuckets> buckets = new ScanCache<>(64, PointBuckets::bytes);
    private final ScanCache<PositionStack, KeyIndex> keyIndexes = new ScanCache<>(16, KeyIndex::bytes);

    NeighbourhoodFinder(Join join) {
        this.join = join;
    }

    /** @param near the stacks that may hold a partner */
    Neighbourhood of(QueryPoints queryPoints, List<PositionStack> near) {
        return switch (join.match()) {
            case Match.Nearest(long millimetres) ->
                Neighbourhood.ofKeys(nearestSites(queryPoints, near, millimetres), this::bySite);
            case Match.Offset offset -> Neighbourhood.ofKeys(offsetSites(queryPoints, offset), this::bySite);
            case Match.InTrixel(int level, var _) ->
                Neighbourhood.ofKeys(queryPoints.trixelIds(level), stack -> byTrixel(stack, level));
            case Match.Radius(long millimetres, var _) ->
                Neighbourhood.ofEach(queryPoints, stack -> runsWithin(queryPoints, stack, millimetres));
            case Match.Window window ->
                Neighbourhood.ofEach(queryPoints, new WindowRuns(grid(), window, queryPoints)::runsIn);
            case Match.Cell _ -> throw new IllegalArgumentException("A cell match has a matcher of its own");
        };
    }

    /** Every step has the same positions, so the nearest site is the same whichever steps are eligible. */
    private long[] nearestSites(QueryPoints queryPoints, List<PositionStack> near, long millimetres) {
        NearestSearch search = new NearestSearch(queryPoints, new long[queryPoints.count()], SAME_TIME, millimetres);
        long[] nearest = new long[queryPoints.count()];
        Arrays.fill(nearest, NO_SITE);
        search.searchIn(
                near.stream().map(PositionStack::positions).toList(),
                positions -> buckets.get(positions, _ -> new PointBuckets(positions, 0)));
        for (int group : search.winningGroups()) {
            long[] sites = near.get(group).sites();
            for (int query = 0; query < nearest.length; query++) {
                if (search.groupOf(query) == group) {
                    nearest[query] = sites[search.cellOf(query)];
                }
            }
        }
        return nearest;
    }

    private long[] offsetSites(QueryPoints queryPoints, Match.Offset offset) {
        RectilinearGrid grid = grid();
        GridExtents extents = GridExtents.of(grid);
        long[] sites = new long[queryPoints.count()];
        for (int query = 0; query < sites.length; query++) {
            long row = (long) extents.rowOf(queryPoints.latitude(query)) + offset.rows();
            long unwrapped = (long) extents.columnOf(queryPoints.longitude(query)) + offset.columns();
            long column = extents.wraps() ? Math.floorMod(unwrapped, grid.columns()) : unwrapped;
            boolean exists = row >= 0 && row < grid.rows() && column >= 0 && column < grid.columns();
            sites[query] = exists ? PositionStack.siteAt((int) row, (int) column) : NO_SITE;
        }
        return sites;
    }

    private PartnerRuns runsWithin(QueryPoints queryPoints, PositionStack stack, long millimetres) {
        PointTree tree = trees.get(stack, _ -> PointTree.of(stack.positions(), 0));
        RadiusSearch search = new RadiusSearch(queryPoints, new long[queryPoints.count()], SAME_TIME, millimetres);
        PartnerRuns runs = new PartnerRuns(tree.order());
        for (int query = 0; query < queryPoints.count(); query++) {
            search.find(tree, query, runs);
        }
        return runs;
    }

    private KeyIndex bySite(PositionStack stack) {
        return keyIndexes.get(stack, _ -> KeyIndex.of(stack.sites()));
    }

    private KeyIndex byTrixel(PositionStack stack, int level) {
        return keyIndexes.get(stack, _ -> KeyIndex.ofTrixels(stack.positions(), level));
    }

    private RectilinearGrid grid() {
        return (RectilinearGrid) join.dataset().schema().geometry();
    }
}
