package org.trixel.job;

import static org.trixel.model.time.Calendar.DAY_MILLIS;

import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.trixel.job.join.Join;
import org.trixel.job.join.TimeEligibility;
import org.trixel.model.cells.IngestUnit.Step;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.Durations;
import org.trixel.model.time.NoleapTime;
import org.trixel.model.time.TimeRange;

/**
 * Refuses a join between {@code noleap} datasets that has partners across a 29 February, but cannot pass over that day.
 * That takes a day more of halo, which most short reaches never need, and only the stored steps show whether one does.
 */
public record LeapDayReaches(Job job, BiFunction<Dataset, TimeRange, List<Step>> steps) {
    public void check() {
        for (Join join : job.joins()) {
            if (job.driver().schema().isNoleap()
                    && join.dataset().schema().isNoleap()
                    && join.eligibility() instanceof TimeEligibility.Within within
                    && within.millis() > 0
                    && !within.passesLeapDays()) {
                NoleapTime.leapDaysIn(job.time().widenedBy(within.millis()))
                        .filter(day -> isOfSwaths(join) || hasPartnersAcross(day, join, within))
                        .findFirst()
                        .ifPresent(day -> {
                            throw refusal(join, within, day);
                        });
            }
        }
    }

    private boolean isOfSwaths(Join join) {
        return job.driver().schema().geometry() instanceof Geometry.Swath
                || join.dataset().schema().geometry() instanceof Geometry.Swath;
    }

    private boolean hasPartnersAcross(TimeRange day, Join join, TimeEligibility.Within within) {
        TimeRange before = new TimeRange(day.start() - within.millis(), day.start());
        TimeRange after = new TimeRange(day.end(), day.end() + within.millis());
        return areClose(stampsOf(join.dataset(), before), drivingIn(after), within)
                || (!within.isBackward() && areClose(drivingIn(before), stampsOf(join.dataset(), after), within));
    }

    private static boolean areClose(LongStream earlier, LongStream later, TimeEligibility.Within within) {
        var last = earlier.max();
        var first = later.min();
        return last.isPresent()
                && first.isPresent()
                && first.getAsLong() - last.getAsLong() - DAY_MILLIS <= within.millis();
    }

    private LongStream drivingIn(TimeRange times) {
        return stampsOf(job.driver(), times.intersection(job.time()));
    }

    private LongStream stampsOf(Dataset dataset, TimeRange times) {
        return times.length() == 0
                ? LongStream.empty()
                : steps.apply(dataset, times).stream().mapToLong(Step::time).filter(times::contains);
    }

    private TrixelException refusal(Join join, TimeEligibility.Within within, TimeRange day) {
        int year = job.driver().schema().calendar().dateOf(day.start()).year();
        if (isOfSwaths(join)) {
            return new TrixelException(
                    ErrorCode.BAD_JOB,
                    "Join '%s' reaches across 29 February %d, which the noleap calendar lacks, and a join with a swath"
                            + " cannot pass over it. Give a 'time' that stays more than %s from that day.",
                    join.alias(),
                    year,
                    Durations.format(within.millis()));
        }
        return new TrixelException(
                ErrorCode.HALO_TOO_NARROW,
                "Join '%s' reaches across 29 February %d, which the noleap calendar lacks. To pass over that day it needs"
                        + " a wider halo. Widen it with 'trixel dataset alter %s --halo-time %s', or add 'halo: exchange'"
                        + " to the job.",
                join.alias(),
                year,
                join.dataset().name(),
                Durations.format(within.passingLeapDays().reachMillis()));
    }
}
