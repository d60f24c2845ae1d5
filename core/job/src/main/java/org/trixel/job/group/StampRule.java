package org.trixel.job.group;

import java.util.List;
import java.util.function.LongUnaryOperator;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.TimeRange;

/**
 * The time that a job takes a driving step to have, given its <i>stamp</i>, which is the time that was stored. Many
 * models stamp January's mean with the end of its bounds, 1 February. A job takes such a step as one millisecond
 * earlier, for its range, its periods and its joins by bounds. Other joins measure from the stamp.
 */
public enum StampRule {
    /** No step moves. */
    AS_STAMPED,
    /** The job reads statistics over the steps' bounds, such as means or sums. */
    BEFORE_END,
    /** It reads instantaneous variables too, and is refused at a step where the two rules give different answers. */
    MIXED;

    private static final String POINT = "point";

    /** @param layers those of the driver that the job reads */
    public static StampRule of(Schema driver, int[] layers) {
        if (driver.timing() != Schema.Timing.BOUNDED) {
            return AS_STAMPED;
        }
        List<Variable> read = layers.length == 0 ? driver.variables() : driver.variablesOf(layers);
        if (read.stream().noneMatch(variable -> isStatistic(variable, driver))) {
            return AS_STAMPED;
        }
        boolean readsInstants =
                read.stream().anyMatch(variable -> variable.sampling().method().equals(POINT));
        return readsInstants && layers.length > 0 ? MIXED : BEFORE_END;
    }

    /** Without a method, CF takes an amount for a sum, and anything else for an instant. */
    public static boolean isStatistic(Variable variable, Schema schema) {
        String method = variable.sampling().method();
        return method.isEmpty()
                ? schema.accumulation().isPresent()
                        && schema.variables().stream()
                                .noneMatch(other -> other.sampling().method().endsWith("sum"))
                : !method.equals(POINT);
    }

    public long timeOf(IngestUnit unit, long stamp) {
        return at(unit, stamp, time -> time);
    }

    /** A function of {@link #timeOf}, such as the period. It is refused only if the function's value is in doubt. */
    public long at(IngestUnit unit, long stamp, LongUnaryOperator function) {
        if (this == AS_STAMPED || !(unit instanceof IngestUnit.Step step && step.isStampedAtEnd())) {
            return function.applyAsLong(stamp);
        }
        long value = function.applyAsLong(stamp - 1);
        if (this == MIXED && value != function.applyAsLong(stamp)) {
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
        return this == AS_STAMPED ? times : new TimeRange(times.start(), times.end() + 1);
    }

    /** Holds the times that steps with these stamps are taken to have. */
    public TimeRange timesOf(TimeRange stamps) {
        return this == AS_STAMPED ? stamps : new TimeRange(stamps.start() - 1, stamps.end());
    }
}
