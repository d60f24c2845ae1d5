package org.trixel.job;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.trixel.job.expression.Aggregate;
import org.trixel.job.expression.ComputeEntry;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.Expression.Value;
import org.trixel.job.group.StampRule;
import org.trixel.job.join.Reduce;
import org.trixel.model.cells.IngestUnit.Step;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

/**
 * Refuses a job that would add up several steps of a running total in one group, and so count the same rain many times.
 * A mean adds them up too.
 */
public final class RunningTotals {
    /** How far before the job's range the step before its first is sought. */
    private static final long LOOK_BACK_MILLIS = 400 * Calendar.DAY_MILLIS;

    private final Job job;
    private final AddedValues totals;
    private final BiFunction<Dataset, TimeRange, List<Step>> steps;

    private RunningTotals(Job job, BiFunction<Dataset, TimeRange, List<Step>> steps) {
        this.job = job;
        this.steps = steps;
        totals = new AddedValues(job, (variable, _) -> variable.holdsRunningTotals());
    }

    /** @param steps gives those that a dataset has in a range, at the job's snapshot, ascending and each once */
    public static void check(Job job, BiFunction<Dataset, TimeRange, List<Step>> steps) {
        RunningTotals check = new RunningTotals(job, steps);
        check.added().forEach(check::check);
    }

    private Stream<Value> added() {
        return totals.all().stream().filter(total -> isAdded(total) || joinAdds(total));
    }

    private void check(Value total) {
        long reach = totals.reachOf(total);
        Dataset dataset = totals.datasetOf(total);
        List<Step> read = steps.apply(dataset, job.time().widenedBy(reach));
        if (read.size() < 2) {
            return;
        }
        boolean joinMeetsSeveral = IntStream.range(1, read.size())
                .anyMatch(i -> read.get(i).time() - read.get(i - 1).time() <= 2 * reach);
        if ((joinAdds(total) && joinMeetsSeveral)
                || (isAdded(total) && driverHasSeveralTimes() && shareAPeriod(read, reach))) {
            throw new TrixelException(
                    ErrorCode.BAD_JOB,
                    "'%s.%s' holds running totals, and the job would add up several of their steps, which counts the"
                            + " same amount many times. %s",
                    total.alias(),
                    totals.variableOf(total).name(),
                    remedy(total, read));
        }
    }

    private String remedy(Value total, List<Step> read) {
        List<Value> added =
                added().filter(other -> other.join() == total.join()).toList();
        StepAmountsJob amounts = amountsOf(added, read);
        if (amounts.isSound()) {
            Stream<ComputeEntry> adding = job.entries().stream()
                    .filter(entry -> aggregatesOf(entry)
                            .anyMatch(aggregate -> added.stream().anyMatch(each -> adds(aggregate, each))));
            return offer(
                    amounts,
                    total.join() == Value.DRIVER
                            ? ""
                            : ", for that dataset's own cells, without the joins and conditions",
                    amounts.from(job.spec(), formulasOf(adding)));
        }
        return job.stageOf(amounts.dataset())
                .flatMap(stage -> new RunningTotals(stage.job(), steps)
                        .offerAsStage(stage.name(), amounts.variables(), job.spec()))
                .orElse("Take what came in each step first, in the job that reads the original totals.");
    }

    /** Where this job is a stage, whose entries of these names take each period's greatest total for that period's amount. */
    private Optional<String> offerAsStage(String stage, List<String> names, JobSpec reader) {
        List<ComputeEntry> entries = job.entries().stream()
                .filter(entry -> names.contains(entry.name()))
                .toList();
        List<Aggregate> aggregates =
                entries.stream().flatMap(this::aggregatesOf).toList();
        List<Value> kept = aggregates.stream().flatMap(totals::in).toList();
        List<Step> read = steps.apply(job.driver(), job.time());
        boolean areMaxima = aggregates.stream()
                .allMatch(each -> each instanceof Aggregate.Max
                        && totals.in(each).findAny().isPresent());
        if (!areMaxima || read.size() < 2 || kept.stream().anyMatch(total -> total.join() != Value.DRIVER)) {
            return Optional.empty();
        }
        return Optional.of(amountsOf(kept, read))
                .filter(StepAmountsJob::isSound)
                .map(amounts -> {
                    Map<String, String> sums = formulasOf(entries.stream());
                    sums.replaceAll((_, formula) -> formula.replaceAll("\\bmax(?=\\s*\\()", "sum"));
                    Map<String, Object> stages = reader.get("with").toMap();
                    stages.put(stage, amounts.from(job.spec(), sums));
                    Map<String, Object> whole = reader.toMap();
                    whole.put("with", stages);
                    return offer(amounts, ", over all the cells of each group of '%s'".formatted(stage), whole);
                });
    }

