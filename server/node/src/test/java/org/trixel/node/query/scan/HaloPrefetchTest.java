package org.trixel.node.query.scan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.Halo;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.node.data.GatheredSupplements;
import org.trixel.node.data.HaloExchange.Target;
import org.trixel.node.data.SamplePiece;

class HaloPrefetchTest {
    private final List<StoredBatch> batches = List.of(newBatch());
    private final List<Integer> groupSizes = new ArrayList<>();

    @Test
    void smallSupplementsShareTheirCalls() {
        takeInTurn(prefetchOf(1000), targets(128, 129, 130, 131));

        assertThat(groupSizes).containsExactly(4);
    }

    @Test
    void largeSupplementsComeOneByOne() {
        takeInTurn(prefetchOf(HaloPrefetch.MAX_BYTES), targets(128, 129, 130));

        assertThat(groupSizes).containsExactly(1, 1, 1);
    }

    /** Its cells would come twice. */
    @Test
    void aTargetIsNeverInOneGroupTwice() {
        takeInTurn(prefetchOf(1000), targets(128, 128, 129, 129));

        assertThat(groupSizes).containsExactly(2, 2, 1);
    }

    @Test
    void supplementsOfOtherBatchesAreNotUsed() {
        HaloPrefetch prefetch = prefetchOf(1000);
        List<Target> targets = targets(128, 129);
        prefetch.take(targets.getFirst(), targets.listIterator(1));

        takeInTurn(prefetch, List.of(new Target(targets.getLast().tile(), List.of(newBatch()))));

        assertThat(groupSizes).containsExactly(2, 1);
    }

    private static void takeInTurn(HaloPrefetch prefetch, List<Target> targets) {
        for (int i = 0; i < targets.size(); i++) {
            prefetch.take(targets.get(i), targets.listIterator(i + 1));
        }
    }

    private HaloPrefetch prefetchOf(long bytesEach) {
        return new HaloPrefetch(_ -> bytesEach, this::gather);
    }

    private Map<Tile, GatheredSupplements> gather(List<Target> group) {
        groupSizes.add(group.size());
        return group.stream()
                .collect(Collectors.toMap(
                        Target::tile,
                        target -> new GatheredSupplements(SamplePiece.dataset(), target.tile(), Halo.NONE)));
    }

    private List<Target> targets(long... trixels) {
        return LongStream.of(trixels)
                .mapToObj(id -> new Target(new Tile(new Trixel(id), Tiling.DEFAULT.bucketOf(0)), batches))
                .toList();
    }

    private static StoredBatch newBatch() {
        BatchId id = new BatchId(UUID.randomUUID(), 0);
        return Reflection.newProxy(StoredBatch.class, (_, _, _) -> id);
    }
}
