package org.trixel.compute.match;

import org.trixel.piece.Patch;

/**
 * A spatial join on the general path: finds the partners of driving cells for one join in one tile, and gives their
 * values. {@code JoinMatchers} picks the implementation, and {@code PlainScanner} calls it. Used by one thread at a
 * time.
 */
public interface JoinMatcher {

    /** Prepares what is the same at every step of a driving patch. */
    Partners partnersOf(Patch driver);

    interface Partners {
        /**
         * Finds the partners of some driving cells.
         *
         * @param cells the first {@code count} entries are the driving cells asked for, ascending
         * @param values receives, at {@code [k][i]}, the join's k-th layer for {@code cells[i]}: the partner's value
         *     or the reduction of the partners' values, with NaN for missing
         * @return how many of the cells have no partner
         */
        int gather(int step, int[] cells, int count, double[][] values);
    }
}