    private static String offer(StepAmountsJob amounts, String where, Map<String, Object> offered) {
        return "The job below adds what came in each step instead%s.%s\n%s"
                .formatted(where, amounts.caveat(), StepAmountsJob.textOf(offered));
    }

    /** @param added totals that are read by one alias */
    private StepAmountsJob amountsOf(List<Value> added, List<Step> read) {
        Value total = added.getFirst();
        Dataset dataset = totals.datasetOf(total);
        StampRule rule = StampRule.ofStatistics(dataset.schema(), job.formats().ofSnapshot());
        long start = job.timeGroups().range().start();
        List<Step> all = steps.apply(
                dataset,
                new TimeRange(
                        read.getFirst().time() - LOOK_BACK_MILLIS,
                        read.getLast().time() + 1));
        int earlier = (int) all.stream()
                .filter(step -> rule.timeOf(step, step.time()) < start)
                .count();
        return new StepAmountsJob(
                total.alias(),
                dataset,
                rule,
                added.stream()
                        .map(each -> totals.variableOf(each).name())
                        .distinct()
                        .toList(),
                all.subList(Math.clamp(earlier - 1, 0, all.size() - 2), all.size()),
                earlier > 0);
    }

    private boolean joinAdds(Value total) {
        return totals.reductionOverTime(total)
                .filter(reduce -> reduce == Reduce.SUM || reduce == Reduce.MEAN)
                .isPresent();
    }

    private boolean isAdded(Value total) {
        return job.aggregates().stream().anyMatch(aggregate -> adds(aggregate, total));
    }

    private boolean adds(Aggregate aggregate, Value total) {
        return (aggregate instanceof Aggregate.Sum
                        || aggregate instanceof Aggregate.Mean
                        || aggregate instanceof Aggregate.WeightedMean)
                && totals.in(aggregate).anyMatch(total::equals);
    }

    private boolean driverHasSeveralTimes() {
        return job.driver().schema().geometry() instanceof Geometry.Swath
                || totals.anyInOneGroup(steps.apply(job.driver(), job.time()), (_, _) -> true);
    }

    private Stream<Aggregate> aggregatesOf(ComputeEntry entry) {
        return IntStream.range(0, job.aggregates().size())
                .filter(index -> entry.expression().contains(new Expression.Aggregated(index)::equals))
                .mapToObj(job.aggregates()::get);
    }

    private Map<String, String> formulasOf(Stream<ComputeEntry> entries) {
        return entries.collect(Collectors.toMap(
                ComputeEntry::name,
                entry -> job.spec().get("compute").get(entry.name()).text()));
    }

    /** Whether two of the steps are within reach of one period. */
    private boolean shareAPeriod(List<Step> read, long reach) {
        TimeRange range = job.timeGroups().range();
        Map<Integer, Step> stepByPeriod = new HashMap<>();
        return read.stream().anyMatch(step -> {
            TimeRange reached = new TimeRange(totals.timeOf(step), totals.timeOf(step) + 1)
                    .widenedBy(reach)
                    .intersection(range);
            return reached.length() > 0
                    && LongStream.of(reached.start(), reached.end() - 1)
                            .anyMatch(time -> !stepByPeriod
                                    .computeIfAbsent(job.timeGroups().periodOf(time), _ -> step)
                                    .equals(step));
        });
    }
}
