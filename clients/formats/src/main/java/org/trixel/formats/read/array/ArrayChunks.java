package org.trixel.formats.read.array;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Access to an array's stored numbers by chunk: a box of fixed shape that is read and decompressed whole, as in HDF5
 * and Zarr. It is the only interface that a format must implement to supply numbers; {@link ArrayReader} builds reads
 * of any box on top of it.
 */
public interface ArrayChunks {
    /** The lengths of every chunk, even of those that overhang the array's edge. */
    int[] shape();

    /**
     * The stored numbers in row-major order, or null if the chunk was never written. The caller does not change them.
     *
     * @param index counted in chunks along each dimension
     */
    byte @Nullable [] read(int[] index) throws IOException;

    /** The stored number that a chunk holds throughout if it was never written. */
    byte[] fill();

    /** A whole array that is in memory already. */
    static ArrayChunks of(int[] shape, byte[] numbers) {
        return new ArrayChunks() {
            @Override
            public int[] shape() {
                return shape;
            }

            @Override
            public byte[] read(int[] index) {
                return numbers;
            }

            @Override
            public byte[] fill() {
                throw new IllegalStateException("The one chunk is written");
            }
        };
    }

    /** The size of a chunk, once it is known to leave room in the heap for its compressed form and for the caller. */
    static int bytesOf(int[] shape, int numberBytes) {
        double bytes = numberBytes;
        for (int length : shape) {
            if (length < 1) {
                throw UnreadableFile.damaged("a chunk has length " + length);
            }
            bytes *= length;
        }
        long limit = Math.min(Runtime.getRuntime().maxMemory() / 4, 1 << 30);
        if (bytes > limit) {
            throw new UnreadableFile(
                    "its chunks have %.0f MiB each, and this heap allows %d MiB. Rewrite it with smaller chunks",
                    bytes / (1 << 20), limit >> 20);
        }
        return (int) bytes;
    }
}
