package org.trixel.catalog.membership;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.trixel.model.federation.Member;

/**
 * Chooses the site at which the leader should sit. A write travels to the leader, waits for a majority, and travels back.
 * With sites 40, 80 and 120 ms apart, that takes 80 ms on average at the best of them, and 147 ms at the worst. It only
 * computes.
 *
 * @param roundTrips for each voter that answers, the leader included: its round trips to other sites, in microseconds
 * @param seats how many voters there are, silent ones too
 */
record LeaderPlacement(Map<Member, Map<String, Long>> roundTrips, int seats) {
    /** A move holds writes up for a few round trips, so it must gain more than measurements differ by. */
    private static final double MIN_GAIN_MICROS = 10_000;

    private static final double MIN_GAIN = 0.1;

    /** Empty if this site is good enough, or a distance is not known. */
    Optional<String> betterSiteThan(String present) {
        List<String> sites = sites().toList();
        if (sites.stream()
                        .anyMatch(from ->
                                sites.stream().anyMatch(to -> distance(from, to).isEmpty()))
                || 2 * roundTrips.size() <= seats) {
            return Optional.empty();
        }
        double now = meanWait(present);
        return sites.stream()
                .min(Comparator.comparingDouble(this::meanWait))
                .filter(best -> now - meanWait(best) > Math.max(MIN_GAIN_MICROS, MIN_GAIN * now));
    }

    private double meanWait(String leader) {
        long toMajority = roundTrips.keySet().stream()
                .mapToLong(voter -> distance(leader, voter.site()).orElseThrow())
                .sorted()
                .toArray()[seats / 2];
        return toMajority
                + sites().mapToLong(writer -> distance(writer, leader).orElseThrow())
                        .average()
                        .orElseThrow();
    }

    /** The least that any voter of either site has measured. */
    private Optional<Long> distance(String from, String to) {
        return from.equals(to)
                ? Optional.of(0L)
                : Stream.concat(measured(from, to), measured(to, from)).min(Comparator.naturalOrder());
    }

    private Stream<Long> measured(String from, String to) {
        return roundTrips.entrySet().stream()
                .filter(voter -> voter.getKey().site().equals(from))
                .flatMap(voter -> Stream.ofNullable(voter.getValue().get(to)));
    }

    private Stream<String> sites() {
        return roundTrips.keySet().stream().map(Member::site).distinct().sorted();
    }
}
