package org.trixel.job;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.trixel.job.expression.Aggregate;
import org.trixel.job.expression.ComputeEntry;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.UnaryOperator;
import org.trixel.job.join.Match;
import org.trixel.job.join.Reduce;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Variable;
import org.trixel.model.result.ResultLayout;
import org.trixel.model.work.YieldPoint;

/** Works out the name for people, the units and the empty value of each entry of a job's result. */
final class EntryDescriber {
    private final Job job;
    private final EntryMarks marks;

    EntryDescriber(Job job, EntryMarks marks) {
        this.job = job;
        this.marks = marks;
    }

    ResultLayout.Entry describe(ComputeEntry entry) {
        YieldPoint.offer();
        double whenEmpty =
                entry.evaluate(index -> job.aggregates().get(index) instanceof Aggregate.Count ? 0 : Double.NaN);
        Aggregate bare = entry.expression() instanceof Expression.Aggregated(int index)
                ? job.aggregates().get(index)
                : null;
        Aggregate named = bare == null ? filledSum(entry.expression()) : bare;
        if (named != null && named.argument() instanceof Expression.Value value && !countsPartners(value)) {
            Optional<String> statistic = statisticInSameUnits(named);
            if (statistic.isPresent()) {
                Dataset dataset = datasetOf(value);
                Variable variable = dataset.schema()
                        .variablesOf(job.formulas().anyLayerOf(value))
                        .getFirst();
                String ofVariable = dataset.metadata().longName(variable.name());
                String longName = ofVariable.isBlank() ? entry.text() : statistic.get() + " of " + ofVariable;
                return new ResultLayout.Entry(
                        entry.name(),
                        entry.text(),
                        longName,
                        variable.units(),
                        false,
                        whenEmpty,
                        marks.samplingOf(entry));
            }
        }
        return new ResultLayout.Entry(
                entry.name(),
                entry.text(),
                entry.text(),
                "",
                bare instanceof Aggregate.Count,
                whenEmpty,
                marks.samplingOf(entry));
    }

    /** The sum in {@code if(missing(sum(x)), 0, sum(x))}, which may itself be masked. That is how xarray adds. */
    private @Nullable Aggregate filledSum(Expression entry) {
        if (job.formats().isBeforeFormat9() || !(entry instanceof Expression.If(var test, var then, var otherwise))) {
            return null;
        }
        if (otherwise.equals(new Expression.Constant(Double.NaN))) {
            return filledSum(then);
        }
        return test.equals(new Expression.Unary(UnaryOperator.MISSING, otherwise))
                        && then.equals(new Expression.Constant(0))
                        && otherwise instanceof Expression.Aggregated(int index)
                        && job.aggregates().get(index) instanceof Aggregate.Sum sum
                ? sum
                : null;
    }

    /** The name of an aggregate whose value has its argument's units. */
    static Optional<String> statisticInSameUnits(Aggregate aggregate) {
        return Optional.ofNullable(
                switch (aggregate) {
                    case Aggregate.Min _ -> "min";
                    case Aggregate.Max _ -> "max";
                    case Aggregate.Sum _ -> "sum";
                    case Aggregate.Mean _, Aggregate.WeightedMean _ -> "mean";
                    case Aggregate.StandardDeviation _ -> "std";
                    case Aggregate.Quantile _, Aggregate.InterpolatedQuantile _ -> "quantile";
                    case Aggregate.AtMax _ -> "at_max";
                    case Aggregate.AtMin _ -> "at_min";
                    case Aggregate.Count _,
                            Aggregate.Variance _,
                            Aggregate.Covariance _,
                            Aggregate.Slope _,
                            Aggregate.Correlation _ -> null;
                });
    }

    private boolean countsPartners(Expression.Value value) {
        return value.join() != Expression.Value.DRIVER
                && job.joins().get(value.join()).match() instanceof Match.Reducing match
                && match.reduce() == Reduce.COUNT;
    }

    private Dataset datasetOf(Expression.Value value) {
        return value.join() == Expression.Value.DRIVER
                ? job.driver()
                : job.joins().get(value.join()).dataset();
    }
}
