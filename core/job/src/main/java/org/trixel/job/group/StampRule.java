package org.trixel.job.group;

import static org.trixel.model.time.Calendar.DAY_MILLIS;

import java.time.LocalDate;
import java.time.Month;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.JobFormulas;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

/**
 * The time that a job takes a driving step to have, given its <i>stamp</i>, which is the time that was stored. Many
 * models stamp January's mean with the end of its bounds, 1 February. A job takes such a step as one millisecond
 * earlier, for its range, its periods and its joins by bounds. Other joins measure from the stamp.
 *
 * <p>A {@code noleap} model's 28 February ends on 1 March. So in a leap year, a step that is stamped with that end is
 * taken as the 28th's last millisecond. In a dataset that does not record that calendar, only a step that begins on the
 * 28th shows it.
 */
public enum StampRule {
    /** No step moves. */
    AS_STAMPED,
    /** The job reads statistics over the steps' bounds, such as means or sums. */
    BEFORE_END,
    /** It reads instantaneous variables too, and is refused at a step where the two rules give different answers. */
    MIXED,
    /** As those two, in a calendar whose years are all alike. */
    BEFORE_END_IN_EQUAL_YEARS,
    MIXED_IN_EQUAL_YEARS,
    /** As those two, for a dataset that is known to have no 29 February. */
    BEFORE_END_IN_NOLEAP,
    MIXED_IN_NOLEAP;

    private static final String POINT = "point";

    /** A job that reads nothing of its driver goes by what it reads of the same dataset through joins. */
    public static StampRule of(Dataset driver, List<Dataset> joined, JobFormulas formulas, int format) {
        Schema schema = driver.schema();
        int[] own = formulas.layersOf(Expression.Value.DRIVER);
        StampRule rule = of(
                schema,
                own.length > 0
                        ? own
                        : IntStream.range(0, joined.size())
                                .filter(join -> joined.get(join).name().equals(driver.name()))
                                .flatMap(join -> IntStream.of(formulas.layersOf(join)))
                                .sorted()
                                .toArray(),
                format);
        boolean isMixed = rule != AS_STAMPED
                && formulas.aggregates().stream()
                        .map(aggregate ->
                                schema.variablesOf(formulas.layersIn(aggregate.argument(), Expression.Value.DRIVER)))
                        .anyMatch(read -> !read.isEmpty() && read.stream().noneMatch(schema::isStatistic));
        return isMixed ? mixed(schema, format) : rule;
    }

    private static StampRule mixed(Schema schema, int format) {
        if (passesEveryLeapDay(schema, format)) {
            return MIXED_IN_NOLEAP;
        }
        return schema.calendar() == Calendar.STANDARD ? MIXED : MIXED_IN_EQUAL_YEARS;
    }

    private static boolean passesEveryLeapDay(Schema schema, int format) {
        return schema.isNoleap() && Feature.RULES_OF_LEAP_DAYS.isIn(format);
    }

    /** @param layers those of the driver that the job reads */
    public static StampRule of(Schema driver, int[] layers, int format) {
        if (driver.timing() != Schema.Timing.BOUNDED) {
            return AS_STAMPED;
        }
        List<Variable> read = layers.length == 0 ? driver.variables() : driver.variablesOf(layers);
        if (read.stream().noneMatch(variable -> driver.isStatistic(variable))) {
            return AS_STAMPED;
        }
        boolean readsInstants =
                read.stream().anyMatch(variable -> variable.sampling().method().equals(POINT));
        if (readsInstants && layers.length > 0) {
            return mixed(driver, format);
        }
        return ofStatistics(driver, format);
    }

    /** @param format that in which the snapshot was made */
    public static StampRule ofStatistics(Schema schema, int format) {
        if (passesEveryLeapDay(schema, format)) {
            return BEFORE_END_IN_NOLEAP;
        }
        return schema.calendar() == Calendar.STANDARD ? BEFORE_END : BEFORE_END_IN_EQUAL_YEARS;
    }

    public boolean isMixed() {
        return this == MIXED || this == MIXED_IN_EQUAL_YEARS || this == MIXED_IN_NOLEAP;
    }

    private boolean isInNoleap() {
        return this == BEFORE_END_IN_NOLEAP || this == MIXED_IN_NOLEAP;
    }

    public long timeOf(IngestUnit unit, long stamp) {
        return at(unit, stamp, time -> time);
    }

    /** A function of {@link #timeOf}, such as the period. It is refused only if the function's value is in doubt. */
    public long at(IngestUnit unit, long stamp, LongUnaryOperator function) {
        if (this == AS_STAMPED || !(unit instanceof IngestUnit.Step step && step.isStampedAtEnd())) {
            return function.applyAsLong(stamp);
        }
        long length = step.bounds().length();
        boolean passesLeapDay = length > DAY_MILLIS
                && (isInNoleap() || length <= 2 * DAY_MILLIS)
                && leapDayAround(stamp - 1).end() == stamp;
        long value = function.applyAsLong(stamp - 1 - (passesLeapDay ? DAY_MILLIS : 0));
        if (isMixed() && value != function.applyAsLong(stamp)) {
            throw new TrixelException(
                    ErrorCode.BAD_JOB,
                    "The job reads both instantaneous variables and means or sums from its driving dataset, at a step"
                            + " that is stamped with the end of its bounds. The instants belong after that time and the"
                            + " means before it. Use a job for each kind, or read one kind through a self-join.");
        }
        return value;
    }

    /** Holds the stamps of all steps that are taken to be at these times. */
    public TimeRange stampsOf(TimeRange times) {
        return this == AS_STAMPED
                ? times
                : new TimeRange(
                        times.start(),
                        Math.max(times.end(), leapDayAround(times.end()).end()) + 1);
    }

    /** Holds the times that steps with these stamps are taken to have. */
    public TimeRange timesOf(TimeRange stamps) {
        return this == AS_STAMPED ? stamps : new TimeRange(earliestTimeOf(stamps), stamps.end());
    }

    private long earliestTimeOf(TimeRange stamps) {
        TimeRange leapDay = leapDayAround(stamps.start() - 1);
        return (leapDay.length() > 0 && stamps.contains(leapDay.end()) ? leapDay.start() : stamps.start()) - 1;
    }

    /** The 29 February that holds a time; or else an empty range there. */
    private TimeRange leapDayAround(long time) {
        if ((this == BEFORE_END || this == MIXED || isInNoleap()) && TimeRange.ALWAYS.contains(time)) {
            LocalDate date = LocalDate.ofEpochDay(Math.floorDiv(time, DAY_MILLIS));
            if (date.getMonth() == Month.FEBRUARY && date.getDayOfMonth() == 29) {
                return new TimeRange(date.toEpochDay() * DAY_MILLIS, (date.toEpochDay() + 1) * DAY_MILLIS);
            }
        }
        return new TimeRange(time, time);
    }
}
