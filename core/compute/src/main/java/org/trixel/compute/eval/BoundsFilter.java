package org.trixel.compute.eval;

import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.trixel.job.Job;
import org.trixel.job.expression.Expression;
import org.trixel.job.group.Regridding;
import org.trixel.piece.Patch;
import org.trixel.piece.codec.BlockBounds;

/**
 * Data skipping by zone maps: tells from the bounds of a patch's blocks, by interval arithmetic, that none of its cells
 * can pass a job's {@code where}. A scan then counts those cells, and reads none of their values. Thread-safe.
 */
public final class BoundsFilter {
    private final @Nullable Expression where;
    private final int join;
    private final int[] layers;

    /** Wider bounds pass too, which spares most patches the arithmetic. A race only loses a narrower one. */
    private @Nullable BlockBounds narrowestPassed;

    BoundsFilter(@Nullable Expression where, int join) {
        this.layers = where == null ? new int[0] : layersRead(where, join);
        this.where = layers.length == 0 ? null : where;
        this.join = join;
    }

    /** For driving patches. It rules out none if the job needs even the cells that fail. */
    public static BoundsFilter ofDriver(Job job) {
        boolean needsAll = job.hasRunningValues() || job.spaceGroups() instanceof Regridding;
        return new BoundsFilter(job.where().filter(_ -> !needsAll).orElse(null), Expression.Value.DRIVER);
    }

    /** For the patches of a join, or of the driver, and any condition. */
    public static BoundsFilter of(Expression condition, int join) {
        return new BoundsFilter(condition, join);
    }

    /** For the patches of a join: it rules out those that no driving cell could pass with. */
    public static BoundsFilter ofPartners(Job job, int join) {
        return new BoundsFilter(job.where().orElse(null), join);
    }

    private static int[] layersRead(Expression condition, int join) {
        List<Expression.Value> values = ExpressionInputs.of(condition).values();
        return values.stream()
                .filter(value -> value.join() == join && !value.isSelectedPerVisit())
                .mapToInt(Expression.Value::layer)
                .distinct()
                .toArray();
    }

    public boolean rulesOut(Patch patch) {
        return rulesOutWithin(patch::bounds);
    }

    boolean rulesOutWithin(IntFunction<BlockBounds> boundsOfLayer) {
        if (where == null) {
            return false;
        }
        if (layers.length > 1) {
            return !mayPass(where, boundsOfLayer);
        }
        BlockBounds bounds = boundsOfLayer.apply(layers[0]);
        BlockBounds known = narrowestPassed;
        if (known != null && bounds.covers(known)) {
            return false;
        }
        if (!mayPass(where, _ -> bounds)) {
            return true;
        }
        BlockBounds common = known == null ? bounds : known.intersection(bounds);
        narrowestPassed = known == null || mayPass(where, _ -> common) ? common : bounds;
        return false;
    }

    private boolean mayPass(Expression condition, IntFunction<BlockBounds> boundsOfLayer) {
        Function<Expression.Value, ValueRange> ranges = value -> value.join() == join && !value.isSelectedPerVisit()
                ? ValueRange.of(boundsOfLayer.apply(value.layer()))
                : ValueRange.UNKNOWN;
        return ValueRange.of(condition, ranges).mayBeTrue();
    }
}
