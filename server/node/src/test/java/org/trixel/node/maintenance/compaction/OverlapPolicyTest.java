package org.trixel.node.maintenance.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trixel.mesh.Htm;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.TimeRange;

class OverlapPolicyTest {
    @Test
    void theBatchesOfABulkLoadAreLeftAlone() {
        assertThat(clusters(20, batch -> IntStream.rangeClosed(63 * batch, 63 * batch + 63)))
                .hasSize(20);
        assertThat(clusters(20, week -> IntStream.rangeClosed(7 * week / 4, (7 * week + 6) / 4)))
                .hasSize(20);
    }

    @Test
    void interleavedBatchesOfTheSameBucketsAreJoined() {
        assertThat(clusters(6, batch -> IntStream.range(0, 10).map(bucket -> 2 * bucket + batch % 2)))
                .containsExactly(List.of(0, 2, 4), List.of(1, 3, 5));
    }

    @Test
    void aClusterDoesNotCreepOnForEver() {
        assertThat(clusters(100, batch -> IntStream.range(batch, batch + 64)))
                .extracting(List::size)
                .containsExactly(65, 35);
    }

    private static List<List<Integer>> clusters(int batches, IntFunction<IntStream> bucketsOf) {
        return OverlapPolicy.clusters(IntStream.range(0, batches).boxed().toList(), batch -> {
            List<TimeRange> periods = bucketsOf
                    .apply(batch)
                    .mapToObj(bucket -> Tiling.DEFAULT.bucketOf(bucket * Tiling.DEFAULT.bucketMillis()))
                    .toList();
            return new OverlapPolicy.Extent(
                    periods,
                    periods.stream()
                            .map(period -> new Tile(Htm.trixelOf(0, 0, 2), period))
                            .toList());
        });
    }
}
