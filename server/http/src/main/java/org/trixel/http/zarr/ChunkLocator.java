package org.trixel.http.zarr;

import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.trixel.protocol.v1.Chunking;
import org.trixel.protocol.v1.LayoutProto;

/**
 * Finds the chunks of a job that hold some of its groups. Those chunks follow the tiles' time buckets, so the first may
 * be short, and they cannot be Zarr's own.
 */
final class ChunkLocator {
    private final Chunking chunking;
    private final long categories;
    private final long places;

    /** A result is periods by categories by places, in row-major order. */
    ChunkLocator(Chunking chunking, long categories, long places) {
        this.chunking = chunking;
        this.categories = categories;
        this.places = places;
    }

    /** @param shape the length of each of the layout's axes */
    static ChunkLocator of(Chunking chunking, LayoutProto layout, int[] shape) {
        long categories = 1;
        long places = 1;
        for (int d = 0; d < shape.length; d++) {
            boolean isRowOfGrid = d + 1 < shape.length && layout.getAxes(d + 1).hasCurvilinear();
            switch (layout.getAxes(d).getKindCase()) {
                case TIME, INSTANTS, CYCLE -> places *= isRowOfGrid ? shape[d] : 1;
                case VALUES -> categories *= shape[d];
                case LATITUDE, LONGITUDE, REGIONS, TRIXEL_LEVEL, CELLS, CURVILINEAR, KIND_NOT_SET -> places *= shape[d];
            }
        }
        return new ChunkLocator(chunking, categories, places);
    }

    SortedSet<Integer> chunksOf(SlabGrid.Slab slab) {
        SortedSet<Integer> chunks = new TreeSet<>();
        int inSpace = chunking.getSpaceStartsCount();
        for (long group = slab.first(); group < slab.end(); ) {
            long slice = group / places;
            int period = stretchOf(chunking.getPeriodStartsList(), slice / categories);
            int category = stretchOf(chunking.getCategoryStartsList(), slice % categories);
            int space = stretchOf(chunking.getSpaceStartsList(), group % places);
            chunks.add((period * chunking.getCategoryStartsCount() + category) * inSpace + space);
            group = slice * places + (space + 1 < inSpace ? chunking.getSpaceStarts(space + 1) : places);
        }
        return chunks;
    }

    /** Trixels have one stretch, whose start is an id, and so may be above the index. */
    private static int stretchOf(List<Long> starts, long index) {
        int found = Collections.binarySearch(starts, index);
        return found >= 0 ? found : Math.max(0, -found - 2);
    }
}
