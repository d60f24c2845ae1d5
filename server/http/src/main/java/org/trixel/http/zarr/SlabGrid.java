package org.trixel.http.zarr;

import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The chunk grid of one Zarr array. Each chunk is a slab, whose items follow each other in row-major order: it has the
 * last dimensions whole, a stretch of the one before them, and one index of any others.
 */
final class SlabGrid {
    private static final Splitter KEY = Splitter.on('.');

    private final int[] shape;
    private final int[] chunkShape;

    /** Items of an array in row-major order. A slab at an edge has fewer than its chunk, which is padded. */
    record Slab(long first, int count) {
        long end() {
            return first + count;
        }
    }

    SlabGrid(int[] shape, int maxItems) {
        this.shape = shape;
        chunkShape = new int[shape.length];
        int room = Math.max(1, maxItems);
        for (int d = shape.length - 1; d >= 0; d--) {
            chunkShape[d] = Math.clamp(shape[d], 1, room);
            room /= chunkShape[d];
        }
    }

    List<Integer> shape() {
        return Ints.asList(shape);
    }

    List<Integer> chunkShape() {
        return Ints.asList(chunkShape);
    }

    int itemsInChunk() {
        return Arrays.stream(chunkShape).reduce(1, Math::multiplyExact);
    }

    /** @param key such as {@code 3.0.0}; that of a scalar is {@code 0} */
    Optional<Slab> slabOf(String key) {
        if (shape.length == 0) {
            return key.equals("0") ? Optional.of(new Slab(0, 1)) : Optional.empty();
        }
        List<String> indices = KEY.splitToList(key);
        if (indices.size() != shape.length) {
            return Optional.empty();
        }
        long first = 0;
        int count = 1;
        for (int d = 0; d < shape.length; d++) {
            Integer index = Ints.tryParse(indices.get(d));
            if (index == null || index < 0 || index >= Math.ceilDiv(shape[d], chunkShape[d])) {
                return Optional.empty();
            }
            int start = index * chunkShape[d];
            first = first * shape[d] + start;
            count *= Math.min(chunkShape[d], shape[d] - start);
        }
        return Optional.of(new Slab(first, count));
    }
}
