package org.trixel.model.tile;

import java.util.List;
import java.util.stream.IntStream;
import org.trixel.model.cells.IngestUnit;

/**
 * How often a grid has a step, as far as a sample shows.
 *
 * @param intervalMillis the median time from one step to the next; 0 if the sample has only one
 * @param spanMillis the longest span of a step's time and bounds
 */
public record StepSample(long intervalMillis, long spanMillis) {
    public static StepSample of(List<? extends IngestUnit> units) {
        List<IngestUnit.Step> steps = units.stream()
                .filter(IngestUnit.Step.class::isInstance)
                .map(IngestUnit.Step.class::cast)
                .toList();
        long[] times = steps.stream().mapToLong(IngestUnit.Step::time).sorted().toArray();
        long[] intervals = IntStream.range(1, times.length)
                .mapToLong(step -> times[step] - times[step - 1])
                .sorted()
                .toArray();
        return new StepSample(
                intervals.length == 0 ? 0 : intervals[(intervals.length - 1) / 2],
                steps.stream().mapToLong(step -> step.span().length()).max().orElse(0));
    }

    /** How many steps a bucket has: one at least. */
    public double stepsIn(Tiling tiling) {
        return Math.max(1, (double) tiling.bucketMillis() / Math.max(1, stepMillis()));
    }

    /** A lone step's bounds are taken to lie end to end with the next one's. */
    long stepMillis() {
        return intervalMillis > 0 ? intervalMillis : spanMillis;
    }
}
