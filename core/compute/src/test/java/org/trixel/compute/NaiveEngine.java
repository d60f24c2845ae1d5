package org.trixel.compute;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.trixel.job.Job;
import org.trixel.job.expression.Aggregate;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.TimeField;
import org.trixel.job.group.GroupLattice;
import org.trixel.job.group.Regridding;
import org.trixel.job.group.SpaceGroups;
import org.trixel.job.group.SwathCells;
import org.trixel.job.join.Join;
import org.trixel.mesh.Htm;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.time.Calendar;

/** The oracle for the whole engine: one cell at a time, no tiles, every value kept, and sums in {@link BigDecimal}. */
final class NaiveEngine {
    private final Job job;
    private final Map<String, Archive> archives;
    private final Map<Answer.Group, List<ToDoubleFunction<Expression.Input>>> kept = new HashMap<>();
    private final Map<String, Long> unmatched = new HashMap<>();
    private long cellsScanned;

    private NaiveEngine(Job job, Map<String, Archive> archives) {
        this.job = job;
        this.archives = archives;
        job.joins().forEach(join -> unmatched.put(join.alias(), 0L));
    }

    static Answer run(Job job, Map<String, Archive> archives) {
        NaiveEngine engine = new NaiveEngine(job, archives);
        for (Archive.Field field :
                requireNonNull(archives.get(job.driver().name())).fields()) {
            for (int cell = 0; cell < field.times().length; cell++) {
                engine.visit(field, cell);
            }
        }
        Map<Answer.Group, List<Double>> groups = new HashMap<>();
        engine.kept.forEach((group, cells) -> groups.put(
                group,
                job.entries().stream()
                        .map(entry -> entry.evaluate(
                                index -> finite(aggregate(job.aggregates().get(index), cells)) + 0.0))
                        .toList()));
        return Answer.of(job, groups, engine.cellsScanned, engine.unmatched);
    }

    private void visit(Archive.Field field, int cell) {
        int latitude = field.latitudes()[cell];
        int longitude = field.longitudes()[cell];
        long time = field.times()[cell];
        if (!job.time().contains(time) || !job.region().contains(latitude, longitude)) {
            return;
        }
        if (job.spaceGroups() instanceof GroupLattice lattice && lattice.groupOf(latitude, longitude) < 0) {
            return;
        }
        cellsScanned++;
        List<double[]> partners = job.joins().stream()
                .map(join -> partner(join, latitude, longitude, time))
                .toList();
        IntStream.range(0, job.formulas().loops().visits()).forEach(visit -> {
            ToDoubleFunction<Expression.Input> inputs = input -> switch (input) {
                case Expression.Value(var _, int join, int layer) ->
                    join < 0 ? field.layers().get(layer).value(cell) : partners.get(join)[layer];
                case Expression.Latitude _ -> latitude / 1e6;
                case Expression.OfTime(TimeField timeField) -> timeField.of(time, Calendar.STANDARD);
                case Expression.LoopVariable variable -> job.formulas().loops().valueOf(variable, visit);
                default -> longitude / 1e6;
            };
            int category = job.grouping().by().categoryOf(inputs);
            if (category >= 0
                    && job.where()
                            .map(where -> Math.abs(where.evaluate(inputs)) > 0)
                            .orElse(true)) {
                int slice =
                        job.timeGroups().periodOf(time) * job.grouping().by().count() + category;
                forEachGroup(
                        latitude,
                        longitude,
                        space -> kept.computeIfAbsent(new Answer.Group(slice, space), _ -> new ArrayList<>())
                                .add(inputs));
            }
        });
    }

    private void forEachGroup(int latitude, int longitude, LongConsumer group) {
        switch (job.spaceGroups()) {
            case SpaceGroups.CurvilinearCells _, SwathCells _, Regridding _ ->
                throw new AssertionError("Only the reference has these");
            case SpaceGroups.Whole _ -> group.accept(0);
            case GroupLattice lattice -> group.accept(lattice.groupOf(latitude, longitude));
            case SpaceGroups.Trixels(int level) -> group.accept(Htm.idOf(latitude, longitude, level));
            case SpaceGroups.Regions regions -> regions.forEachAt(latitude, longitude, group::accept);
        }
    }

    private double[] partner(Join join, int latitude, int longitude, long time) {
        GridExtents extents =
                GridExtents.of((RectilinearGrid) join.dataset().schema().geometry());
        int row = extents.rowOf(latitude);
        int column = extents.columnOf(longitude);
        Archive.Field best = null;
        for (Archive.Field field :
                requireNonNull(archives.get(join.dataset().name())).fields()) {
            IngestUnit.Step step = (IngestUnit.Step) field.unit();
            if (join.eligibility().admits(time, step.time(), step.bounds())
                    && (best == null || Math.abs(step.time() - time) < Math.abs(best.times()[0] - time))) {
                best = field;
            }
        }
        if (best == null || row < 0 || column < 0) {
            unmatched.merge(join.alias(), 1L, Long::sum);
            return new double[] {Double.NaN, Double.NaN};
        }
        int cell = row * best.columns() + column;
        return new double[] {
            best.layers().get(0).value(cell), best.layers().get(1).value(cell)
        };
    }

