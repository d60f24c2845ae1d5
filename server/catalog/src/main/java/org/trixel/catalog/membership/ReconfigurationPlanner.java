package org.trixel.catalog.membership;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.trixel.catalog.placement.SeatPlan;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;

/**
 * Plans the next Raft configuration change on the way from the present voters to a {@link SeatPlan}: which sites have
 * vacant seats, and which seats must go. No step has a smaller {@link SeatMargin} than the seats before it, whether the
 * silent voters return or not, unless the plan itself needs less. During a step Raft needs a majority of the seats both
 * before and after it, so the margin holds then too. It only computes; {@link VoterAssignment} carries the step out.
 */
final class ReconfigurationPlanner {
    private final Federation federation;
    private final SeatPlan plan;
    private final List<VoterSeat> seats;
    private final Set<VoterSeat> silent;
    private final Map<String, Integer> vacancies;

    /** The seats that must go: those of draining nodes, and each site's surplus. The silent ones come first. */
    private final List<VoterSeat> leaving = new ArrayList<>();

    ReconfigurationPlanner(Federation federation, SeatPlan plan, List<VoterSeat> seats, Set<VoterSeat> silent) {
        this.federation = federation;
        this.plan = plan;
        this.seats = seats;
        this.silent = silent;
        this.vacancies = new TreeMap<>(plan.seatsBySite());
        for (VoterSeat seat : seats.stream()
                .sorted(Comparator.comparing((VoterSeat seat) -> silent.contains(seat))
                        .thenComparing(VoterSeat::id))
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
                .filter(seat -> leaving.contains(leader) && !leaving.contains(seat) && !silent.contains(seat))
                .findFirst();
    }

    /**
     * The next seats, given some newcomers for the vacancies. The way to a plan may lead through weaker seats, as from
     * one at each of three sites to three at each, so the number of seats changes all at once, when every vacancy has a
     * newcomer. Until then, seats are only exchanged one for one. The leader keeps its seat.
     */
    List<VoterSeat> step(List<VoterSeat> newcomers, VoterSeat leader) {
        List<VoterSeat> retiring =
                leaving.stream().filter(seat -> !seat.equals(leader)).toList();
        List<VoterSeat> whole = exchange(seats, retiring, newcomers);
        boolean fillsAll = seats.size() - leaving.size() + newcomers.size() == plan.seats();
        if (fillsAll && isSafe(seats, whole)) {
            return whole;
        }
        List<VoterSeat> next = seats;
        for (VoterSeat newcomer : newcomers) {
            next = seatInExchange(next, newcomer, retiring);
        }
        return next;
    }

    /** Gives a newcomer the place of a retiring seat, at its own site if there is one, unless none is safe to take. */
    private List<VoterSeat> seatInExchange(List<VoterSeat> present, VoterSeat newcomer, List<VoterSeat> retiring) {
        return retiring.stream()
                .filter(present::contains)
                .sorted(Comparator.comparing(seat -> !siteOf(seat).equals(siteOf(newcomer))))
                .map(seat -> exchange(present, List.of(seat), List.of(newcomer)))
                .filter(next -> isSafe(present, next))
                .findFirst()
                .orElse(present);
    }

    private static List<VoterSeat> exchange(List<VoterSeat> present, List<VoterSeat> out, List<VoterSeat> in) {
        return Stream.concat(present.stream().filter(seat -> !out.contains(seat)), in.stream())
                .toList();
    }

    private boolean isSafe(List<VoterSeat> before, List<VoterSeat> after) {
        SeatMargin needed = SeatMargin.of(plan.seats(), plan);
        return Stream.of(Set.<VoterSeat>of(), silent)
                .allMatch(lost -> margin(after, lost).keeps(margin(before, lost).atMost(needed)));
    }

    private SeatMargin margin(List<VoterSeat> all, Set<VoterSeat> lost) {
        return SeatMargin.of(
                all.size(),
                SeatPlan.of(all.stream()
                        .filter(seat -> !lost.contains(seat))
                        .map(seat -> federation.member(seat.node()))
                        .toList()));
    }

    private String siteOf(VoterSeat seat) {
        return federation.member(seat.node()).site();
    }
}
