package org.trixel.piece.cut;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How one {@link BandPart} of a grid falls into patches, which is the same at every step.
 *
 * @param cells of one step, without the halos' copies
 * @param heapBytes roughly the memory that it takes
 */
record BandLayout(List<PatchSelection> selections, List<PatchGroup> groups, long cells, long heapBytes) {
    /** A global grid of 0.1 degrees takes 1.5 MB. */
    private static final long MAX_SHARED_BYTES = Runtime.getRuntime().maxMemory() / 128;

    /** For all cutters of this process. Working a layout out costs more than cutting a step, and a feed ingests one step at a time. */
    static final Cache<Object, BandLayout> SHARED = CacheBuilder.newBuilder()
            .maximumWeight(MAX_SHARED_BYTES)
            .<Object, BandLayout>weigher((_, layout) -> Ints.saturatedCast(layout.heapBytes()))
            .concurrencyLevel(1)
            .softValues()
            .build();

    static BandLayout of(List<PatchSelection> selections, int layers) {
        List<PatchGroup> groups = PatchGroup.covering(
                selections,
                IntStream.range(0, selections.size()),
                index -> selections.get(index).isInside(),
                layers);
        return new BandLayout(
                selections,
                groups,
                groups.stream()
                        .filter(PatchGroup::isInside)
                        .mapToLong(PatchGroup::cells)
                        .sum(),
                (groups.size() + 2L) * 6 * CutBudget.ARRAY_OVERHEAD_BYTES
                        + selections.stream()
                                .mapToLong(PatchSelection::heapBytes)
                                .sum());
    }
}
