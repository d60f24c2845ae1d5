package org.trixel.node.data;

import java.util.Arrays;
import java.util.Optional;
import java.util.stream.LongStream;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.job.group.StampRule;

/** Gathers the steps that a {@link StampRule} takes as before their stamps. For one thread. */
final class MovedSteps {
    private final StampRule rule;
    private final LongStream.Builder stamps = LongStream.builder();
    private final LongStream.Builder times = LongStream.builder();

    MovedSteps(StampRule rule) {
        this.rule = rule;
    }

    void add(StoredBatch.Unit unit) {
        unit.asStep().ifPresent(step -> {
            long time = rule.timeOf(step, step.time());
            if (time != step.time()) {
                stamps.add(step.time());
                times.add(time);
            }
        });
    }

    /** The time of each of all the ascending stamps, unless none moves. This ends the gathering. */
    Optional<long[]> timesOf(long[] allStamps) {
        long[] all = allStamps.clone();
        var moved = times.build().iterator();
        stamps.build().forEachOrdered(stamp -> all[Arrays.binarySearch(allStamps, stamp)] = moved.nextLong());
        return Arrays.equals(all, allStamps) ? Optional.empty() : Optional.of(all);
    }
}
