package org.trixel.simulation.scenario;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.trixel.simulation.world.Trace;

/** Finds the first event at which two traces of one seed differ. */
final class Divergence {
    private static final int EVENTS_BEFORE = 6;
    private static final int EVENTS_AFTER = 3;

    private Divergence() {}

    static String describe(long seed, Path oneTrace, Path otherTrace) throws IOException {
        List<String> one = eventsOf(seed, oneTrace);
        List<String> other = eventsOf(seed, otherTrace);
        int common = 0;
        while (common < Math.min(one.size(), other.size())
                && Trace.hashIn(one.get(common)).equals(Trace.hashIn(other.get(common)))
                && !one.get(common).startsWith(Outcome.PREFIX)) {
            common++;
        }
        return "%nSeed %d diverges at event %d. Before it:%n%s%nThen in one run:%n%s%nBut in the other:%n%s%n"
                .formatted(
                        seed,
                        common + 1,
                        excerpt(one, common - EVENTS_BEFORE, common),
                        excerpt(one, common, common + EVENTS_AFTER),
                        excerpt(other, common, common + EVENTS_AFTER));
    }

    /** The outcome counts as the last, since it may be all that differs. */
    private static List<String> eventsOf(long seed, Path trace) throws IOException {
        try (Stream<String> lines = Files.lines(trace)) {
            return lines.dropWhile(line -> !line.equals(Player.HEADING + seed))
                    .skip(1)
                    .takeWhile(line -> !line.startsWith(Player.HEADING))
                    .filter(line -> Trace.hashIn(line).isPresent() || line.startsWith(Outcome.PREFIX))
                    .toList();
        }
    }

    private static String excerpt(List<String> events, int from, int to) {
        return String.join(System.lineSeparator(), events.subList(Math.max(0, from), Math.min(to, events.size())));
    }
}
