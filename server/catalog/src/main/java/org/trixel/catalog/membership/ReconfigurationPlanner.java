package org.trixel.catalog.membership;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.trixel.catalog.placement.SeatPlan;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;

/**
 * Plans the next Raft configuration change on the way from the present voters to a {@link SeatPlan}: which sites have
 * vacant seats, and which seats must go. A step adds no more new voters than Ratis accepts, and never leaves half of
 * the voters or more silent. It only computes; {@link VoterAssignment} carries the step out.
 */
final class ReconfigurationPlanner {
    /** A voter answers its leader several times a second. */
    private static final Duration SILENT = Duration.ofSeconds(3);

    private final SeatPlan plan;
    private final List<VoterSeat> seats;
    private final Map<VoterSeat, Duration> silences;
    private final Map<String, Integer> vacancies;

    /** The seats that must go: those of draining nodes, and each site's surplus. The silent ones come first. */
    private final List<VoterSeat> leaving = new ArrayList<>();

    ReconfigurationPlanner(
            Federation federation, SeatPlan plan, List<VoterSeat> seats, Map<VoterSeat, Duration> silences) {
        this.plan = plan;
        this.seats = seats;
        this.silences = silences;
        this.vacancies = new TreeMap<>(plan.seatsBySite());
        for (VoterSeat seat : seats.stream()
                .sorted(Comparator.comparing(this::isSilent).thenComparing(VoterSeat::id))
                .toList()) {
            Member holder = federation.member(seat.node());
            if (federation.isActive(holder) && vacancies.containsKey(holder.site())) {
                vacancies.compute(holder.site(), (_, count) -> count == 1 ? null : count - 1);
            } else {
                leaving.addFirst(seat);
            }
        }
    }

    boolean isDone() {
        return leaving.isEmpty() && vacancies.isEmpty();
    }

    /** By site. */
    Map<String, Integer> vacancies() {
        return vacancies;
    }

    /** Who should lead instead, if the leader's own seat is to go. That spares the group an election. */
    Optional<VoterSeat> successorOf(VoterSeat leader) {
        return seats.stream()
                .filter(seat -> leaving.contains(leader) && !leaving.contains(seat) && !isSilent(seat))
                .findFirst();
    }

    /**
     * The next seats, given some newcomers for the vacancies. Ratis wants those that stay to outnumber the new ones.
     */
    List<VoterSeat> step(List<VoterSeat> newcomers, VoterSeat leader) {
        List<VoterSeat> added =
                newcomers.stream().limit(Math.max(1, (seats.size() - 1) / 2)).toList();
        List<VoterSeat> next = new ArrayList<>(seats);
        next.addAll(added);
        leaving.stream()
                .filter(seat -> !seat.equals(leader))
                .limit(Math.max(0, Math.min(next.size() - plan.seats(), seats.size() - added.size() - 1)))
                .forEach(next::remove);
        return 2 * next.stream().filter(this::isSilent).count() < next.size() ? next : seats;
    }

    private boolean isSilent(VoterSeat seat) {
        return silences.getOrDefault(seat, Duration.ZERO).compareTo(SILENT) > 0;
    }
}
