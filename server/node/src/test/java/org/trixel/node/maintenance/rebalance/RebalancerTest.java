package org.trixel.node.maintenance.rebalance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.catalog.placement.TileMap;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.federation.MemberSettings;
import org.trixel.model.tile.Tiling;
import org.trixel.node.auth.AccessRole;
import org.trixel.node.rpc.FakeNetwork;
import org.trixel.protocol.v1.CompletenessReply;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.testing.catalog.UnreplicatedCatalog;

class RebalancerTest {
    /** The node has room again, since its cancelled copies were swept. */
    @Test
    void aDrainGoesRoundANodeWhoseMovesWereCancelled(@TempDir Path folder) {
        List<Member> members = IntStream.range(0, 6)
                .mapToObj(n -> new Member("a" + n, "a", "localhost", 1, 2))
                .toList();
        Member small = members.getLast();
        FakeNetwork network = new FakeNetwork();
        network.routes.unary(
                PeersGrpc.getProveCompletenessMethod(),
                AccessRole.PEER,
                _ -> CompletenessReply.newBuilder().setHasRoom(true).build());
        try (UnreplicatedCatalog catalog = new UnreplicatedCatalog(folder, new Federation(members, Tiling.DEFAULT))) {
            catalog.members()
                    .updateMembers(List.of(members.getFirst()), _ -> new MemberSettings(1, true), Duration.ZERO);
            Rebalancer rebalancer = new Rebalancer(catalog, new CompletenessCollector(network, catalog));

            rebalancer.putLast(Set.of(small));
            rebalancer.plan();

            TileMap map = catalog.view().tileMap();
            assertThat(map.moves())
                    .isNotEmpty()
                    .allSatisfy((slot, next) -> assertThat(next.contains(small))
                            .isEqualTo(map.holdersOfSlot(slot).contains(small)));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDrainWaitsForItsRackOnlyWhileTheNodeIsUp(boolean isUp, @TempDir Path folder) {
        List<Member> members = IntStream.range(0, 6)
                .mapToObj(n -> new Member("a" + n, "a", "localhost", 1, 2))
                .toList();
        Federation federation = new Federation(members, Tiling.DEFAULT)
                .withRacks(Map.of("a0", "x", "a1", "x", "a2", "y", "a3", "y", "a4", "z", "a5", "z"));
        Member leaving = members.get(4);
        FakeNetwork network = new FakeNetwork();
        network.suspects.addAll(members.subList(isUp ? 5 : 4, 6));
        network.routes.unary(
                PeersGrpc.getProveCompletenessMethod(),
                AccessRole.PEER,
                _ -> CompletenessReply.newBuilder().setHasRoom(true).build());
        try (UnreplicatedCatalog catalog = new UnreplicatedCatalog(folder, federation)) {
            catalog.members().updateMembers(List.of(leaving), old -> old.withDraining(true), Duration.ZERO);

            new Rebalancer(catalog, new CompletenessCollector(network, catalog)).plan();

            assertThat(catalog.view().tileMap().moves().isEmpty()).isEqualTo(isUp);
        }
    }
}
