package org.trixel.job;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.trixel.job.group.StampRule;
import org.trixel.model.cells.IngestUnit.Step;
import org.trixel.model.dataset.Schema;
import org.trixel.model.time.Cadence;

/** Writes a condition, in the language of jobs, that holds at some of a grid's steps and not at the others. */
final class StepCondition {
    private static final long SECOND_MILLIS = 1000;

    /** Keeps a long list within the depth that a formula may have. */
    private static final int TERMS_IN_BRACKETS = 50;

    private StepCondition() {}

    /**
     * Empty if no step is chosen.
     *
     * @param steps ascending; of statistics, so that those which are stamped at their end are taken as earlier
     * @param isChosen by their index
     */
    static Optional<String> of(List<Step> steps, IntPredicate isChosen, Schema schema, StampRule rule) {
        long[] seconds = steps.stream()
                .mapToLong(step -> Math.floorDiv(rule.timeOf(step, step.time()) + SECOND_MILLIS / 2, SECOND_MILLIS))
                .toArray();
        long[] chosen = IntStream.range(0, seconds.length)
                .filter(isChosen)
                .mapToLong(step -> seconds[step])
                .toArray();
        if (chosen.length == 0) {
            return Optional.empty();
        }
        long origin = chosen[chosen.length / 2];
        String since = "floor((time - date(\"%s\")) * 86400 + 0.5)"
                .formatted(schema.calendar().format(origin * SECOND_MILLIS));
        long period = Cadence.of(chosen, schema.calendar()).map(Cadence::millis).orElse(0L);
        boolean recurs = period > 0
                && IntStream.range(0, seconds.length)
                        .allMatch(step -> (seconds[step] - origin) % period != 0 || isChosen.test(step));
        List<String> terms = Stream.concat(
                        Stream.of("mod(%s, %d) == 0".formatted(since, period)).filter(_ -> recurs),
                        LongStream.of(chosen)
                                .filter(time -> !recurs || (time - origin) % period != 0)
                                .mapToObj(time -> "%s == %d".formatted(since, time - origin)))
                .toList();
        return Optional.of(Lists.partition(terms, TERMS_IN_BRACKETS).stream()
                .map(some -> (terms.size() > TERMS_IN_BRACKETS ? "(%s)" : "%s").formatted(String.join(" or ", some)))
                .collect(Collectors.joining(" or ")));
    }
}
