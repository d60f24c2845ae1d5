package org.trixel.piece.codec.bitmap;

import java.util.Arrays;
import org.trixel.piece.codec.BlockBuffer;
import org.trixel.piece.codec.LittleEndian;
import org.trixel.piece.simd.VectorKernels;

/**
 * The hot loops that decode, filter and count a frame's bitmaps. This class is the scalar fallback, and
 * {@link VectorBitmapLoops} overrides it with SIMD code. {@link #KERNELS} chooses between the two.
 */
public class BitmapLoops {
    @SuppressWarnings("ClassInitializationDeadlock") // The lambda runs only after this class is initialised.
    public static final VectorKernels<BitmapLoops> KERNELS =
            new VectorKernels<>(new BitmapLoops(), () -> new VectorBitmapLoops(), BitmapLoops::warmUpTask);

    /**
     * Decodes {@link EdgeCodedBitmap} from the bytes after their marks, and returns the number of bytes of edges.
     * Corruption may make that too large, but never makes it read beyond the array.
     */
    public int decodeEdges(byte[] bytes, int start, int full, int mixed, long[] cells, long[] bitmap) {
        for (int word = 0; word < BitStreams.WORDS; word++) {
            bitmap[word] = cells[word] & -(full >>> word & 1);
        }
        return decodeMixed(bytes, start, mixed, cells, bitmap);
    }

    /** As {@link #decodeEdges}, for the mixed words alone. */
    static int decodeMixed(byte[] bytes, int start, int mixed, long[] cells, long[] bitmap) {
        int first = start + Integer.bitCount(mixed);
        int last = bytes.length - Long.BYTES;
        int at = first;
        for (int next = start; mixed != 0; mixed &= mixed - 1) {
            int word = Integer.numberOfTrailingZeros(mixed);
            int present = bytes[next++] & 0xFF;
            bitmap[word] =
                    EdgeCodedBitmap.wordOf(LittleEndian.longAt(bytes, Math.min(at, last)), present) & cells[word];
            at += Integer.bitCount(present);
        }
        return at - first;
    }

    /**
     * As {@link BitPlanes#test}, for a set of Gray codes. The planes from {@code count} on are empty.
     */
    public void test(
            long[][] planes,
            int count,
            int codes,
            long[] missing,
            long whenMissing,
            long[] cells,
            long[] passing,
            int at) {
        for (int word = 0; word < BitStreams.WORDS; word++) {
            long low = planes[0][word];
            long high = planes[1][word];
            long passed = 0;
            for (int upper = 0; upper << 2 < 1 << count; upper++) {
                int four = codes >>> 4 * upper;
                long ifLow = choose(low, bit(four, 1), bit(four, 0));
                long ifHigh = choose(low, bit(four, 3), bit(four, 2));
                passed |= choose(high, ifHigh, ifLow)
                        & (planes[2][word] ^ ~bit(upper, 0))
                        & (planes[3][word] ^ ~bit(upper, 1));
            }
            passing[at + word] = choose(cells[word], choose(missing[word], whenMissing, passed), passing[at + word]);
        }
    }

    public int count(long[] bitmap) {
        return BitStreams.count(bitmap);
    }

    /** Spreads one bit over a whole word. */
    static long bit(int bits, int number) {
        return -(bits >>> number & 1);
    }

    static long choose(long choice, long ifSet, long ifClear) {
        return choice & ifSet | ~choice & ifClear;
    }

    private static Runnable warmUpTask(BitmapLoops loops) {
        byte[] bytes = new byte[BlockBuffer.SPARE_BYTES];
        Arrays.fill(bytes, (byte) 5);
        long[] bitmap = new long[BitStreams.WORDS];
        long[][] planes = {bitmap, bitmap, bitmap, bitmap};
        return () -> {
            for (int count = 1; count <= BitPlanes.MAX_PLANES; count++) {
                loops.decodeEdges(bytes, count == 1 ? bytes.length / 2 : 0, 1, 0x5F0F30, bitmap, bitmap);
                loops.test(planes, count, loops.count(bitmap), bitmap, 0, bitmap, bitmap, 0);
            }
        };
    }
}
