package org.trixel.node.maintenance.rebalance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.placement.TileMap;
import org.trixel.model.federation.Member;
import org.trixel.node.rpc.DyingNodes;

class MapSwitchoverTest {
    @Test
    void aSlotDoesNotMoveToANodeThatHasDiedSinceItsProof(@TempDir Path folder) {
        try (DyingNodes nodes = new DyingNodes(folder)) {
            TileMap map = nodes.catalog.view().tileMap();
            List<Member> next = new ArrayList<>(map.holdersOfSlot(0));
            Member taker = map.federation().membersAt(next.getFirst().site()).stream()
                    .filter(node -> !next.contains(node))
                    .findFirst()
                    .orElseThrow();
            next.set(0, taker);
            nodes.catalog.tileMapWriter().begin(map, Map.of(0, next), List.of(), Duration.ZERO);
            MapSwitchover switchover =
                    new MapSwitchover(nodes.catalog, new CompletenessCollector(nodes, nodes.catalog), _ -> {});

            nodes.dying.add(taker);
            switchover.plan();
            assertThat(nodes.catalog.view().tileMap().holdersOfSlot(0)).doesNotContain(taker);

            nodes.reviveAll();
            switchover.plan();
            assertThat(nodes.catalog.view().tileMap().holdersOfSlot(0)).contains(taker);
        }
    }
}
