package org.trixel.compute.match.swath;

import static com.google.common.base.Preconditions.checkState;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.trixel.compute.match.JoinMatcher;
import org.trixel.compute.match.search.CellGroup;
import org.trixel.compute.match.search.IndexSorting;
import org.trixel.compute.match.search.NearestSearch;
import org.trixel.compute.match.search.PointBuckets;
import org.trixel.compute.match.search.QueryPoints;
import org.trixel.compute.match.search.ScanCache;
import org.trixel.compute.match.search.VicinitySearch;
import org.trixel.compute.task.RecentValues;
import org.trixel.job.join.Join;
import org.trixel.job.join.TimeEligibility;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.Patch;
import org.trixel.piece.PointPatch;

/**
 * The {@link JoinMatcher} for {@code nearest} with a swath as the partner. It first tries a {@link VicinitySearch}
 * among the cells just around the driving patch. Cells that remain undecided go to a {@link NearestSearch} in the
 * {@link SwathShards}.
 */
public final class SwathNearest implements JoinMatcher {
    private final TimeEligibility.Within within;
    private final long millimetres;
    private final int[] layers;
    private final SwathShards shards;
    private final ScanCache<CellGroup, PointBuckets> indexes = new ScanCache<>(128, PointBuckets::bytes);
    private final ScanCache<CellGroup, double[][]> decoded = new ScanCache<>(32, SwathNearest::bytesOf);
    private final RecentValues<Patch, double[][]> decodedPatches =
            RecentValues.ofBytes(4 << 20, values -> 200 + bytesOf(values));
    private final VicinitySearch vicinity;

    public SwathNearest(Join join, long millimetres, List<Patch> partners) {
        this.within = (TimeEligibility.Within) join.eligibility();
        this.millimetres = millimetres;
        this.layers = join.layers();
        shards = SwathShards.byPass(partners, within, millimetres);
        vicinity = new VicinitySearch(within, millimetres);
    }

    @Override
    public Partners partnersOf(Patch driver) {
        return (step, cells, count, values) -> count == 0 ? 0 : gather(driver, step, cells, count, values);
    }

    private int gather(Patch driver, int step, int[] cells, int count, double[][] values) {
        for (int layer = 0; layer < layers.length; layer++) {
            Arrays.fill(values[layer], 0, count, Double.NaN);
        }
        long[] times = QueryPoints.times(driver, step, cells, count);
        TimeRange eligible = shards.eligible(times);
        List<PointPatch> near = shards.patchesNear(driver, eligible).orElse(null);
        if (near == null) {
            return searchShards(driver, step, cells, IndexSorting.identity(count), values);
        }
        if (near.isEmpty()) {
            return count;
        }
        int[] found = vicinity.search(new QueryPoints(driver, cells, count), times, driver.extent(), near, eligible);
        int[] open = new int[count];
        int openCount = 0;
        int unmatched = 0;
        for (int query = 0; query < count; query++) {
            if (found[query] == VicinitySearch.OPEN) {
                open[openCount++] = query;
            } else if (found[query] == VicinitySearch.NONE) {
                unmatched++;
            }
        }
        for (int layer = 0; layer < layers.length; layer++) {
            copyValues(near, layer, found, values[layer]);
        }
        return unmatched + searchShards(driver, step, cells, Arrays.copyOf(open, openCount), values);
    }

    /** {@link VicinitySearch#search} for all the cells of a swath's patch. */
    int[] searchVicinity(PointPatch driver, List<PointPatch> near, TimeRange eligible) {
        QueryPoints queryPoints =
                new QueryPoints(driver, IndexSorting.identity(driver.cellCount()), driver.cellCount());
        return vicinity.search(queryPoints, driver.positions().times(), driver.extent(), near, eligible);
    }

    /** Replaces what such a search has left open. The near patches must be all that may hold a partner. */
    void settle(PointPatch driver, List<PointPatch> near, int[] found) {
        int[] open = IntStream.range(0, driver.cellCount())
                .filter(cell -> found[cell] == VicinitySearch.OPEN)
                .toArray();
        long[] times = QueryPoints.times(driver, 0, open, open.length);
        List<CellGroup> groups = shards.near(driver, times);
        NearestSearch search = searchIn(groups, driver, open, times);
        for (int query = 0; query < open.length; query++) {
            found[open[query]] = search.groupOf(query) < 0
                    ? VicinitySearch.NONE
                    : originOf(groups.get(search.groupOf(query)), search.cellOf(query), near);
        }
    }

    private static int originOf(CellGroup group, int number, List<PointPatch> near) {
        int index = group.patchOf(number);
        int patch = near.indexOf((PointPatch) group.patches().get(index));
        checkState(patch >= 0, "A partner lies in a patch that was taken to be out of reach");
        return patch * Patch.MAX_CELLS + number - group.startOf(index);
    }

    private void copyValues(List<PointPatch> near, int layer, int[] found, double[] values) {
        double[][] sources = new double[near.size()][];
        for (int query = 0; query < found.length; query++) {
            if (found[query] >= 0) {
                int patch = found[query] / Patch.MAX_CELLS;
                if (sources[patch] == null) {
                    sources[patch] = decodedPatches.get(near.get(patch), this::decode)[layer];
                }
                values[query] = sources[patch][found[query] % Patch.MAX_CELLS];
            }
        }
    }

    /** For the cells at some places in their list. Returns how many have no partner. */
    private int searchShards(Patch driver, int step, int[] cells, int[] places, double[][] values) {
        if (places.length == 0) {
            return 0;
        }
        int[] asked = Arrays.stream(places).map(place -> cells[place]).toArray();
        long[] times = QueryPoints.times(driver, step, asked, asked.length);
        List<CellGroup> near = shards.near(driver, times);
        if (near.isEmpty()) {
            return places.length;
        }
        NearestSearch search = searchIn(near, driver, asked, times);
        int unmatched = times.length;
        for (int group : search.winningGroups()) {
            double[][] source = decoded.get(near.get(group), this::decode);
            for (int query = 0; query < times.length; query++) {
                if (search.groupOf(query) == group) {
                    unmatched--;
                    for (int layer = 0; layer < layers.length; layer++) {
                        values[layer][places[query]] = source[layer][search.cellOf(query)];
                    }
                }
            }
        }
        return unmatched;
    }

    private NearestSearch searchIn(List<CellGroup> near, Patch driver, int[] asked, long[] times) {
        NearestSearch search =
                new NearestSearch(new QueryPoints(driver, asked, asked.length), times, within, millimetres);
        search.searchIn(
                near,
                shard -> indexes.get(shard, _ -> {
                    shard.chargeIndex(0);
                    return new PointBuckets(shard, shards.windowMillis());
                }));
        return search;
    }

    private double[][] decode(CellGroup shard) {
        shard.chargeIndex(layers.length);
        return Arrays.stream(layers).mapToObj(shard::values).toArray(double[][]::new);
    }

    private double[][] decode(Patch patch) {
        return decode(CellGroup.ofSwath(List.of(patch)));
    }

    static long bytesOf(double[][] values) {
        return Arrays.stream(values).mapToLong(layer -> 8L * layer.length).sum();
    }
}
