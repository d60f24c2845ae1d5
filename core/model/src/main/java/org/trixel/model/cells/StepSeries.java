package org.trixel.model.cells;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.trixel.model.cells.IngestUnit.Step;
import org.trixel.model.time.TimeRange;

/**
 * Tells a new edition of a step from a step of another series that has its stamp. A correction may change a step's bounds
 * as it likes. But a month and its first day are of two series, if the next day is there too. So are the day that ends at
 * a stamp and the day that begins there.
 */
public final class StepSeries {
    public record Clash(Step earlier, Step later) {}

    private final Map<Long, Step> byStamp = new HashMap<>();
    private final ListMultimap<Long, TimeRange> byEdge = ArrayListMultimap.create();

    /** Keeps only the steps that have bounds. */
    public StepSeries(List<? extends IngestUnit> units) {
        for (IngestUnit unit : units) {
            if (unit instanceof Step step && step.bounds().length() > 0 && byStamp.put(step.time(), step) == null) {
                byEdge.put(step.bounds().start(), step.bounds());
                byEdge.put(step.bounds().end(), step.bounds());
            }
        }
    }

    /** One of its steps that would replace a step of another series. */
    public Optional<Clash> clashWith(StepSeries earlier) {
        return byStamp.values().stream()
                .flatMap(step ->
                        Stream.ofNullable(earlier.byStamp.get(step.time())).map(old -> new Clash(old, step)))
                .filter(pair -> {
                    TimeRange old = pair.earlier.bounds();
                    TimeRange own = pair.later.bounds();
                    return areNeighbours(old, own) || earlier.goesOnWithin(old, own) || goesOnWithin(own, old);
                })
                .findFirst();
    }

    private boolean goesOnWithin(TimeRange shorter, TimeRange longer) {
        return Stream.concat(byEdge.get(shorter.start()).stream(), byEdge.get(shorter.end()).stream())
                .anyMatch(other -> areNeighbours(other, shorter) && longer.contains(other));
    }

    /** They touch, and differ in length no more than months do. */
    private static boolean areNeighbours(TimeRange one, TimeRange other) {
        return (one.end() == other.start() || one.start() == other.end())
                && Math.abs(one.length() - other.length()) <= Math.min(one.length(), other.length()) / 8;
    }
}
