package org.trixel.compute.rows;

import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/** Arrays that a scan keeps for good, and grows as its jobs need. */
final class Scratch {
    private Scratch() {}

    /** The very same array if it is long enough, and otherwise a new one of zeros. */
    static double[] withRoom(double[] array, int length) {
        return array.length >= length ? array : new double[charge(Double.BYTES, array.length, length)];
    }

    static long[] withRoom(long[] array, int length) {
        return array.length >= length ? array : new long[charge(Long.BYTES, array.length, length)];
    }

    static int[] withRoom(int[] array, int length) {
        return array.length >= length ? array : new int[charge(Integer.BYTES, array.length, length)];
    }

    private static int charge(long bytesEach, int before, int length) {
        MemoryAccount.current().add(MemoryUse.FORMULAS, bytesEach * (length - before));
        return length;
    }
}
