package org.trixel.node.maintenance.rebalance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.placement.TileSplit;
import org.trixel.mesh.Trixel;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.node.rpc.DyingNodes;

class MapSwitchoverTest {
    private final List<Member> stalled = new ArrayList<>();
    private Duration now = Duration.ZERO;
    private DyingNodes nodes;
    private Member taker;
    private MapSwitchover switchover;

    @BeforeEach
    void beginAMove(@TempDir Path folder) {
        nodes = new DyingNodes(folder);
        List<Member> next = new ArrayList<>(map().holdersOfSlot(0));
        taker = map().federation().membersAt(next.getFirst().site()).stream()
                .filter(node -> !next.contains(node))
                .findFirst()
                .orElseThrow();
        next.set(0, taker);
        nodes.catalog.tileMapWriter().begin(map(), Map.of(0, next), List.of(), Duration.ZERO);
        switchover = new MapSwitchover(
                nodes.catalog, new CompletenessCollector(nodes, nodes.catalog), stalled::addAll, () -> now);
    }

    @AfterEach
    void stop() {
        nodes.close();
    }

    @Test
    void aSlotDoesNotMoveToANodeThatHasDiedSinceItsProof() {
        nodes.dying.add(taker);
        switchover.plan();
        assertThat(map().holdersOfSlot(0)).doesNotContain(taker);

        nodes.reviveAll();
        switchover.plan();
        assertThat(map().holdersOfSlot(0)).contains(taker);
    }

    @Test
    void aTileIsNotSplitOnTheProofsOfNodesThatHaveDiedSince() {
        nodes.catalog.tileMapWriter().cancel(List.of(0), List.of(), Duration.ZERO);
        Tile tile = new Tile(new Trixel(128), Tiling.DEFAULT.bucketOf(0));
        TileSplit split = new TileSplit(tile, 1, 1, List.of(1, 1, 1, 1), true);
        nodes.catalog.tileMapWriter().begin(map(), Map.of(), List.of(split), Duration.ZERO);

        nodes.dying.addAll(map().holdersOfSlot(1).subList(0, 3));
        switchover.plan();
        assertThat(map().isSplit(tile)).isFalse();

        nodes.reviveAll();
        switchover.plan();
        assertThat(map().isSplit(tile)).isTrue();
    }

    @Test
    void aMoveWaits45SecondsForANodeThatIsFull() {
        nodes.full.add(taker);

        assertCancelledAfter(Duration.ofSeconds(45));
    }

    @Test
    void aMoveWaitsTwoMinutesForANodeThatIsDown() {
        nodes.dying.add(taker);
        switchover.plan();

        assertCancelledAfter(Duration.ofMinutes(2));
    }

    private void assertCancelledAfter(Duration wait) {
        switchover.plan();
        now = wait.minusSeconds(1);
        switchover.plan();
        assertThat(map().moves()).containsOnlyKeys(0);

        now = wait;
        switchover.plan();
        assertThat(map().moves()).isEmpty();
        assertThat(map().holdersOfSlot(0)).doesNotContain(taker);
        assertThat(stalled).containsExactly(taker);
    }

    private TileMap map() {
        return nodes.catalog.view().tileMap();
    }
}
