package org.trixel.node.maintenance.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.grpc.MethodDescriptor;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.node.data.SamplePiece;
import org.trixel.node.rpc.JobTrafficLedger;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.RepairRateLimiter;

class SupplementDonorsTest {
    private static final List<Member> NODES = Stream.of("a", "b", "c")
            .flatMap(site -> IntStream.rangeClosed(1, 5).mapToObj(n -> new Member(site + n, site, site + n, 1, 2)))
            .toList();
    private static final TileMap MAP = TileMap.of(new Federation(NODES, Tiling.DEFAULT));
    private static final List<Tile> TILES = LongStream.range(128, 256)
            .mapToObj(id -> new Tile(new Trixel(id), Tiling.DEFAULT.bucketOf(0)))
            .toList();

    @Test
    void oneNodeGathersASupplementAndItCrossesOnceToEachOtherSite() {
        for (Tile tile : TILES) {
            assertThat(MAP.holders(tile).stream()
                            .map(node -> donors(node, Set.of()).roundOf(tile)))
                    .containsExactlyInAnyOrder(0, 1, 1, 2, 2, 2);
        }
    }

    @Test
    void everyLiveNodesDonorIsALiveHolderOfAnEarlierRound() {
        Set<Member> down = Set.of(NODES.get(0), NODES.get(1), NODES.get(7));
        Dataset dataset = SamplePiece.dataset();
        StoredBatch batch = Reflection.newProxy(StoredBatch.class, (_, _, _) -> {
            throw new UnsupportedOperationException();
        });
        for (Tile tile : TILES) {
            ExpectedPiece supplement =
                    new ExpectedPiece(dataset, batch, new PieceKey(new BatchId(UUID.randomUUID(), 0), tile), 0, false);
            // Not only holders: every node keeps timeless tiles, and those that are moving to it.
            NODES.stream().filter(node -> !down.contains(node)).forEach(node -> {
                int round = donors(node, down).roundOf(tile);
                assertThat(donors(node, down).holders(supplement))
                        .hasSize(round == 0 ? 0 : 1)
                        .isSubsetOf(MAP.holders(tile))
                        .allMatch(donor ->
                                !down.contains(donor) && donors(donor, down).roundOf(tile) < round);
            });
        }
    }

    private static SupplementDonors donors(Member self, Set<Member> down) {
        return new SupplementDonors(new Viewpoint(self, down), MAP);
    }

    private record Viewpoint(Member self, Set<Member> down) implements PeerNetwork {
        @Override
        public <Q, R> void stream(Member to, MethodDescriptor<Q, R> method, Q request, Consumer<R> replies) {
            throw new UnsupportedOperationException();
        }

        @Override
        public JobTrafficLedger jobTraffic() {
            throw new UnsupportedOperationException();
        }

        @Override
        public RepairRateLimiter repairRateLimiter() {
            throw new UnsupportedOperationException();
        }

        @Override
        public List<Member> peersAt(String site) {
            return List.of();
        }

        @Override
        public boolean isSuspect(Member member) {
            return down.contains(member);
        }
    }
}
