package org.trixel.compute.match.swath;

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
        shards = Shards.byPass(partners, within, millimetres);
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
        search.searchIn(near, shard -> indexes.get(shard, _ -> new PointBuckets(shard, shards.windowMillis())));
        int unmatched = times.length;
        for (int group : search.winningGroups()) {
            double[][] source = decoded.get(near.get(group), this::decode);
            for (int query = 0; query < times.length; query++) {
                if (search.groupOf(query) == group) {
                    unmatched--;
                    for (int layer = 0; layer < layers.length; layer++) {
                        values[layer][query] = source[layer][search.cellOf(query)];
                    }
                }
            }
        }
        return unmatched;
    }

    private double[][] decode(CellGroup shard) {
        return Arrays.stream(layers).mapToObj(shard::values).toArray(double[][]::new);
    }
}