    private static double aggregate(Aggregate aggregate, List<ToDoubleFunction<Expression.Input>> cells) {
        double[] values = cells.stream()
                .mapToDouble(aggregate.argument()::evaluate)
                .filter(Double::isFinite)
                .sorted()
                .toArray();
        int n = values.length;
        if (n == 0) {
            return aggregate instanceof Aggregate.Count ? 0 : Double.NaN;
        }
        return switch (aggregate) {
            case Aggregate.Count _ -> n;
            case Aggregate.Min _ -> values[0];
            case Aggregate.Max _ -> values[n - 1];
            case Aggregate.Sum _ -> sum(Arrays.stream(values));
            case Aggregate.Mean _ -> sum(Arrays.stream(values)) / n;
            case Aggregate.Variance _ -> variance(values);
            case Aggregate.StandardDeviation _ -> Math.sqrt(variance(values));
            case Aggregate.Quantile(var _, double q) -> values[(int) Math.max(1, Math.ceil(q * n)) - 1];
            case Aggregate.InterpolatedQuantile(var _, double q, var method) -> {
                double h = method.position(q, n);
                int i = (int) h;
                yield h == i ? values[i] : values[i] + (h - i) * (values[i + 1] - values[i]);
            }
            case Aggregate.OfPairs pairs -> ofPairs(pairs, cells);
            case Aggregate.WeightedMean(Expression x, Expression w) -> {
                var used = cells.stream()
                        .filter(cell -> Double.isFinite(x.evaluate(cell) * w.evaluate(cell)))
                        .toList();
                yield sum(used.stream().mapToDouble(cell -> x.evaluate(cell) * w.evaluate(cell)))
                        / sum(used.stream().mapToDouble(w::evaluate));
            }
        };
    }

    private static double sum(DoubleStream values) {
        return finite(values.mapToObj(BigDecimal::new)
                .reduce(BigDecimal.ZERO, BigDecimal::add)
                .doubleValue());
    }

    private static double ofPairs(Aggregate.OfPairs aggregate, List<ToDoubleFunction<Expression.Input>> cells) {
        var used = cells.stream()
                .filter(cell -> aggregate.arguments().stream().allMatch(each -> Double.isFinite(each.evaluate(cell))))
                .toList();
        double[] x = used.stream().mapToDouble(aggregate.argument()::evaluate).toArray();
        double[] y = used.stream().mapToDouble(aggregate.second()::evaluate).toArray();
        return switch (aggregate) {
            case Aggregate.Covariance _ -> covariance(x, y);
            case Aggregate.Slope _ -> quotient(spread(x, y), spread(y, y));
            case Aggregate.Correlation _ -> covariance(x, y) / (Math.sqrt(variance(x)) * Math.sqrt(variance(y)));
            case Aggregate.AtMax _ -> leastAt(x, y, Arrays.stream(y).max().orElse(0));
            case Aggregate.AtMin _ -> leastAt(x, y, Arrays.stream(y).min().orElse(0));
        };
    }

    private static double leastAt(double[] values, double[] keys, double key) {
        return IntStream.range(0, keys.length)
                .filter(i -> keys[i] == key)
                .mapToDouble(i -> values[i])
                .min()
                .orElse(Double.NaN);
    }

    private static double variance(double[] values) {
        return covariance(values, values);
    }

    private static double covariance(double[] x, double[] y) {
        return quotient(spread(x, y), BigDecimal.valueOf(x.length).pow(2));
    }

    private static BigDecimal spread(double[] x, double[] y) {
        BigDecimal ofX = BigDecimal.ZERO;
        BigDecimal ofY = BigDecimal.ZERO;
        BigDecimal products = BigDecimal.ZERO;
        for (int i = 0; i < x.length; i++) {
            ofX = ofX.add(new BigDecimal(x[i]));
            ofY = ofY.add(new BigDecimal(y[i]));
            products = products.add(new BigDecimal(x[i]).multiply(new BigDecimal(y[i])));
        }
        return products.multiply(BigDecimal.valueOf(x.length)).subtract(ofX.multiply(ofY));
    }

    private static double quotient(BigDecimal above, BigDecimal below) {
        MathContext digits = new MathContext(above.precision() + below.precision() + 80);
        return below.signum() == 0
                ? Double.NaN
                : finite(above.divide(below, digits).doubleValue());
    }

    private static double finite(double value) {
        return Double.isFinite(value) ? value : Double.NaN;
    }
}
