package org.trixel.node.save;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.trixel.catalog.view.CatalogView;
import org.trixel.job.Job;
import org.trixel.job.Stage;
import org.trixel.job.group.StampRule;
import org.trixel.job.group.StepPeriods;
import org.trixel.job.join.Join;
import org.trixel.job.join.TimeEligibility;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.time.TimeRange;
import org.trixel.node.data.UnitsRead;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.SaveProto;
import org.trixel.protocol.v1.SaveProto.Read;
import org.trixel.protocol.v1.SaveProto.Rule;

/** Works out what the catalog records of a save: which steps it replaces, and what its job could have read. */
record SaveDescriber(CatalogView catalog, JobPlan plan) {
    SaveProto describe(Dataset target) {
        SaveProto.Builder save = SaveProto.newBuilder()
                .setJob(plan.id().text())
                .setText(plan.record().getText())
                .setSnapshot(plan.snapshot());
        if (!plan.job().driver().schema().isTimeless()) {
            save.setTime(ModelWire.encode(plan.job().timeGroups().range()));
        }
        if (!target.schema().isTimeless()) {
            save.setReplacedSteps(ModelWire.encode(stampsReplaced(target)));
        }
        Set<Read> reads = new LinkedHashSet<>();
        plan.withInputs().forEach(each -> addReads(each, reads));
        // One that only lends its grid is read at no time.
        plan.record().getDatasetsList().stream()
                .filter(id -> reads.stream().map(Read::getDataset).noneMatch(id::equals))
                .forEach(id -> save.addReadsBuilder().setDataset(id));
        return save.addAllReads(reads).build();
    }

    /** A mean that is stamped with its end belongs to the range before its stamp. */
    private TimeRange stampsReplaced(Dataset target) {
        TimeRange range = plan.job().timeGroups().range();
        if (!(plan.job().timeGroups() instanceof StepPeriods) || ruleOf(plan.job()) == Rule.STAMPS) {
            return range;
        }
        long[] own = stampsOf(target, range, Rule.BEFORE_END);
        long start = LongStream.of(stampsOf(target, range, Rule.STAMPS))
                .filter(stamp -> Arrays.binarySearch(own, stamp) < 0)
                .map(ofEarlierStep -> ofEarlierStep + 1)
                .reduce(own.length > 0 && own[0] == range.start() ? range.start() : range.start() + 1, Math::max);
        return new TimeRange(start, Math.max(range.end(), own.length == 0 ? start : own[own.length - 1] + 1));
    }

    /** Whether a job's driver, which must be stored, has cells at some times. */
    boolean hasCells(Job job, TimeRange times) {
        return UnitsRead.of(catalog, job.driver(), readOf(job.driver(), times, ruleOf(job)), plan.snapshot())
                        .keys()
                        .length
                > 0;
    }

    private long[] stampsOf(Dataset target, TimeRange times, Rule rule) {
        return UnitsRead.of(catalog, target, readOf(target, times, rule), catalog.version())
                .keys();
    }

    private void addReads(JobPlan part, Set<Read> reads) {
        Job job = part.job();
        TimeRange range = job.timeGroups().range();
        Optional<Stage> drivingStage = part.planOf(job.driver()).flatMap(JobPlan::stage);
        LongStream steps;
        if (drivingStage.isPresent()) {
            steps = drivingStage
                    .get()
                    .stepsIn(job.time())
                    .mapToObj(drivingStage.get()::step)
                    .filter(step -> range.contains(job.grouping().stamps().timeOf(step, step.time())))
                    .mapToLong(IngestUnit.Step::time);
        } else {
            steps = LongStream.of(add(job.driver(), range, ruleOf(job), reads));
        }
        TimeRange stamps = ruleOf(job) == Rule.STAMPS
                ? range
                : new TimeRange(range.start(), steps.map(stamp -> stamp + 1).reduce(range.end(), Math::max));
        for (Join join : job.joins()) {
            if (job.stageOf(join.dataset()).isEmpty()) {
                var _ = switch (join.eligibility()) {
                    case TimeEligibility.Always _ -> add(join.dataset(), TimeRange.ALWAYS, Rule.STAMPS, reads);
                    case TimeEligibility.Bounds _ -> add(join.dataset(), range, Rule.BOUNDS, reads);
                    case TimeEligibility.Within within ->
                        add(
                                join.dataset(),
                                new TimeRange(within.earliest(stamps.start()), within.latest(stamps.end())),
                                Rule.STAMPS,
                                reads);
                };
            }
        }
    }

    /** Returns the keys of the units that it covers. */
    private long[] add(Dataset dataset, TimeRange times, Rule rule, Set<Read> reads) {
        Read read = readOf(dataset, times.intersection(TimeRange.ALWAYS), rule);
        long[] keys = UnitsRead.of(catalog, dataset, read, plan.snapshot()).keys();
        reads.add(read.toBuilder().setUnits(keys.length).build());
        return keys;
    }

    private static Read readOf(Dataset dataset, TimeRange times, Rule rule) {
        return Read.newBuilder()
                .setDataset(dataset.id().toString())
                .setTimes(ModelWire.encode(times))
                .setRule(rule)
                .build();
    }

    private static Rule ruleOf(Job job) {
        return job.grouping().stamps() == StampRule.AS_STAMPED ? Rule.STAMPS : Rule.BEFORE_END;
    }
}
