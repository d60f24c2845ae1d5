package org.trixel.piece.codec.value;

import java.util.List;
import java.util.Random;
import org.trixel.piece.codec.bitmap.BitStreams;
import org.trixel.piece.codec.bitmap.CellMask;
import org.trixel.piece.simd.VectorKernels;

/**
 * The hot loops that pick or filter a chosen subset of a frame's non-zero values. This class is the scalar
 * fallback, which decodes each value on its own, and {@link VectorValueLoops} overrides it with SIMD code.
 */
public class ValueLoops {
    @SuppressWarnings("ClassInitializationDeadlock") // The lambda runs only after this class is initialised.
    static final VectorKernels<ValueLoops> KERNELS =
            new VectorKernels<>(new ValueLoops(), () -> new VectorValueLoops(), ValueLoops::warmUpTask);

    /**
     * Lists the chosen cells' bit numbers and stored numbers from index {@code at} on. Returns the index after the
     * last.
     */
    public int pick(FrameReader frame, long[] chosen, int[] places, double[] numbers, int at) {
        long[] nonZero = frame.nonZero();
        PackedCodes codes = frame.codes();
        ValueCoding coding = frame.coding();
        for (int word = 0, rank = 0; word < BitStreams.WORDS; rank += Long.bitCount(nonZero[word++])) {
            long ranks = Long.compress(chosen[word], nonZero[word]);
            for (long left = chosen[word]; left != 0; left &= left - 1, ranks &= ranks - 1, at++) {
                places[at] = word * Long.SIZE + Long.numberOfTrailingZeros(left);
                numbers[at] = numberOf(coding, codes, rank + Long.numberOfTrailingZeros(ranks));
            }
        }
        return at;
    }

    /** Clears the non-zero cells that are below a limit, or those that are not. Their numbers must be floats. */
    public void retain(FrameReader frame, double limit, boolean keepsBelow, long[] cells) {
        long[] nonZero = frame.nonZero();
        PackedCodes codes = frame.codes();
        ValueCoding coding = frame.coding();
        for (int word = 0, rank = 0; word < BitStreams.WORDS; rank += Long.bitCount(nonZero[word++])) {
            long asked = cells[word] & nonZero[word];
            long below = 0;
            for (long ranks = Long.compress(asked, nonZero[word]); ranks != 0; ranks &= ranks - 1) {
                // The sign of a difference, so that there is no branch to mispredict. Adding zero mends a minus zero.
                double difference = numberOf(coding, codes, rank + Long.numberOfTrailingZeros(ranks)) - limit + 0.0;
                below |= ranks & -ranks & Double.doubleToRawLongBits(difference) >> 63;
            }
            cells[word] ^= asked & Long.expand(keepsBelow ? ~below : below, nonZero[word]);
        }
    }

    static double numberOf(ValueCoding coding, PackedCodes codes, int rank) {
        return coding == ValueCoding.FLOAT32 ? ValueCoding.toFloat(codes.get(rank)) : coding.numberOf(codes.get(rank));
    }

    private static Runnable warmUpTask(ValueLoops loops) {
        Random random = new Random(0);
        float[] values = new float[CellMask.MAX_CELLS];
        for (int cell = 0; cell < 300; cell++) {
            values[cell] = cell % 50 < 30 ? random.nextFloat() : 0;
        }
        CellMask all = CellMask.first(CellMask.MAX_CELLS);
        byte[] block = FrameEncoder.toBlock(List.of(new FrameEncoder(CellMask.MAX_CELLS).encode(values, all)));
        FrameReader frame = new FrameReader(block, 1, all).at(0);
        int[] places = new int[CellMask.MAX_CELLS];
        double[] numbers = new double[CellMask.MAX_CELLS];
        long[] cells = new long[BitStreams.WORDS];
        return () -> {
            for (int turn = 0; turn < 4; turn++) {
                System.arraycopy(frame.nonZero(), 0, cells, 0, BitStreams.WORDS);
                loops.retain(frame, turn / 3.0, turn % 2 == 0, cells);
                loops.pick(frame, cells, places, numbers, 0);
            }
        };
    }
}
