package org.trixel.node.maintenance.rebalance;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.placement.CopyRule;
import org.trixel.catalog.placement.InitialVoters;
import org.trixel.catalog.placement.SeatPlan;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.rebalance.RebalancePlanner;
import org.trixel.model.federation.Member;
import org.trixel.node.maintenance.controller.MaintenanceController;
import org.trixel.node.maintenance.controller.MaintenancePlanner;
import org.trixel.protocol.rpc.IdleTimeout;

/**
 * Rebalancing: when nodes join, drain or change weight, begins the moves of slots that bring each node towards its
 * share. {@link RebalancePlanner} chooses the moves, a few for each node at a time; repair copies the data; and
 * {@link MapSwitchover} finishes them.
 *
 * <p>It also cancels moves to nodes that are draining, or that were planned for a weaker copy rule. It puts a stronger
 * rule in force once the voters and the holders of a grown federation meet it.
 */
public final class Rebalancer implements MaintenancePlanner {
    private static final Logger LOG = LoggerFactory.getLogger(Rebalancer.class);

    /** The bytes on their way to one node. A round lasts a second or more, so this bounds the disturbance to jobs. */
    private static final long MAX_ARRIVING_BYTES = 32 << 20;

    /** So that, however large slots are, several nodes share the sending. */
    private static final int MIN_ARRIVING_SLOTS = 4;

    private static final int MAX_ARRIVING_SLOTS = 256;

    /** The pause after a round in which every due move needed a node that is down. Nodes may be down for days. */
    private static final Duration PAUSE_IF_BLOCKED = Duration.ofSeconds(5);

    private final Catalog catalog;
    private final CompletenessCollector collector;

    /** The last map that needed no move, whichever nodes were up. */
    private @Nullable TileMap balancedMap;

    private int balancedFormat;

    private IdleTimeout pause = new IdleTimeout(Duration.ZERO);

    /** The nodes that get no slots while there are other moves to make. */
    private final Set<Member> stalled = new HashSet<>();

    public Rebalancer(Catalog catalog, CompletenessCollector collector) {
        this.catalog = catalog;
        this.collector = collector;
    }

    @Override
    public void plan() {
        TileMap map = catalog.view().tileMap();
        SeatPlan seats = catalog.view().seatPlan();
        SeatPlan next = catalog.view().nextSeats();
        List<Integer> outdated = outdatedMoves(map, next.copyRule());
        if (!outdated.isEmpty()) {
            catalog.tileMapWriter().cancel(outdated, List.of(), MaintenanceController.CATALOG_TIMEOUT);
        } else if (!next.equals(seats) && next.isMetBy(catalog.view().voters(), map)) {
            LOG.info(
                    "The seats are now {}, and data survives {}",
                    next.seatsBySite(),
                    next.copyRule().description());
            catalog.members().adoptSeatPlan(MaintenanceController.CATALOG_TIMEOUT);
        } else if (!(map.equals(balancedMap) && catalog.view().format() == balancedFormat) && pause.isOver()) {
            beginRound(map, next);
        }
    }

    /**
     * For nodes to which moves were cancelled. That frees the room which those moves took, so a full node would get the
     * same moves again, and hold up a drain for good. To be called on the thread that plans.
     */
    public void putLast(Set<Member> nodes) {
        stalled.addAll(nodes);
    }

    private void beginRound(TileMap map, SeatPlan seats) {
        int maxArriving = maxArriving();
        int format = catalog.view().format();
        Map<Integer, List<Member>> moves = RebalancePlanner.nextRound(
                map, new RebalancePlanner.Constraints(seats, format, _ -> true, maxArriving));
        if (moves.isEmpty()) {
            balancedMap = map;
            balancedFormat = format;
            if (map.moves().isEmpty()) {
                stalled.clear();
            }
            return;
        }
        // Among over three sites, or with racks, a draining node keeps its slots for a while if it is up.
        List<Member> needed = map.federation().sites().size() > InitialVoters.SITES
                        || !map.federation().racksByName().isEmpty()
                ? map.federation().members()
                : map.federation().active();
        Set<Member> available = availableOf(needed, map);
        if (!available.containsAll(needed)) {
            moves = RebalancePlanner.nextRound(
                    map, new RebalancePlanner.Constraints(seats, format, available::contains, maxArriving));
        }
        if (moves.isEmpty()) {
            pause = new IdleTimeout(PAUSE_IF_BLOCKED);
            if (map.moves().isEmpty()) {
                stalled.clear();
            }
        } else {
            catalog.tileMapWriter().begin(map, moves, List.of(), MaintenanceController.CATALOG_TIMEOUT);
            LOG.info("Began to move {} slots", moves.size());
        }
    }

    /** A draining node gets no slots, so it needs no room. */
    private Set<Member> availableOf(List<Member> nodes, TileMap map) {
        CompletenessCollector.Findings findings = collector.collect(nodes);
        return Set.copyOf(Sets.filter(
                Sets.union(findings.available(), findings.full()),
                node -> !map.federation().isActive(node)
                        || (findings.available().contains(node) && !stalled.contains(node))));
    }

    private int maxArriving() {
        long bytes = catalog.view().datasets().stream()
                .mapToLong(dataset -> catalog.view().summary(dataset.name()).bytes())
                .sum();
        if (bytes == 0 && catalog.view().federation().sites().size() > InitialVoters.SITES) {
            // Such a federation begins with moves, and some jobs need those to have ended.
            return TileMap.SLOTS;
        }
        return Math.clamp(MAX_ARRIVING_BYTES / (bytes / TileMap.SLOTS + 1), MIN_ARRIVING_SLOTS, MAX_ARRIVING_SLOTS);
    }

    private static List<Integer> outdatedMoves(TileMap map, CopyRule rule) {
        return map.moves().entrySet().stream()
                .filter(move ->
                        !RebalancePlanner.allows(map, move.getKey(), move.getValue()) || !rule.isMet(move.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }
}
