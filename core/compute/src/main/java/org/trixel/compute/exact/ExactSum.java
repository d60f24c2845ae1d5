package org.trixel.compute.exact;

import org.trixel.compute.wire.WireReader;
import org.trixel.compute.wire.WireWriter;

/**
 * A single exact sum of finite float64 values, which is the same in any order of adding. It wraps {@link ExactSums} of
 * size one. Not thread-safe.
 */
final class ExactSum {
    private final ExactSums sum = new ExactSums(1);

    /** The value must be finite. */
    void add(double value) {
        sum.add(0, value);
    }

    void merge(ExactSum other) {
        sum.merge(0, other.sum, 0);
    }

    /** Adds a sum that was written. */
    void merge(WireReader in) {
        sum.merge(0, in);
    }

    void write(WireWriter out) {
        sum.write(0, out);
    }

    void clear() {
        sum.clear(0);
    }

    /** The nearest float64, ties to even; infinite if the sum is too large. Zero is +0. */
    double round() {
        return sum.round(0);
    }
}
