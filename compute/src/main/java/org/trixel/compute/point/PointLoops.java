package org.trixel.compute.point;

import org.trixel.storage.piece.Layer;
import org.trixel.storage.piece.Patch;
import org.trixel.storage.simd.Kernels;

/** The loops over a patch's cells that the compiler cannot make vector code of. {@link VectorPointLoops} is their twin. */
class PointLoops {
    private static final Kernels<PointLoops> KERNELS =
            new Kernels<>(new PointLoops(), () -> VectorPointLoops.create(), PointLoops::rehearsal);

    static PointLoops best() {
        return KERNELS.best();
    }

    /**
     * Clears the cells whose link leads to an outcome that has not {@link Page#PASSED}. Returns whether all the cells'
     * outcomes were {@link Page#PRESENT}. All links of a word that has a cell must be valid.
     */
    boolean lookUp(int[] links, int[] outcomes, long[] cells, int[] scratch) {
        long absent = 0;
        for (int word = 0; word < Layer.WORDS; word++) {
            if (cells[word] != 0) {
                long low = lookUpHalf(links, word * Long.SIZE, outcomes);
                long high = lookUpHalf(links, word * Long.SIZE + Integer.SIZE, outcomes);
                absent |= cells[word] & ~everyOtherBit(low >>> 1, high >>> 1);
                cells[word] &= everyOtherBit(low, high);
            }
        }
        return absent == 0;
    }

    private static long lookUpHalf(int[] links, int from, int[] outcomes) {
        long found = 0;
        for (int i = 0; i < Integer.SIZE; i++) {
            int link = links[from + i];
            found = found >>> 2 | (long) (outcomes[link >>> 4] >>> 2 * link) << Long.SIZE - 2;
        }
        return found;
    }

    private static long everyOtherBit(long low, long high) {
        long even = 0x5555555555555555L;
        return Long.compress(low, even) | Long.compress(high, even) << Integer.SIZE;
    }

    private Runnable rehearsal() {
        int[] links = new int[Patch.MAX_CELLS];
        int[] outcomes = new int[Page.OUTCOME_WORDS];
        int[] scratch = new int[Long.SIZE];
        long[] cells = CellBitmaps.empty();
        return () -> {
            for (int run = 0; run < 20; run++) {
                outcomes[0] = -(run & 1);
                lookUp(links, outcomes, CellBitmaps.fill(cells, 300), scratch);
            }
        };
    }
}
