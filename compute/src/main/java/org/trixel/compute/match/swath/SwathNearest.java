package org.trixel.compute.match.swath;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.trixel.compute.match.Matcher;
import org.trixel.compute.match.search.CellGroup;
import org.trixel.compute.match.search.Memo;
import org.trixel.compute.match.search.NearestSearch;
import org.trixel.compute.match.search.PointBuckets;
import org.trixel.compute.match.search.Queries;
import org.trixel.job.join.Eligibility;
import org.trixel.job.join.Join;
import org.trixel.storage.piece.Patch;

/** {@code nearest} in a swath. */
public final class SwathNearest implements Matcher {
    private final Eligibility.Within within;
    private final long millimetres;
    private final int[] layers;
    private final Shards shards;
    private final Memo<CellGroup, PointBuckets> indexes = new Memo<>(128, PointBuckets::bytes);
    private final Memo<CellGroup, double[][]> decoded;

    public SwathNearest(Join join, long millimetres, List<Patch> partners) {
        this.within = (Eligibility.Within) join.eligibility();
        this.millimetres = millimetres;
        this.layers = join.layers();
        shards = new Shards(partners, within, millimetres);
        decoded = new Memo<>(
                32,
                values -> Arrays.stream(values)
                        .mapToLong(layer -> 8L * layer.length)
                        .sum());
    }

    @Override
    public Partners partnersOf(Patch driver) {
        return (step, cells, count, values) -> {
            for (int layer = 0; layer < layers.length; layer++) {
                Arrays.fill(values[layer], 0, count, Double.NaN);
            }
            long[] times = Queries.times(driver, step, cells, count);
            List<CellGroup> near = shards.near(driver, times);
            return near.isEmpty() ? count : gather(new Queries(driver, cells, count), times, near, values);
        };
    }

    private int gather(Queries queries, long[] times, List<CellGroup> near, double[][] values) {
        NearestSearch search = new NearestSearch(queries, times, within, millimetres);
        List<CellGroup> winners = new ArrayList<>();
        for (CellGroup shard : near) {
            if (search.searchIn(indexes.get(shard, _ -> new PointBuckets(shard, shards.windowMillis())))) {
                winners.add(shard);
            }
        }
        int unmatched = times.length;
        for (CellGroup shard : winners) {
            unmatched -= copyValues(shard, search, times.length, values);
        }
        return unmatched;
    }

    /** Returns how many queries have their partner in the shard. */
    private int copyValues(CellGroup shard, NearestSearch search, int count, double[][] values) {
        double[][] source = decoded.get(
                shard, _ -> Arrays.stream(layers).mapToObj(shard::values).toArray(double[][]::new));
        int matched = 0;
        for (int query = 0; query < count; query++) {
            if (search.groupOf(query) == shard) {
                matched++;
                for (int layer = 0; layer < layers.length; layer++) {
                    values[layer][query] = source[layer][search.cellOf(query)];
                }
            }
        }
        return matched;
    }
}
