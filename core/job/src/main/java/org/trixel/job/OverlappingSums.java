package org.trixel.job;

import com.google.common.collect.Iterables;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.trixel.job.expression.Aggregate;
import org.trixel.job.expression.Expression.Value;
import org.trixel.job.group.StampRule;
import org.trixel.job.join.Reduce;
import org.trixel.model.cells.IngestUnit.Step;
import org.trixel.model.dataset.Accumulation;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.TimeRange;

/**
 * Refuses a job that would add up sums whose bounds overlap, such as each hour's rain of the last 24 hours. No single
 * file need show the overlap, so the stored steps are asked. A mean of such sums is sound.
 */
public final class OverlappingSums {
    /** Bounds that a file keeps as fractions of a day are not exact, so a smaller part of a step does not count. */
    private static final int LEAST_OVERLAP_IN = 100;

    private final Job job;
    private final AddedValues sums;
    private final HiddenOverlaps steps;

    private OverlappingSums(Job job, HiddenOverlaps steps) {
        this.job = job;
        this.steps = steps;
        sums = steps.sumsOf(job);
    }

    /** @param steps as for {@link RunningTotals#check} */
    public static void check(Job job, BiFunction<Dataset, TimeRange, List<Step>> steps) {
        OverlappingSums check = new OverlappingSums(job, new HiddenOverlaps(steps));
        check.sums.all().forEach(check::check);
    }

    static boolean isSum(Variable variable, Dataset dataset) {
        Schema schema = dataset.schema();
        String method = variable.sampling().method();
        return schema.accumulation().isPresent()
                && (method.isEmpty() ? schema.isStatistic(variable) : method.endsWith("sum"));
    }

    private void check(Value sum) {
        boolean joinAdds = sums.reductionOverTime(sum).equals(Optional.of(Reduce.SUM));
        boolean jobAdds = !(job.driver().schema().geometry() instanceof Geometry.Swath)
                && job.aggregates().stream()
                        .anyMatch(aggregate -> aggregate instanceof Aggregate.Sum
                                && sums.in(aggregate).anyMatch(sum::equals));
        if (!joinAdds && !jobAdds) {
            return;
        }
        long reach = sums.reachOf(sum);
        List<Step> read = steps.stepsOf(sums, sum, 0);
        OptionalInt second = IntStream.range(1, read.size())
                .filter(i -> overlap(read.get(i - 1), read.get(i)))
                .findFirst();
        if (second.isEmpty()) {
            return;
        }
        Step step = read.get(second.getAsInt());
        if (joinAdds && step.time() - read.get(second.getAsInt() - 1).time() <= 2 * reach) {
            throw refusal(sum, step, "Join with a shorter 'within', so that each cell meets one step.");
        }
        boolean drives = sum.join() == Value.DRIVER;
        long length = step.bounds().length();
        BiPredicate<Step, Step> clash = drives ? OverlappingSums::overlap : closerThan(length);
        List<Step> driving = drives ? read : steps.stepsOf(job.driver(), job.time());
        if (jobAdds && sums.anyInOneGroup(driving, clash)) {
            throw refusal(
                    sum,
                    step,
                    steps.isHidden(sums, sum)
                            ? "Take amounts that follow each other first, in the job that reads the original ones."
                            : "The job below takes only steps that follow each other.\n"
                                    + offered(driving, clash, drives));
        }
    }

    /** It begins with the first step that lies wholly in the job's range. */
    private String offered(List<Step> driving, BiPredicate<Step, Step> clash, boolean drives) {
        List<Step> taken = sums.taken(driving);
        long start = job.timeGroups().range().start();
        int first = drives
                ? Math.max(0, Iterables.indexOf(taken, step -> step.bounds().start() >= start))
                : 0;
        BitSet chosen = new BitSet();
        for (int step = first; step < taken.size(); step++) {
            chosen.set(step, step == first || !clash.test(taken.get(chosen.length() - 1), taken.get(step)));
        }
        String condition = StepCondition.of(
                        taken,
                        chosen::get,
                        job.driver().schema(),
                        StampRule.ofStatistics(
                                job.driver().schema(), job.formats().ofSnapshot()))
                .orElseThrow();
        Map<String, Object> offered = job.spec().toMap();
        offered.merge("where", condition, "(%s) and (%s)"::formatted);
        return StepAmountsJob.textOf(offered);
    }

    static BiPredicate<Step, Step> closerThan(long length) {
        return (one, next) -> next.time() - one.time() < length - length / LEAST_OVERLAP_IN;
    }

    static boolean overlap(Step one, Step other) {
        return one.bounds().intersection(other.bounds()).length()
                > other.bounds().length() / LEAST_OVERLAP_IN;
    }

    private TrixelException refusal(Value sum, Step step, String remedy) {
        return new TrixelException(
                ErrorCode.BAD_JOB,
                "'%s.%s' holds sums over %s that overlap, and the job would add them up, which counts the same amount many times. %s",
                sum.alias(),
                sums.variableOf(sum).name(),
                Accumulation.describe(step.bounds().length()),
                remedy);
    }
}
