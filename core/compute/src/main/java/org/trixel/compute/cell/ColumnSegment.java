package org.trixel.compute.cell;

/**
 * A run of neighbouring driving columns whose partner columns ascend within one block, or all lie outside the partner's
 * grid. It holds the bit masks that translate a 64-bit row of the partner's block into a row of the driving patch
 * ({@link #expand}), and back ({@link #contract}).
 *
 * @param columns the driving columns
 * @param blockColumn the partner's block in its first row of blocks, or {@link RowMap#OUTSIDE}
 * @param used the partner columns that any of them maps to
 * @param starts for each of those, the first driving column that maps to it
 * @param ends and the one after the last
 * @param skips whether there are partner columns between those that are used
 * @param moves unless it skips, {@link #expand} as a shift network. Once the first used column has been shifted to bit 0,
 *     the bits of mask {@code i} take those {@code 1 << i} below them, from the last mask to the first.
 */
record ColumnSegment(long columns, int blockColumn, long used, long starts, long ends, boolean skips, long[] moves) {
    private static final int SHIFTS = 6;

    /** @param sources for each driving column, the partner's in its block */
    static ColumnSegment of(int blockColumn, int[] sources, int first, int end) {
        long columns = -1L >>> first - end << first;
        long used = 0;
        long starts = 0;
        for (int column = first; column < end; column++) {
            starts |= (~used >>> sources[column] & 1) << column;
            used |= 1L << sources[column];
        }
        long ends = starts & starts - 1 | columns + Long.lowestOneBit(columns);
        boolean skips = sources[end - 1] - sources[first] >= Long.bitCount(used);
        long[] moves = new long[SHIFTS];
        // Distances grow by at most one from column to column, so two paths that meet have come the same way.
        for (int column = first; !skips && column < end; column++) {
            int distance = column - (sources[column] - sources[first]);
            for (int i = 0; i < SHIFTS; i++) {
                moves[i] |= (distance >> i & 1L) << column - (distance & (1 << i) - 1);
            }
        }
        return new ColumnSegment(columns, blockColumn, used, starts, ends, skips, moves);
    }

    /** Subtracting the start of a run from its end sets all of its bits. An end at 64 is lost, to the same effect. */
    long expand(long partnerRow) {
        long packed = Long.compress(partnerRow, used);
        return Long.expand(packed, ends) - Long.expand(packed, starts);
    }

    /** The partner columns of some driving ones. Adding ones to a run carries any of its bits into its last. */
    long contract(long drivingRow) {
        long lasts = ends >>> 1 | Long.highestOneBit(columns);
        long rest = columns & ~lasts;
        return Long.expand(Long.compress((drivingRow & rest) + rest | drivingRow, lasts), used);
    }
}
