package org.trixel.piece.codec;

/**
 * A zone map: what a piece's index says of the values in one block, so that a scan can skip the block unread. It may
 * allow for values that the block does not have, and never leaves one out.
 *
 * @param least no value of a non-zero bitmap is below it. It is above {@code greatest} if there are none.
 * @param mayHaveZero whether a cell may be in neither bitmap, and so +0
 */
public record BlockBounds(float least, float greatest, boolean mayHaveMissing, boolean mayHaveZero) {
    public static final BlockBounds UNKNOWN =
            new BlockBounds(Float.NEGATIVE_INFINITY, Float.POSITIVE_INFINITY, true, true);

    /** Of no cell at all. */
    public static final BlockBounds EMPTY =
            new BlockBounds(Float.POSITIVE_INFINITY, Float.NEGATIVE_INFINITY, false, false);

    /** Rounds outwards. NaN stands for an unknown bound. */
    public static BlockBounds around(double least, double greatest, boolean mayHaveMissing, boolean mayHaveZero) {
        float low = Double.isNaN(least) ? Float.NEGATIVE_INFINITY : (float) least;
        float high = Double.isNaN(greatest) ? Float.POSITIVE_INFINITY : (float) greatest;
        return new BlockBounds(
                low > least ? Math.nextDown(low) : low,
                high < greatest ? Math.nextUp(high) : high,
                mayHaveMissing,
                mayHaveZero);
    }

    public boolean mayHaveNonZeros() {
        return least <= greatest;
    }

    public BlockBounds span(BlockBounds other) {
        return new BlockBounds(
                Math.min(least, other.least),
                Math.max(greatest, other.greatest),
                mayHaveMissing || other.mayHaveMissing,
                mayHaveZero || other.mayHaveZero);
    }

    public BlockBounds intersection(BlockBounds other) {
        return new BlockBounds(
                Math.max(least, other.least),
                Math.min(greatest, other.greatest),
                mayHaveMissing && other.mayHaveMissing,
                mayHaveZero && other.mayHaveZero);
    }

    public boolean covers(BlockBounds other) {
        return least <= other.least
                && greatest >= other.greatest
                && (mayHaveMissing || !other.mayHaveMissing)
                && (mayHaveZero || !other.mayHaveZero);
    }
}
