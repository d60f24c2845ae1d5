package org.trixel.compute.point;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import org.trixel.compute.eval.LayerCondition;
import org.trixel.job.join.Join;
import org.trixel.piece.Patch;

/**
 * Up to {@link #CELLS} partner cells at one step, which the links of a {@link PartnerLinker} point into: a block of a
 * grid, or a patch of a swath. It caches its decoded layers and the outcomes of conditions, so each is computed once,
 * however many driving cells look at the page.
 */
abstract class PartnerPage {
    static final int CELLS = Patch.MAX_CELLS;

    /** Of the outcomes of a test: two bits for each cell. */
    static final int OUTCOME_WORDS = 2 * CELLS / Integer.SIZE;

    /** The lower bit of each outcome says that the cell has passed, and the higher one that the tile has the cell. */
    static final int PASSED = 0x55555555;

    static final int PRESENT = ~PASSED;

    /** Marks an offset for which the tile has no cell. No value is infinite. */
    static final double ABSENT = Double.POSITIVE_INFINITY;

    /** A condition may have thousands of parts. */
    private static final int MAX_TESTS_KEPT = 16;

    private final IdentityHashMap<LayerCondition, int[]> outcomes = new IdentityHashMap<>(1);
    private final Map<Integer, double[]> values = new HashMap<>(2);

    /** Roughly the most that one holds for a join. */
    static long bytesOf(Join join) {
        return 2048 + (long) Double.BYTES * CELLS * join.layers().length;
    }

    /** Sets the offsets that the tile has cells for, and those of them that pass. */
    abstract void test(LayerCondition test, long[] present, long[] passed);

    /** By offset. */
    abstract double[] decode(int layer);

    final int[] outcomes(LayerCondition test) {
        int[] known = outcomes.get(test);
        if (known == null) {
            known = interleave(test);
            if (outcomes.size() < MAX_TESTS_KEPT) {
                outcomes.put(test, known);
            }
        }
        return known;
    }

    final double[] values(int layer) {
        return values.computeIfAbsent(layer, this::decode);
    }

    private int[] interleave(LayerCondition test) {
        long[] present = CellBitmaps.empty();
        long[] passed = CellBitmaps.empty();
        test(test, present, passed);
        int[] words = new int[OUTCOME_WORDS];
        for (int word = 0; word < words.length; word++) {
            words[word] = Integer.expand((int) (passed[word / 4] >>> 16 * word), PASSED)
                    | Integer.expand((int) (present[word / 4] >>> 16 * word), PRESENT);
        }
        return words;
    }
}
