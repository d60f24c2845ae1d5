package org.trixel.piece.simd;

import java.lang.System.Logger.Level;

/**
 * Counts how the warm-ups of {@link VectorKernels} have ended, and sums that up as a {@link VectorUse}. It logs the
 * first success and the first failure, before {@link #use} shows them. Thread-safe.
 */
final class WarmUpTally {
    private int started;
    private int succeeded;
    private int failed;

    synchronized void noteStart() {
        started++;
    }

    synchronized void noteSuccess() {
        if (succeeded++ == 0) {
            log("Vector loops have begun to take over from their scalar fallbacks.");
        }
    }

    synchronized void noteFailure(String reason) {
        if (failed++ == 0) {
            log("Some scans will be slower, since vector loops did not take over: " + reason + ".");
        }
    }

    synchronized VectorUse use() {
        if (succeeded > 0) {
            return failed > 0 ? VectorUse.PARTLY_IN_USE : VectorUse.IN_USE;
        }
        if (started > failed) {
            return VectorUse.WARMING_UP;
        }
        return failed > 0 ? VectorUse.UNAVAILABLE : VectorUse.NOT_NEEDED_YET;
    }

    private static void log(String message) {
        System.getLogger(VectorKernels.class.getName()).log(Level.INFO, message);
    }
}
