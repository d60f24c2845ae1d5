package org.trixel.formats.read.array;

import java.io.IOException;
import java.util.Arrays;

/**
 * Presents an array that is stored uncompressed in row-major order, as in NetCDF-3 and contiguous HDF5 datasets, as
 * chunks. The file has no chunks, so they are chosen here, with a size that suits one read.
 */
public final class FlatChunks implements ArrayChunks {
    private static final int CHUNK_BYTES = 256 << 10;

    private final FileBytes file;
    private final long start;
    private final int[] lengths;
    private final long[] strides;
    private final int[] shape;
    private final int numberBytes;

    /**
     * Refuses an array that does not lie wholly within the file.
     *
     * @param recordBytes the distance between indices of the first dimension, where arrays are interleaved; else 0
     */
    public FlatChunks(FileBytes file, long start, int[] lengths, int numberBytes, long recordBytes) {
        this.file = file;
        this.start = start;
        this.lengths = lengths;
        this.numberBytes = numberBytes;
        strides = new long[lengths.length];
        shape = new int[lengths.length];
        long stride = numberBytes;
        for (int axis = lengths.length - 1; axis >= 0; axis--) {
            strides[axis] = axis == 0 ? Math.max(stride, recordBytes) : stride;
            shape[axis] = evenPart(lengths[axis], CHUNK_BYTES / Math.max(1, strides[axis]));
            stride = Math.multiplyExact(stride, lengths[axis]);
        }
        if (stride > 0) {
            file.require(start, span(lengths));
        }
    }

    @Override
    public int[] shape() {
        return shape;
    }

    @Override
    public byte[] read(int[] index) throws IOException {
        long offset = start;
        int[] present = new int[shape.length];
        for (int axis = 0; axis < shape.length; axis++) {
            offset += (long) index[axis] * shape[axis] * strides[axis];
            present[axis] = Math.min(shape[axis], lengths[axis] - index[axis] * shape[axis]);
        }
        byte[] chunk = new byte[ArrayChunks.bytesOf(shape, numberBytes)];
        if (shape.length == 0 || shape[0] == 1 || strides[0] == chunk.length / shape[0]) {
            file.read(offset, chunk, (int) span(present));
        } else {
            int[] interleaved =
                    Arrays.stream(strides).mapToInt(Math::toIntExact).toArray();
            new StridedView(file.read(offset, span(present)), 0, interleaved)
                    .copyTo(StridedView.rowMajor(chunk, shape, numberBytes), present, numberBytes);
        }
        return chunk;
    }

    /** Reads a box without cutting it into chunks, if it has no gap in the file. Returns whether it did. */
    boolean readIfInOneRun(int[] origin, int[] box, byte[] into) throws IOException {
        if (span(box) != into.length) {
            return false;
        }
        long offset = start;
        for (int axis = 0; axis < origin.length; axis++) {
            offset += origin[axis] * strides[axis];
        }
        file.read(offset, into, into.length);
        return true;
    }

    @Override
    public byte[] fill() {
        throw new IllegalStateException("Every chunk is written");
    }

    private long span(int[] box) {
        long bytes = numberBytes;
        for (int axis = 0; axis < box.length; axis++) {
            bytes = Math.addExact(bytes, Math.multiplyExact(box[axis] - 1L, strides[axis]));
        }
        return bytes;
    }

    private static int evenPart(int length, long maxLength) {
        return length == 0 ? 1 : Math.ceilDiv(length, (int) Math.ceilDiv(length, Math.max(1, maxLength)));
    }
}
