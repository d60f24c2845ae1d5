package org.trixel.compute.stencil;

import java.util.Optional;
import java.util.function.DoubleBinaryOperator;
import org.trixel.compute.eval.LayerCondition;

/**
 * A condition on a join's value, turned into one on the count and the sum of its partners' classes. For each count, the sums that pass
 * are so many from a first one on, modulo 256.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
record PassingSums(byte[] firsts, byte[] lengths) {
    static final int COUNTS = 64;
    static final int MAX_SUM = 254;

    /**
     * Empty unless the sums that pass, or those that fail, are one range for each count.
     *
     * @param value of a sum and a count
     */
    static Optional<PassingSums> of(LayerCondition test, DoubleBinaryOperator value, int maxClass) {
        PassingSums sums = new PassingSums(new byte[COUNTS], new byte[COUNTS]);
        for (int count = 0; count < COUNTS; count++) {
            int end = Math.min(MAX_SUM, count * maxClass) + 1;
            boolean zeroPasses = test.holdsFor(value.applyAsDouble(0, count));
            int[] changes = {end, end};
            for (int sum = 1, found = 0; sum < end; sum++) {
                if (test.holdsFor(value.applyAsDouble(sum, count)) != (zeroPasses ^ found == 1)) {
                    if (found == changes.length) {
                        return Optional.empty();
                    }
                    changes[found++] = sum;
                }
            }
            int first = !zeroPasses ? changes[0] : changes[1] % end;
            sums.firsts[count] = (byte) first;
            sums.lengths[count] = (byte) (changes[zeroPasses ? 0 : 1] - first);
        }
        return Optional.of(sums);
    }

    boolean pass(int count, int sum) {
        return (sum - firsts[count] & 0xFF) < (lengths[count] & 0xFF);
    }
}
