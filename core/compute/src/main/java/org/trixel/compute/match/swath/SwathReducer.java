package org.trixel.compute.match.swath;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.trixel.compute.match.JoinMatcher;
import org.trixel.compute.match.reduce.PartnerTotals;
import org.trixel.compute.match.reduce.RunReducer;
import org.trixel.compute.match.search.CellGroup;
import org.trixel.compute.match.search.IndexSorting;
import org.trixel.compute.match.search.KeyIndex;
import org.trixel.compute.match.search.PartnerRuns;
import org.trixel.compute.match.search.PointTree;
import org.trixel.compute.match.search.QueryPoints;
import org.trixel.compute.match.search.RadiusSearch;
import org.trixel.compute.match.search.ScanCache;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.job.join.Reduce;
import org.trixel.job.join.TimeEligibility;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.Patch;

/**
 * The general {@link JoinMatcher} for {@code radius} or {@code trixel} with a swath as the partner. Each of the
 * {@link SwathShards} is indexed in an order in which a driving cell's partners form few runs, and a {@link RunReducer}
 * reduces each run, so the work does not grow with the number of partners.
 *
 * @param <I> the index of a shard
 */
public final class SwathReducer<I> implements JoinMatcher {
    private static final int QUERIES_PER_PAUSE = 64;

    private final Reduce reduce;
    private final int[] layers;
    private final SwathShards shards;
    private final Rule<I> rule;
    private final ScanCache<CellGroup, Indexed<I>> indexed = new ScanCache<>(96, Indexed::bytes);

    private record Rule<I>(Function<CellGroup, I> index, Function<I, int[]> order, Function<Asked, Finder<I>> finder) {}

    private record Asked(QueryPoints queryPoints, long[] times) {}

    private interface Finder<I> {
        void find(I index, int query, PartnerRuns runs);
    }

    private record Indexed<I>(I index, int[] order, RunReducer values, long bytes) {}

    private SwathReducer(Join join, Reduce reduce, SwathShards shards, Rule<I> rule) {
        this.reduce = reduce;
        this.layers = join.layers();
        this.shards = shards;
        this.rule = rule;
    }

    public static JoinMatcher ofRadius(Join join, Match.Radius match, List<Patch> partners) {
        TimeEligibility.Within within = (TimeEligibility.Within) join.eligibility();
        SwathShards shards = new SwathShards(partners, within, match.millimetres());
        Rule<PointTree> rule = new Rule<>(
                shard -> PointTree.of(shard, shards.windowMillis()),
                PointTree::order,
                asked -> new RadiusSearch(asked.queryPoints, asked.times, within, match.millimetres())::find);
        return new SwathReducer<>(join, match.reduce(), shards, rule);
    }

    /** @param reachMillimetres at least the size of a trixel */
    public static JoinMatcher ofTrixel(Join join, Match.InTrixel match, long reachMillimetres, List<Patch> partners) {
        TimeEligibility.Within within = (TimeEligibility.Within) join.eligibility();
        Rule<KeyIndex> rule = new Rule<>(shard -> KeyIndex.ofTrixels(shard, match.level()), KeyIndex::order, asked -> {
            long[] ids = asked.queryPoints.trixelIds(match.level());
            return (index, query, runs) -> index.find(
                    ids[query], within.earliest(asked.times[query]), within.latest(asked.times[query]), query, runs);
        });
        return new SwathReducer<>(join, match.reduce(), new SwathShards(partners, within, reachMillimetres), rule);
    }

    @Override
    public Partners partnersOf(Patch driver) {
        return (step, cells, count, values) -> {
            PartnerTotals totals = new PartnerTotals(reduce, layers.length, count);
            long[] times = QueryPoints.times(driver, step, cells, count);
            List<CellGroup> near = shards.near(driver, times);
            if (!near.isEmpty()) {
                Finder<I> finder = rule.finder.apply(new Asked(new QueryPoints(driver, cells, count), times));
                near.forEach(shard -> addPartners(indexed.get(shard, this::index), finder, count, totals));
            }
            return totals.finish(values);
        };
    }

    private void addPartners(Indexed<I> shard, Finder<I> finder, int count, PartnerTotals totals) {
        PartnerRuns runs = new PartnerRuns(shard.order);
        for (int query = 0; query < count; query++) {
            if (query % QUERIES_PER_PAUSE == 0) {
                YieldPoint.offer();
            }
            finder.find(shard.index, query, runs);
            shard.values.addTo(totals, runs);
            runs.clear();
        }
    }

    private Indexed<I> index(CellGroup shard) {
        shard.chargeIndex(layers.length);
        I index = rule.index.apply(shard);
        int[] order = rule.order.apply(index);
        double[][] values = Arrays.stream(layers)
                .mapToObj(layer -> IndexSorting.arranged(shard.values(layer), order))
                .toArray(double[][]::new);
        // A tree takes about 50 bytes a cell, and a layer with its blocks' totals 12.
        return new Indexed<>(
                index, order, RunReducer.of(values, order.length), (50 + 12L * layers.length) * order.length);
    }
}
