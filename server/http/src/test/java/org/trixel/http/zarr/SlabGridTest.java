package org.trixel.http.zarr;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Joiner;
import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.trixel.protocol.v1.Chunking;

class SlabGridTest {
    @Property
    void slabsFollowEachOtherAndCoverTheArray(@ForAll long seed) {
        Random random = new Random(seed);
        int[] shape = random.ints(random.nextInt(1, 5), 1, 7).toArray();
        int maxItems = random.nextInt(1, 200);
        SlabGrid grid = new SlabGrid(shape, maxItems);
        List<List<Integer>> indices = IntStream.range(0, shape.length)
                .mapToObj(d -> IntStream.range(
                                0, Math.ceilDiv(shape[d], grid.chunkShape().get(d)))
                        .boxed()
                        .toList())
                .toList();
        long next = 0;
        for (List<Integer> chunk : Lists.cartesianProduct(indices)) {
            SlabGrid.Slab slab = grid.slabOf(Joiner.on('.').join(chunk)).orElseThrow();
            assertThat(slab.first()).isEqualTo(next);
            next = slab.end();
        }
        assertThat(next).isEqualTo(Arrays.stream(shape).reduce(1, Math::multiplyExact));
        assertThat(grid.itemsInChunk()).isLessThanOrEqualTo(maxItems);
    }

    @Property
    void aSlabNeedsJustTheChunksThatHoldItsGroups(@ForAll long seed) {
        Random random = new Random(seed);
        int[] sides = random.ints(3, 1, 9).toArray();
        List<List<Long>> starts = Arrays.stream(sides)
                .mapToObj(length -> LongStream.range(0, length)
                        .filter(i -> i == 0 || random.nextBoolean())
                        .boxed()
                        .toList())
                .toList();
        Chunking chunking = Chunking.newBuilder()
                .addAllPeriodStarts(starts.get(0))
                .addAllCategoryStarts(starts.get(1))
                .addAllSpaceStarts(starts.get(2))
                .build();
        int groups = sides[0] * sides[1] * sides[2];
        int first = random.nextInt(groups);
        SlabGrid.Slab slab = new SlabGrid.Slab(first, 1 + random.nextInt(groups - first));

        Set<Integer> expected = new TreeSet<>();
        for (int group = first; group < slab.end(); group++) {
            int[] place = {group / sides[2] / sides[1], group / sides[2] % sides[1], group % sides[2]};
            int chunk = 0;
            for (int side = 0; side < 3; side++) {
                int index = place[side];
                chunk = chunk * starts.get(side).size()
                        + (int) starts.get(side).stream()
                                .filter(start -> start <= index)
                                .count()
                        - 1;
            }
            expected.add(chunk);
        }
        assertThat(new ChunkLocator(chunking, sides[1], sides[2]).chunksOf(slab))
                .isEqualTo(expected);
    }
}
