package org.trixel.compute.match.grid;

import java.util.Arrays;
import java.util.List;
import org.trixel.compute.match.search.CellGroup;
import org.trixel.compute.match.search.KeyIndex;
import org.trixel.compute.match.search.Memo;
import org.trixel.compute.match.search.NearestSearch;
import org.trixel.compute.match.search.PointBuckets;
import org.trixel.compute.match.search.PointTree;
import org.trixel.compute.match.search.Queries;
import org.trixel.compute.match.search.RadiusSearch;
import org.trixel.compute.match.search.Runs;
import org.trixel.job.join.Eligibility;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.RectilinearGrid;

/** What each kind of match means on a grid, with the indexes that it needs, built stack by stack when first used. */
final class Neighbourhoods {
    /** A stack's positions all have the time 0. */
    private static final Eligibility.Within SAME_TIME = new Eligibility.Within(0, false);

    private static final long NO_SITE = -1;

    private final Join join;
    private final Memo<Stack, PointTree> trees = new Memo<>(32, PointTree::bytes);
    private final Memo<CellGroup, PointBuckets> buckets = new Memo<>(64, PointBuckets::bytes);
    private final Memo<Stack, KeyIndex> keyIndexes = new Memo<>(16, KeyIndex::bytes);

    Neighbourhoods(Join join) {
        this.join = join;
    }

    /** @param near the stacks that may hold a partner */
    Neighbourhood of(Queries queries, List<Stack> near) {
        return switch (join.match()) {
            case Match.Nearest(long millimetres) ->
                Neighbourhood.ofKeys(nearestSites(queries, near, millimetres), this::bySite);
            case Match.Offset offset -> Neighbourhood.ofKeys(offsetSites(queries, offset), this::bySite);
            case Match.InTrixel(int level, var _) ->
                Neighbourhood.ofKeys(queries.trixelIds(level), stack -> byTrixel(stack, level));
            case Match.Radius(long millimetres, var _) ->
                Neighbourhood.ofEach(queries, stack -> runsWithin(queries, stack, millimetres));
            case Match.Window window -> Neighbourhood.ofEach(queries, new Windows(grid(), window, queries)::runsIn);
            case Match.Cell _ -> throw new IllegalArgumentException("A cell match has a matcher of its own");
        };
    }

    /** Every step has the same positions, so the nearest site is the same whichever steps are eligible. */
    private long[] nearestSites(Queries queries, List<Stack> near, long millimetres) {
        NearestSearch search = new NearestSearch(queries, new long[queries.count()], SAME_TIME, millimetres);
        long[] nearest = new long[queries.count()];
        Arrays.fill(nearest, NO_SITE);
        search.searchIn(
                near.stream().map(Stack::positions).toList(),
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

    private long[] offsetSites(Queries queries, Match.Offset offset) {
        RectilinearGrid grid = grid();
        GridExtents extents = GridExtents.of(grid);
        long[] sites = new long[queries.count()];
        for (int query = 0; query < sites.length; query++) {
            long row = (long) extents.rowOf(queries.latitude(query)) + offset.rows();
            long unwrapped = (long) extents.columnOf(queries.longitude(query)) + offset.columns();
            long column = extents.wraps() ? Math.floorMod(unwrapped, grid.columns()) : unwrapped;
            boolean exists = row >= 0 && row < grid.rows() && column >= 0 && column < grid.columns();
            sites[query] = exists ? Stack.siteAt((int) row, (int) column) : NO_SITE;
        }
        return sites;
    }

    private Runs runsWithin(Queries queries, Stack stack, long millimetres) {
        PointTree tree = trees.get(stack, _ -> PointTree.of(stack.positions(), 0));
        RadiusSearch search = new RadiusSearch(queries, new long[queries.count()], SAME_TIME, millimetres);
        Runs runs = new Runs(tree.order());
        for (int query = 0; query < queries.count(); query++) {
            search.find(tree, query, runs);
        }
        return runs;
    }

    private KeyIndex bySite(Stack stack) {
        return keyIndexes.get(stack, _ -> KeyIndex.of(stack.sites()));
    }

    private KeyIndex byTrixel(Stack stack, int level) {
        return keyIndexes.get(stack, _ -> KeyIndex.ofTrixels(stack.positions(), level));
    }

    private RectilinearGrid grid() {
        return (RectilinearGrid) join.dataset().schema().geometry();
    }
}
