package org.trixel.piece.codec;

import java.util.stream.IntStream;

/**
 * Predicts that a block will not compress, from the Shannon entropy of a sample of its bytes. That takes a fraction of
 * the time that Zstandard needs to find out.
 */
final class EntropyEstimate {
    /** Fewer bytes look less random than they are. */
    private static final int MIN_SAMPLE = 1 << 10;

    private static final int MAX_SAMPLE = 4 << 10;

    /** For each count, itself times its logarithm in bytes. */
    private static final double[] WEIGHTS = IntStream.rangeClosed(0, MAX_SAMPLE)
            .mapToDouble(count -> count == 0 ? 0 : count * StrictMath.log(count) / StrictMath.log(1 << Byte.SIZE))
            .toArray();

    private EntropyEstimate() {}

    /** Whether any code for single bytes would leave more than a share of their middle. The same everywhere. */
    static boolean exceeds(byte[] bytes, int size, double share) {
        int length = Math.min(size, MAX_SAMPLE);
        if (length < MIN_SAMPLE) {
            return false;
        }
        int start = (size - length) / 2;
        int[] counts = new int[1 << Byte.SIZE];
        for (int i = start; i < start + length; i++) {
            counts[bytes[i] & 0xFF]++;
        }
        double left = WEIGHTS[length];
        for (int count : counts) {
            left -= WEIGHTS[count];
        }
        return left > share * length;
    }
}
