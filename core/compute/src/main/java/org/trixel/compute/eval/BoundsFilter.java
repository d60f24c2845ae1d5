package org.trixel.compute.eval;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.trixel.job.Job;
import org.trixel.job.expression.Expression;
import org.trixel.job.group.Regridding;
import org.trixel.piece.Patch;

/**
 * Data skipping by zone maps: tells from the bounds of a patch's blocks, by interval arithmetic, that none of its cells
 * can pass a job's {@code where}. A scan then counts those cells, and reads none of their values. Immutable.
 */
public final class BoundsFilter {
    private final @Nullable Expression where;
    private final int join;

    private BoundsFilter(@Nullable Expression where, int join) {
        this.where = where;
        this.join = join;
    }

    /** For driving patches. It rules out none if the job needs even the cells that fail. */
    public static BoundsFilter ofDriver(Job job) {
        boolean needsAll = job.hasRunningValues() || job.spaceGroups() instanceof Regridding;
        return new BoundsFilter(
                job.where()
                        .filter(where -> !needsAll && reads(where, Expression.Value.DRIVER))
                        .orElse(null),
                Expression.Value.DRIVER);
    }

    /** For the patches of a join: it rules out those that no driving cell could pass with. */
    public static BoundsFilter ofPartners(Job job, int join) {
        return new BoundsFilter(job.where().filter(where -> reads(where, join)).orElse(null), join);
    }

    private static boolean reads(Expression condition, int join) {
        List<Expression.Value> values = ExpressionInputs.of(condition).values();
        return values.stream().anyMatch(value -> value.join() == join && !value.isSelectedPerVisit());
    }

    public boolean rulesOut(Patch patch) {
        if (where == null) {
            return false;
        }
        Function<Expression.Value, ValueRange> ranges = value -> value.join() == join && !value.isSelectedPerVisit()
                ? ValueRange.of(patch.bounds(value.layer()))
                : ValueRange.UNKNOWN;
        return !ValueRange.of(where, ranges).mayBeTrue();
    }
}
