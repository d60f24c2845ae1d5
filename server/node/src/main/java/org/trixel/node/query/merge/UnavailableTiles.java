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
 * Builds the error of a job whose tiles no node could scan before its timeout. The message names their trixels and
 * times, since the user may be able to do without them.
 */
final class UnavailableTiles {
    private static final int MAX_PERIODS_NAMED = 6;
    private static final int MAX_TRIXELS_NAMED = 24;

    private UnavailableTiles() {}

    static TrixelException tiles(List<Tile> tiles, Job job, Duration waited) {
        return new TrixelException(
                ErrorCode.DATA_UNAVAILABLE,
                "After waiting %s, no node that answers has all the cells that the job needs for %s. See 'trixel status'"
                        + " and bring those nodes back, or leave these places and times out.%s",
                Durations.format(waited.toMillis()),
                name(tiles, job),
                mayLackSummaries(job)
                        ? " If no one site has all of a trixel that is joined, 'halo: exchange' may help."
                        : "");
    }

    /** Summaries that are single cells stay at their site, unless the job exchanges halos. */
    private static boolean mayLackSummaries(Job job) {
        return job.joins().stream()
                .anyMatch(join -> join.match() instanceof Match.InTrixel && !job.exchangesHalo(join));
    }

    /** For tiles whose holders have neither answered nor failed. */
    static TrixelException unanswered(List<Tile> tiles, Job job) {
        return new TrixelException(
                ErrorCode.DATA_UNAVAILABLE,
                "Within the job's timeout, no node has got on with %s. Their holders may be frozen, hung, or full of"
                        + " other jobs: see 'trixel status', or allow a longer --timeout.",
                name(tiles, job));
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
