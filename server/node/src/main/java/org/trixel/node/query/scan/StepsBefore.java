package org.trixel.node.query.scan;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.trixel.catalog.placement.TileMap;
import org.trixel.job.join.Join;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.federation.Feature;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.node.data.GatheredSupplements;
import org.trixel.node.data.HaloExchange;
import org.trixel.node.data.HaloScratch;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.node.query.plan.SiteBoundWork;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.node.rpc.PeerNetwork;

/**
 * Fetches the partner's steps that end where a tile begins, for a join by bounds from means that are stamped at their end.
 * Such a join asks for no halo, so the tile is left to a site that has those steps. If there is none, they cross only
 * within a halo in time that the partner declares, and otherwise the job waits for such a site.
 *
 * @param staysAtSite whether the merger will try other sites itself
 */
record StepsBefore(
        PeerNetwork network,
        TileMap map,
        int format,
        HaloExchange halos,
        JobPlan plan,
        boolean staysAtSite,
        JobTrafficCounter traffic,
        HaloScratch scratch) {
    TileInputLoader.NeighbourSource of(Tile tile, Join join, Dataset dataset) {
        return (target, reach, isNeeded) -> {
            Function<Boolean, GatheredSupplements> gather = crosses -> requireNonNull(halos.gather(
                            dataset,
                            List.of(target),
                            reach,
                            new HaloExchange.Asker(traffic, isNeeded, scratch, crosses))
                    .get(target.tile()));
            boolean exchanges = plan.job().exchangesHalo(join);
            GatheredSupplements first = gather.apply(exchanges);
            if (first.isComplete() || exchanges || staysAtSite) {
                return first;
            }
            List<Tile> together = Stream.concat(
                            Stream.of(tile),
                            target.batches().stream()
                                    .flatMap(batch -> HaloExchange.sourceLeaves(
                                                    dataset, batch, target.tile(), reach, map)
                                            .filter(leaf -> isNeeded.test(batch, leaf))))
                    .distinct()
                    .toList();
            boolean mayMove = !SiteBoundWork.scansRawValues(plan)
                    && sitesWith(together, node -> !network.isSuspect(node)).stream()
                            .anyMatch(site -> !site.equals(network.self().site()));
            // The earlier release answered such jobs, and no site is made whole until the upgrade is finalized.
            boolean mayCross = dataset.halo().millis() > 0
                    || (!Feature.WHOLE_SITES.isIn(format)
                            && sitesWith(together, _ -> true).isEmpty());
            return mayMove || !mayCross ? first : gather.apply(true);
        };
    }

    private Set<String> sitesWith(List<Tile> tiles, Predicate<Member> counts) {
        Set<String> sites = new HashSet<>(map.federation().sites());
        tiles.forEach(tile -> sites.retainAll(
                map.holders(tile).stream().filter(counts).map(Member::site).toList()));
        return sites;
    }
}
