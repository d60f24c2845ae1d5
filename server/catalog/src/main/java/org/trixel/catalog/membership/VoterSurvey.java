package org.trixel.catalog.membership;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.raft.VoterStates;
import org.trixel.catalog.v1.Description;
import org.trixel.catalog.v1.Testimony;
import org.trixel.catalog.v1.VoterState;

/**
 * Works out, from what the voters say of their logs, the most that an unproven disk may have forgotten. Whatever it
 * promised matters only if a quorum promised the same. The longest log among the answers has all of that if the proven
 * disks that answer meet every quorum. It also has if every seat answers, since fewer than a quorum are ever lost or
 * rolled back. Otherwise the silent seats may have what nobody else has, and must be waited for. One of them may
 * also still lead, so they are waited for until a leader answers, too. The argument is in
 * journal/bugs/b01-restored-disk-votes.md. It only computes.
 *
 * @param answers by node, the asker's own included; all from the same bootstrap
 */
record VoterSurvey(Map<String, Description> answers) {
    sealed interface Outcome {}

    /**
     * The newest term and the longest log.
     *
     * @param isWitnessed whether proven disks vouch for it. If not, it holds only if its seats are still the catalog's
     */
    record Floor(VoterState state, boolean isWitnessed) implements Outcome {}

    /** @param nodes empty if the answers are at odds, as they are for a moment while a replica catches up */
    record Awaited(NavigableSet<String> nodes) implements Outcome {}

    Outcome outcome() {
        Optional<Map.Entry<String, Description>> longest = answers.entrySet().stream()
                .filter(answer -> hasSeat(answer.getKey(), answer.getValue()))
                .max(Comparator.comparing(answer -> stateOf(answer.getValue()), VoterStates.BY_LOG));
        if (longest.isEmpty()) {
            return new Awaited(new TreeSet<>());
        }
        // Any later seats were agreed on by a quorum of these, so a longer log than this would show.
        VoterState log = stateOf(longest.get().getValue());
        NavigableSet<String> awaited = new TreeSet<>();
        // That log may be on a disk which it has left without a seat.
        Stream.concat(
                        Stream.of(log),
                        answers.values().stream()
                                .map(VoterSurvey::stateOf)
                                .filter(other -> VoterStates.BY_LOG.compare(other, log) > 0))
                .flatMap(state -> Stream.of(state.getSeatsList(), state.getFormerSeatsList()))
                .forEach(seats -> awaited.addAll(awaitedAmong(seats)));
        // A leader may still count an acknowledgement of an entry that only it has now.
        answers.values().stream()
                .map(Description::getLeader)
                .filter(leader -> !leader.isEmpty() && !testifies(answers.get(leader)))
                .forEach(awaited::add);
        boolean isOutrun = longest.get().getValue().getLeader().isEmpty()
                && answers.values().stream().anyMatch(answer -> answer.getIndex() > log.getLastIndex());
        if (!awaited.isEmpty() || (isOutrun && !isWitnessed(log.getSeatsList()))) {
            return new Awaited(awaited);
        }
        long term = answers.values().stream()
                .mapToLong(answer -> stateOf(answer).getTerm())
                .reduce(0, Math::max);
        if (!hasLatestLeader()) {
            awaited.addAll(mayLeadUnseen(log.getSeatsList()));
            awaited.addAll(mayLeadUnseen(log.getFormerSeatsList()));
        }
        if (!awaited.isEmpty()) {
            return new Awaited(awaited);
        }
        return new Floor(
                log.toBuilder().setTerm(term).build(),
                isWitnessed(log.getSeatsList()) && isWitnessed(log.getFormerSeatsList()));
    }

    private List<String> awaitedAmong(List<String> seats) {
        return isWitnessed(seats) ? List.of() : silentAmong(seats);
    }

    /**
     * A frozen leader may have the asker's acknowledgement of an entry that nobody else has yet, and complete a quorum
     * for it once it goes on. Of four seats, two quorums share a second one, which will remember.
     */
    private List<String> mayLeadUnseen(List<String> seats) {
        return seats.size() <= 4 ? List.of() : silentAmong(seats);
    }

    /**
     * Any later leader's term would be on one of the proven disks. An unproven one may have a term that elected nobody,
     * of which the leader will not hear until that disk votes again.
     */
    private boolean hasLatestLeader() {
        long term = answers.values().stream()
                .filter(answer -> answer.getTestimony().getStanding() == Testimony.Standing.PROVEN)
                .mapToLong(answer -> stateOf(answer).getTerm())
                .reduce(0, Math::max);
        return answers.entrySet().stream()
                .anyMatch(answer -> answer.getValue().getLeader().equals(answer.getKey())
                        && stateOf(answer.getValue()).getTerm() >= term);
    }

    private List<String> silentAmong(List<String> seats) {
        return seats.stream()
                .map(VoterSeat::parse)
                .filter(seat -> standingOf(seat) == Testimony.Standing.UNKNOWN)
                .map(VoterSeat::node)
                .toList();
    }

    /** Whether every quorum has a proven disk that has answered. */
    private boolean isWitnessed(List<String> seats) {
        long proven = seats.stream()
                .filter(seat -> standingOf(VoterSeat.parse(seat)) == Testimony.Standing.PROVEN)
                .count();
        return seats.size() - proven < seats.size() / 2 + 1;
    }

    private Testimony.Standing standingOf(VoterSeat seat) {
        Description answer = answers.get(seat.node());
        if (answer == null) {
            return Testimony.Standing.UNKNOWN;
        }
        return answer.getDisk().equals(seat.disk()) ? answer.getTestimony().getStanding() : Testimony.Standing.LOST;
    }

    private static boolean testifies(@Nullable Description answer) {
        return answer != null && answer.hasTestimony();
    }

    /** By its own log. Any other log could never be elected, so nobody must have to reach it. */
    private static boolean hasSeat(String node, Description answer) {
        VoterState state = stateOf(answer);
        return Stream.concat(state.getSeatsList().stream(), state.getFormerSeatsList().stream())
                .anyMatch(new VoterSeat(node, answer.getDisk()).id()::equals);
    }

    private static VoterState stateOf(Description answer) {
        return answer.getTestimony().getState();
    }
}
