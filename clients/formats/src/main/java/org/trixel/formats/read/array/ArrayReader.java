package org.trixel.formats.read.array;

import com.google.common.primitives.ImmutableIntArray;
import java.io.IOException;
import java.util.Arrays;

/**
 * Reads any box (a hyperslab, in HDF5's term) of an array, by copying from the chunks that it overlaps. Decoded chunks
 * are kept in a {@link ChunkCache} until the rest of them has been read.
 *
 * <p>If chunks span many time steps, one step touches far more than the cache holds, and whole chunks would be evicted
 * before their second use. So only a <i>part</i> of each is kept: as many steps as let one step's parts all fit.
 */
public final class ArrayReader {
    private final ArrayChunks chunks;
    private final ChunkCache cache;
    private final int[] lengths;
    private final int[] chunkShape;
    private final int[] partShape;
    private final int numberBytes;
    private final int chunkBytes;

    public ArrayReader(FileArray array, ChunkCache cache) {
        this.cache = cache;
        chunks = array.numbers().chunks();
        lengths = array.shape();
        chunkShape = chunks.shape();
        partShape = chunkShape.clone();
        numberBytes = array.numbers().type().bytes();
        chunkBytes = ArrayChunks.bytesOf(chunkShape, numberBytes);
    }

    /** Keeps at most so many indices of a dimension from each chunk. The cache must hold none of its chunks. */
    public void keepAtMost(int axis, long indices) {
        int parts = (int) Math.ceilDiv(chunkShape[axis], Math.max(1, indices));
        partShape[axis] = Math.ceilDiv(chunkShape[axis], parts);
    }

    public int chunkLength(int axis) {
        return chunkShape[axis];
    }

    /** The stored numbers in row-major order. The next read through the same cache may overwrite them. */
    public byte[] read(int[] origin, int[] shape) throws IOException {
        byte[] box = cache.scratch(Math.multiplyExact(StridedView.count(shape), numberBytes));
        if (box.length == 0 || (chunks instanceof FlatChunks flat && flat.readIfInOneRun(origin, shape, box))) {
            return box;
        }
        StridedView target = StridedView.rowMajor(box, shape, numberBytes);
        int[] at = origin.clone();
        int[] taken = new int[at.length];
        do {
            for (int axis = 0; axis < at.length; axis++) {
                int start = partStart(axis, at[axis]);
                taken[axis] = Math.min(start + partLength(axis, start), origin[axis] + shape[axis]) - at[axis];
            }
            copyFromPart(at, taken, target.from(minus(at, origin)));
        } while (advance(at, taken, origin, shape));
        return box;
    }

    private void copyFromPart(int[] at, int[] taken, StridedView target) throws IOException {
        int[] start = new int[at.length];
        Arrays.setAll(start, axis -> partStart(axis, at[axis]));
        var key = new ChunkCache.Key(chunks, ImmutableIntArray.copyOf(start));
        ChunkCache.Entry part = cache.take(key);
        if (part == null) {
            part = load(start);
        }
        part.numbers.from(minus(at, start)).copyTo(target, taken, numberBytes);
        part.unread -= StridedView.count(taken);
        if (part.unread > 0) {
            cache.put(key, part);
        }
    }

    private ChunkCache.Entry load(int[] start) throws IOException {
        int rank = start.length;
        int[] index = new int[rank];
        int[] inChunk = new int[rank];
        int[] shape = new int[rank];
        for (int axis = 0; axis < rank; axis++) {
            index[axis] = start[axis] / chunkShape[axis];
            inChunk[axis] = start[axis] % chunkShape[axis];
            shape[axis] = partLength(axis, start[axis]);
        }
        int count = StridedView.count(shape);
        byte[] chunk = chunks.read(index);
        if (chunk == null) {
            return new ChunkCache.Entry(new StridedView(chunks.fill(), 0, new int[rank]), count);
        }
        if (chunk.length != chunkBytes) {
            throw UnreadableFile.damaged("a chunk has %d bytes in place of %d".formatted(chunk.length, chunkBytes));
        }
        StridedView whole = StridedView.rowMajor(chunk, chunkShape, numberBytes).from(inChunk);
        if (count * numberBytes > chunkBytes * 0.9) {
            return new ChunkCache.Entry(whole, count);
        }
        StridedView part = StridedView.rowMajor(new byte[count * numberBytes], shape, numberBytes);
        whole.copyTo(part, shape, numberBytes);
        return new ChunkCache.Entry(part, count);
    }

    private int partStart(int axis, int index) {
        return index - index % chunkShape[axis] % partShape[axis];
    }

    private int partLength(int axis, int start) {
        return Math.min(partShape[axis], Math.min(chunkShape[axis] - start % chunkShape[axis], lengths[axis] - start));
    }

    private static boolean advance(int[] at, int[] taken, int[] origin, int[] shape) {
        for (int axis = at.length - 1; axis >= 0; axis--) {
            at[axis] += taken[axis];
            if (at[axis] < origin[axis] + shape[axis]) {
                return true;
            }
            at[axis] = origin[axis];
        }
        return false;
    }

    private static int[] minus(int[] left, int[] right) {
        int[] difference = new int[left.length];
        Arrays.setAll(difference, axis -> left[axis] - right[axis]);
        return difference;
    }
}
