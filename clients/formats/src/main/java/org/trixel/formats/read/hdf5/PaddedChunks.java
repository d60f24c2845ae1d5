package org.trixel.formats.read.hdf5;

import java.io.IOException;
import java.util.function.Supplier;
import org.trixel.formats.read.array.ArrayChunks;
import org.trixel.formats.read.array.StridedView;

/**
 * The chunks of a dataset that is shorter than its unlimited dimensions. Whatever a chunk holds beyond the dataset's
 * extent is no value, and is replaced.
 *
 * @param absent the stored number to give there
 */
record PaddedChunks(Hdf5Chunks chunks, Supplier<byte[]> absent) implements ArrayChunks {

    @Override
    public int[] shape() {
        return chunks.shape();
    }

    @Override
    public byte[] read(int[] index) throws IOException {
        int[] shape = shape();
        byte[] padding = absent.get();
        int numberBytes = padding.length;
        var padded = StridedView.rowMajor(new byte[ArrayChunks.bytesOf(shape, numberBytes)], shape, numberBytes);
        new StridedView(padding, 0, new int[shape.length]).copyTo(padded, shape, numberBytes);
        chunks.copy(index, padded);
        return padded.bytes();
    }

    @Override
    public byte[] fill() {
        throw new IllegalStateException("Every chunk is given");
    }
}
