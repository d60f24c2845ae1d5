package org.trixel.job.group;

import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/** Bounds on a result's shape, whatever the federation's limits on bytes: its axes must fit in every node's memory. */
final class ResultLimits {
    private static final int MAX_AXIS = 1 << 22;
    private static final long MAX_GROUPS = 1L << 38;

    /** Their latitudes and longitudes travel in one message. */
    private static final int MAX_POSITIONS = 4_000_000;

    /** So that a key of a chunk of {@link SwathCells} fits in a long. */
    private static final int MAX_CATEGORIES_OF_A_CELL = 1 << 10;

    private ResultLimits() {}

    static void checkPositions(long cells) {
        if (cells > MAX_POSITIONS) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The result would be a curvilinear grid of %,d cells, and the limit is %,d. Group by 'degrees', or by a rectilinear 'grid'.",
                    cells,
                    MAX_POSITIONS);
        }
    }

    static int checkAxis(String name, long length) {
        if (length > MAX_AXIS) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The result's '%s' axis would have %,d values, and the limit is %,d. "
                            + "Use coarser groups, or narrow the job's 'time' or 'region'.",
                    name,
                    length,
                    MAX_AXIS);
        }
        return (int) length;
    }

    static int checkChunks(long count) {
        if (count > Integer.MAX_VALUE) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The result would be computed in %,d parts, and the limit is %,d. Use coarser groups, or fewer aggregates.",
                    count,
                    Integer.MAX_VALUE);
        }
        return (int) count;
    }

    /** @param count of the categories, or for a result by trixel of the categories of all periods */
    static void checkCategories(long count) {
        if (count > Integer.MAX_VALUE) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The result would have %,d or more groups at each place, and the limit is %,d. Use fewer groups in 'by'.",
                    count,
                    Integer.MAX_VALUE);
        }
    }

    static void checkValuesOfACell(int categories) {
        if (categories > MAX_CATEGORIES_OF_A_CELL) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "A result by cells would have %,d groups for each, and the limit is %,d. Use fewer groups in 'by'.",
                    categories,
                    MAX_CATEGORIES_OF_A_CELL);
        }
    }

    static void checkGroups(int periods, long spaceGroups) {
        if (spaceGroups > MAX_GROUPS / Math.max(1, periods)) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The result would have %,d periods of %,d groups each, and the limit is %,d groups in all. "
                            + "Use coarser groups, or narrow the job's 'time' or 'region'.",
                    periods,
                    spaceGroups,
                    MAX_GROUPS);
        }
    }
}
