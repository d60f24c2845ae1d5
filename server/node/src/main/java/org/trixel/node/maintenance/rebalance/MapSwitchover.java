package org.trixel.node.maintenance.rebalance;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.placement.TileSplit;
import org.trixel.catalog.state.commands.CompletenessProofs;
import org.trixel.model.federation.Member;
import org.trixel.node.maintenance.controller.MaintenanceController;
import org.trixel.node.maintenance.controller.MaintenancePlanner;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.CompletenessProof;
import org.trixel.protocol.v1.Receipt;

/**
 * The cut-over of online changes to the tile map. A move or a split is first only <em>pending</em>: jobs use the old
 * holders, while the new ones fill themselves by repair. This planner collects the new holders' completeness proofs,
 * and once they satisfy the copy rule, proposes the catalog entry that puts the change into use.
 *
 * <p>It cancels a change that cannot meet the copy rule because nodes have been down or full for too long.
 */
public final class MapSwitchover implements MaintenancePlanner {
    private static final Logger LOG = LoggerFactory.getLogger(MapSwitchover.class);

    /** Longer than a restart takes. A cancelled change loses only the copying done for it. */
    private static final Duration MAX_ABSENCE = Duration.ofMinutes(2);

    /** A full node is not restarting. Shorter than the default timeout, which a drain that can go round it must not meet. */
    private static final Duration MAX_FULLNESS = Duration.ofSeconds(45);

    private final Catalog catalog;
    private final CompletenessCollector collector;
    private final Consumer<Set<Member>> onStalled;
    private final Supplier<Duration> clock;

    /** The nodes that are down or full, and since when. */
    private final Map<Member, Duration> absences = new HashMap<>();

    /** @param onStalled is told of the nodes for whose sake changes were cancelled */
    public MapSwitchover(Catalog catalog, CompletenessCollector collector, Consumer<Set<Member>> onStalled) {
        this(catalog, collector, onStalled, new Stopwatch()::elapsed);
    }

    MapSwitchover(
            Catalog catalog,
            CompletenessCollector collector,
            Consumer<Set<Member>> onStalled,
            Supplier<Duration> clock) {
        this.clock = clock;
        this.onStalled = onStalled;
        this.catalog = catalog;
        this.collector = collector;
    }

    @Override
    public void plan() {
        TileMap map = catalog.view().tileMap();
        Set<Member> concerned = new LinkedHashSet<>();
        map.moves().values().forEach(concerned::addAll);
        map.pendingSplits().forEach(split -> holdersOf(map, split).forEach(concerned::add));
        absences.keySet().retainAll(concerned);
        if (concerned.isEmpty()) {
            return;
        }
        CompletenessCollector.Findings findings = collector.collect(concerned);
        concerned.forEach(node -> absences.compute(
                node,
                (_, since) ->
                        findings.available().contains(node) ? null : Objects.requireNonNullElseGet(since, clock)));
        switchFilled(map, findings);
        // Even after a switch: moves that are stuck take up room, and the few that pass beside them may go on for
        // hours.
        cancelInfeasible(map, concerned, findings.full());
    }

    private void switchFilled(TileMap map, CompletenessCollector.Findings findings) {
        List<Integer> slots = map.moves().keySet().stream()
                .filter(slot -> findings.proofs().allowMove(map, slot)
                        && findings.isSettled(slot, requireNonNull(map.moves().get(slot))))
                .toList();
        List<TileSplit> splits = map.pendingSplits().stream()
                .filter(split -> findings.proofs().allowSplit(map, split)
                        && split.slots().stream().allMatch(slot -> findings.isSettled(slot, map.holdersOfSlot(slot))))
                .toList();
        if (slots.isEmpty() && splits.isEmpty()) {
            return;
        }
        LOG.info("Switching {} moves and {} splits", slots.size(), splits.size());
        catalog.tileMapWriter()
                .switchOver(
                        slots, splits, collector.ofLivingNodes(findings.set()), MaintenanceController.CATALOG_TIMEOUT);
    }

    /** Cancels the changes that would fall short even if every node that is not long gone had all its pieces. */
    private void cancelInfeasible(TileMap map, Set<Member> concerned, Set<Member> full) {
        List<CompletenessProof> hoped = concerned.stream()
                .filter(node -> !isAbsentFor(node, full.contains(node) ? MAX_FULLNESS : MAX_ABSENCE))
                .map(node -> CompletenessProof.newBuilder()
                        .setSignature(Receipt.newBuilder().setNode(node.name()))
                        .build())
                .toList();
        CompletenessProofs atBest = new CompletenessProofs(hoped, catalog.view().copyRule());
        List<Integer> slots = map.moves().keySet().stream()
                .filter(slot -> !atBest.allowMove(map, slot))
                .toList();
        List<TileSplit> splits = map.pendingSplits().stream()
                .filter(split -> !atBest.allowSplit(map, split))
                .toList();
        if (!slots.isEmpty() || !splits.isEmpty()) {
            LOG.warn(
                    "Cancelling {} moves and {} splits, as some of {} are down or full",
                    slots.size(),
                    splits.size(),
                    absences.keySet());
            onStalled.accept(absences.keySet());
            catalog.tileMapWriter().cancel(slots, splits, MaintenanceController.CATALOG_TIMEOUT);
        }
    }

    private boolean isAbsentFor(Member node, Duration time) {
        Duration since = absences.get(node);
        return since != null && clock.get().minus(since).compareTo(time) >= 0;
    }

    private static Stream<Member> holdersOf(TileMap map, TileSplit split) {
        return split.slots().stream().flatMap(slot -> map.holdersOfSlot(slot).stream());
    }
}
