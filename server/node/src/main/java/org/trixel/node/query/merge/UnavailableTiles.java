package org.trixel.node.query.merge;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.trixel.job.Job;
import org.trixel.job.join.Match;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.Durations;
import org.trixel.model.time.TimeRange;

/**
 * Tiles that no node has scanned for a job, as its error will name them: by their trixels and times, since the user may
 * be able to do without them.
 *
 * @param haveFailed whether their holders have failed to scan them, rather than not answered
 */
record UnavailableTiles(String names, Job job, boolean haveFailed) {
    private static final int MAX_PERIODS_NAMED = 6;
    private static final int MAX_TRIXELS_NAMED = 24;

    static UnavailableTiles lacking(List<Tile> tiles, Job job) {
        return new UnavailableTiles(name(tiles, job), job, /* haveFailed= */ true);
    }

    static UnavailableTiles unanswered(List<Tile> tiles, Job job) {
        return new UnavailableTiles(name(tiles, job), job, /* haveFailed= */ false);
    }

    TrixelException errorAfter(Duration waited) {
        if (!haveFailed) {
            return new TrixelException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "Within the job's timeout, no node has got on with %s. Their holders may be frozen, hung, or full of"
                            + " other jobs: see 'trixel status', or allow a longer --timeout.",
                    names);
        }
        return new TrixelException(
                ErrorCode.DATA_UNAVAILABLE,
                "After waiting %s, no node that answers has all the cells that the job needs for %s. See 'trixel status'"
                        + " and bring those nodes back, or leave these places and times out.%s",
                Durations.format(waited.toMillis()),
                names,
                mayLackSummaries(job)
                        ? " If no one site has all of a trixel that is joined, 'halo: exchange' may help."
                        : "");
    }

    /** Summaries that are single cells stay at their site, unless the job exchanges halos. */
    private static boolean mayLackSummaries(Job job) {
        return job.joins().stream()
                .anyMatch(join -> join.match() instanceof Match.InTrixel && !job.exchangesHalo(join));
    }

    private static String name(List<Tile> tiles, Job job) {
        Map<TimeRange, List<Long>> byPeriod = tiles.stream()
                .sorted()
                .collect(Collectors.groupingBy(
                        Tile::period,
                        LinkedHashMap::new,
                        Collectors.mapping(tile -> tile.trixel().id(), Collectors.toList())));
        List<String> parts = byPeriod.entrySet().stream()
                .map(entry -> "trixels %s %s"
                        .formatted(abridged(entry.getValue(), MAX_TRIXELS_NAMED, ", "), when(entry.getKey(), job)))
                .toList();
        return abridged(parts, MAX_PERIODS_NAMED, "; ");
    }

    private static String when(TimeRange period, Job job) {
        if (period.equals(TimeRange.ALWAYS)) {
            return "(timeless)";
        }
        Calendar calendar = job.driver().schema().calendar();
        TimeRange needed = period.intersection(job.time());
        return "from %s to %s".formatted(calendar.format(needed.start()), calendar.format(needed.end()));
    }

    private static String abridged(List<?> items, int max, String separator) {
        String named = items.stream().limit(max).map(String::valueOf).collect(Collectors.joining(separator));
        return items.size() <= max ? named : "%s and %d more".formatted(named, items.size() - max);
    }
}
