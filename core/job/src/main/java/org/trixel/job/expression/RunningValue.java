package org.trixel.job.expression;

import java.util.List;
import org.trixel.job.text.JobField;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;

/**
 * One entry of a job's {@code running}: a number that is kept for each position and visit, and that passes through the
 * driver's steps in order of time.
 *
 * @param start what it is set to before the first step, and at each restart
 * @param next its value at a step, given the running values so far
 */
public record RunningValue(Expression start, Expression next) {
    private static final int MAX_COUNT = 64;

    /** The names of a job's running values, in order. */
    public static List<String> namesIn(JobField running, Dataset driver, Loops loops) {
        if (running.members().size() > MAX_COUNT) {
            throw running.refusal(
                    "there are %d running values, and the limit is %d. Split the job.",
                    running.members().size(), MAX_COUNT);
        }
        running.members().forEach((name, field) -> {
            if (driver.schema().isTimeless() || driver.schema().geometry() instanceof Geometry.Swath) {
                throw running.refusal(
                        "'%s' has no steps to run through. Drive the job by a grid that has times.", driver.name());
            }
            Loops.checkName(name, field, "running value");
            if (loops.names().contains(name)) {
                throw field.refusal("a loop variable has that name. Rename one of them.");
            }
        });
        return List.copyOf(running.members().keySet());
    }

    static RunningValue read(JobField field, NameResolver names) {
        field.withKeys("start", "next");
        JobField start = field.get("start");
        JobField next = field.get("next");
        start.required("Give the value before the first step, as in 'start: 0'.");
        next.required("Say how each step changes the value, as in 'next: total + rain.rate'.");
        RunningValue value =
                new RunningValue(FormulaReader.perVisit(start, names), FormulaReader.perVisit(next, names));
        if (value.start.contains(Expression.Running.class::isInstance)) {
            throw start.refusal("a start cannot use running values, since they have none yet. Use them in 'next'.");
        }
        return value;
    }
}
