package org.trixel.catalog.membership;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.peer.CatalogNodeContext;
import org.trixel.catalog.peer.CatalogPeerClient;
import org.trixel.catalog.placement.Racks;
import org.trixel.catalog.placement.SeatPlan;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.raft.RaftVoter;
import org.trixel.catalog.v1.Description;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.v1.Testimony;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.LocalHealth;

/**
 * Automatic replacement of Raft voters, run by the leader. When a voter comes back with a new disk, its seat passes to
 * that disk. When a voter has long been silent, its seat passes to a spare node of the same site. Otherwise the leader
 * works towards the next {@link SeatPlan}, which also takes the seats of draining nodes away.
 *
 * <p>One change runs at a time. A voter is removed only in exchange for one that has caught up, or if the plan has
 * fewer seats. A seat does not return to its former node merely because that node is back. When the seats are in
 * order, they are spread over racks ({@link SeatExchange}), and the lead passes to the best-placed site ({@link LeaderPlacement}).
 */
final class VoterAssignment {
    private static final Logger LOG = LoggerFactory.getLogger(VoterAssignment.class);
    /** How long a spare may fail to take a seat before the next is tried. */
    private static final Duration TURN = Duration.ofSeconds(30);

    /** A voter answers its leader several times a second. */
    private static final Duration SILENT = Duration.ofSeconds(3);

    /** Two minutes in all. A newcomer that needs longer loses nothing that it has copied, and is tried again. */
    private static final int MAX_SILENCES_TO_CATCH_UP = 4;

    static final int MAX_ENTRIES_BEHIND = 1000;

    /** The time for which a leader first leads, and then between its looks at where it should sit. */
    private static final Duration PLACEMENT_PERIOD = Duration.ofSeconds(20);

    /** A site that loses the lead again and again, as with a bad link, is given it no more often than this. */
    private static final Duration PAUSE_AFTER_MOVE = Duration.ofMinutes(10);

    /** A live follower answers a heartbeat more often. */
    private static final Duration LATELY = Duration.ofSeconds(1);

    private final CatalogNodeContext node;
    private final CatalogPeerClient peers;
    private final Duration maxSilence;
    private final LocalHealth health;
    private final IdleTimeout nextPlacement = new IdleTimeout(PLACEMENT_PERIOD);
    private long placementTerm = -1;
    private IdleTimeout nextMove = new IdleTimeout(Duration.ZERO);
    private IdleTimeout nextSpreading = new IdleTimeout(Duration.ZERO);
    private PendingReconfiguration change =
            PendingReconfiguration.withoutNewcomers(CompletableFuture.completedFuture(null));

    VoterAssignment(CatalogNodeContext node, CatalogPeerClient peers, Duration longestSilence, LocalHealth health) {
        this.health = health;
        this.node = node;
        this.peers = peers;
        this.maxSilence = longestSilence;
    }

    void reconcile(RaftVoter leader) throws InterruptedException, IOException {
        if (!change.isDone()) {
            change.abortIfStalled(leader.silences(), leader.acknowledged(), stalled -> abortChange(leader, stalled));
        } else if (!transferLeadershipIfSeatsAreDropped(leader) && !replaceLostVoters(leader)) {
            followPlan(leader);
        }
    }

    private void changeSeats(RaftVoter leader, List<VoterSeat> next) throws IOException {
        List<VoterSeat> seats = leader.seats();
        long committed = leader.progress().committed();
        change = new PendingReconfiguration(
                leader.changeSeats(next),
                next.stream().filter(seat -> !seats.contains(seat)).toList(),
                committed,
                maxSilence.multipliedBy(MAX_SILENCES_TO_CATCH_UP),
                health);
    }

    /**
     * Only stepping down ends Ratis's wait. The newcomers are told first, or the next leader would choose them again.
     */
    private void abortChange(RaftVoter leader, List<VoterSeat> stalled) throws InterruptedException, IOException {
        LOG.warn("Stepping down, since {} did not catch up.", stalled);
        peers.withdrawSeats(
                stalled.stream().map(this::nodeOf).toList(),
                stalled.stream().map(VoterSeat::id).toList());
        leader.stepDown();
    }

    /**
     * Ratis takes a voter for a newcomer once the thread that serves it has failed, and drops all newcomers when a
     * change of seats fails. It then sends that voter nothing, nor reports its silence, for as long as it leads.
     */
    private boolean transferLeadershipIfSeatsAreDropped(RaftVoter leader) throws IOException {
        List<VoterSeat> followers = new ArrayList<>(leader.seats());
        followers.remove(node.identity().seat());
        Map<VoterSeat, Duration> silences = leader.silences();
        Optional<VoterSeat> successor =
                followers.stream().filter(silences::containsKey).min(Comparator.comparing(silences::get));
        if (silences.keySet().containsAll(followers) || successor.isEmpty()) {
            return false;
        }
        LOG.warn(
                "Transferring leadership to {}, since Ratis has stopped serving a voter.",
                successor.get().id());
        change = PendingReconfiguration.withoutNewcomers(leader.transferLeadership(successor.get()));
        return true;
    }

    /** Returns whether it began a change. */
    private boolean replaceLostVoters(RaftVoter leader) throws InterruptedException, IOException {
        List<VoterSeat> seats = leader.seats();
        Map<VoterSeat, Member> replacements = chooseReplacements(seats, leader.silences());
        Map<Member, VoterSeat> accepted = offerSeats(List.copyOf(replacements.values()));
        Map<VoterSeat, VoterSeat> successors = replacements.entrySet().stream()
                .filter(replacement -> accepted.containsKey(replacement.getValue()))
                .map(replacement -> Map.entry(replacement.getKey(), accepted.get(replacement.getValue())))
                // The voters that stay must be a majority by themselves.
                .limit((seats.size() - 1) / 2)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        if (!successors.isEmpty()) {
            successors.forEach((seat, next) -> LOG.info("Giving the seat of {} to {}.", seat.id(), next.id()));
            changeSeats(
                    leader,
                    seats.stream()
                            .map(seat -> successors.getOrDefault(seat, seat))
                            .toList());
        }
        return !successors.isEmpty();
    }

    private void followPlan(RaftVoter leader) throws InterruptedException, IOException {
        List<VoterSeat> seats = leader.seats();
        Federation federation = node.federation();
        SeatPlan plan = node.replica().view().nextSeats();
        if (new ReconfigurationPlanner(federation, plan, seats, Set.of()).isDone()) {
            if (!spreadSeatsIfDue(leader)) {
                moveLeadIfDue(leader);
            }
            return;
        }
        ReconfigurationPlanner reconfigurationPlanner =
                new ReconfigurationPlanner(federation, plan, seats, silentSeats(leader));
        Optional<VoterSeat> nextLeader =
                reconfigurationPlanner.successorOf(node.identity().seat());
        if (nextLeader.isPresent()) {
            LOG.info(
                    "Transferring leadership to {}, before this seat is given up.",
                    nextLeader.get().id());
            change = PendingReconfiguration.withoutNewcomers(leader.transferLeadership(nextLeader.get()));
            return;
        }
        List<Member> voters = seats.stream().map(this::nodeOf).toList();
        List<Member> replacements = new ArrayList<>();
        for (Map.Entry<String, Integer> vacant :
                reconfigurationPlanner.vacancies().entrySet()) {
            liveSpares(vacant.getKey(), voters, voters, 0).stream()
                    .limit(vacant.getValue())
                    .forEach(replacements::add);
        }
        List<VoterSeat> next = reconfigurationPlanner.step(
                List.copyOf(offerSeats(replacements).values()), node.identity().seat());
        if (!next.equals(seats)) {
            LOG.info(
                    "Changing the seats to {}.",
                    next.stream().map(VoterSeat::node).toList());
            changeSeats(leader, next);
        }
    }

    /** Returns whether it began a change. It is never urgent, so it waits until every voter answers. */
    private boolean spreadSeatsIfDue(RaftVoter leader) throws InterruptedException, IOException {
        if (!nextSpreading.isOver()) {
            return false;
        }
        List<VoterSeat> seats = leader.seats();
        List<Member> voters = seats.stream().map(this::nodeOf).toList();
        Racks racks = new Racks(node.federation());
        if (SeatExchange.find(racks, voters, node.self(), node.federation().active())
                .isEmpty()) {
            return false;
        }
        nextSpreading = new IdleTimeout(PLACEMENT_PERIOD);
        List<Member> spares = new ArrayList<>();
        for (String site : SeatPlan.of(voters).seatsBySite().keySet()) {
            spares.addAll(liveSpares(site, voters, voters, 0));
        }
        Optional<SeatExchange> exchange = SeatExchange.find(racks, voters, node.self(), spares);
        if (exchange.isEmpty() || !silentSeats(leader).isEmpty()) {
            return false;
        }
        VoterSeat next =
                offerSeats(List.of(exchange.get().spare())).get(exchange.get().spare());
        if (next == null) {
            return false;
        }
        Member voter = exchange.get().voter();
        LOG.info("Giving the seat of {} to {}, whose rack has fewer.", voter, next.id());
        nextSpreading = new IdleTimeout(SILENT);
        changeSeats(
                leader,
                seats.stream()
                        .map(seat -> nodeOf(seat).equals(voter) ? next : seat)
                        .toList());
        return true;
    }

    private void moveLeadIfDue(RaftVoter leader) throws InterruptedException, IOException {
        long term = node.replica().head().getTerm();
        boolean isDue = term == placementTerm && nextPlacement.isOver() && nextMove.isOver();
        if (isDue || term != placementTerm) {
            placementTerm = term;
            nextPlacement.progressed();
        }
        Optional<VoterSeat> successor = isDue ? betterPlacedSeat(leader) : Optional.empty();
        if (successor.isPresent()) {
            LOG.info(
                    "Transferring leadership to {}, whose site is nearer to the others.",
                    successor.get().id());
            nextMove = new IdleTimeout(PAUSE_AFTER_MOVE);
            change = PendingReconfiguration.withoutNewcomers(leader.transferLeadership(successor.get()));
        }
    }

    /** Only sound voters count: those that hear this leader, have caught up, and have room. */
    private Optional<VoterSeat> betterPlacedSeat(RaftVoter leader) throws InterruptedException {
        List<VoterSeat> followers = new ArrayList<>(leader.seats());
        followers.remove(node.identity().seat());
        Map<Member, Description> answers =
                peers.describe(followers.stream().map(this::nodeOf).toList());
        Map<Member, Map<String, Long>> roundTrips =
                new HashMap<>(Map.of(node.self(), node.distances().bySite()));
        followers.removeIf(
                seat -> !isFitToLead(seat, answers.getOrDefault(nodeOf(seat), Description.getDefaultInstance())));
        followers.stream()
                .map(this::nodeOf)
                .forEach(voter ->
                        roundTrips.put(voter, requireNonNull(answers.get(voter)).getRoundTripMicrosMap()));
        Collections.shuffle(followers);
        return new LeaderPlacement(roundTrips, leader.seats().size())
                .betterSiteThan(node.self().site())
                .flatMap(site -> followers.stream()
                        .filter(seat -> nodeOf(seat).site().equals(site))
                        .findFirst());
    }

    /** For any thread. The lead stays at this site if it can. */
    void handOver(RaftVoter leader) throws InterruptedException, IOException {
        List<VoterSeat> live =
                List.copyOf(Maps.filterValues(leader.silences(), silence -> silence.compareTo(LATELY) < 0)
                        .keySet());
        Map<Member, Description> answers =
                peers.describe(live.stream().map(this::nodeOf).toList());
        Optional<VoterSeat> successor = live.stream()
                .filter(leader.seats()::contains)
                .filter(seat -> isFitToLead(seat, answers.getOrDefault(nodeOf(seat), Description.getDefaultInstance())))
                .min(Comparator.comparing(
                        seat -> !nodeOf(seat).site().equals(node.self().site())));
        if (successor.isPresent()) {
            LOG.info(
                    "Transferring leadership to {}, since this node stops.",
                    successor.get().id());
            var _ = InterruptibleWaits.join(
                    leader.transferLeadership(successor.get()).exceptionally(_ -> false));
        }
    }

    private boolean isFitToLead(VoterSeat seat, Description answer) {
        Head head = node.replica().head();
        return answer.getLeader().equals(node.self().name())
                && answer.getRegistered()
                && answer.getDisk().equals(seat.disk())
                && answer.getTestimony().getStanding() == Testimony.Standing.PROVEN
                && !head.getLaggingList().contains(seat.id())
                && !head.containsFullDisks(seat.id());
    }

    /** The voters are asked too, since a leader that is new has had no time to miss any. */
    private Set<VoterSeat> silentSeats(RaftVoter leader) throws InterruptedException {
        List<VoterSeat> followers = new ArrayList<>(leader.seats());
        followers.remove(node.identity().seat());
        Map<Member, Description> answers =
                peers.describe(followers.stream().map(this::nodeOf).toList());
        Map<VoterSeat, Duration> silences = leader.silences();
        followers.removeIf(seat -> {
            Description answer = answers.getOrDefault(nodeOf(seat), Description.getDefaultInstance());
            return answer.getRunsRaft()
                    && answer.getDisk().equals(seat.disk())
                    && silences.getOrDefault(seat, Duration.ZERO).compareTo(SILENT) <= 0;
        });
        return Set.copyOf(followers);
    }

    /** Returns the seats of those that run Ratis by now. */
    private Map<Member, VoterSeat> offerSeats(List<Member> replacements) throws InterruptedException {
        Map<Member, VoterSeat> accepted = new LinkedHashMap<>();
        peers.offerSeats(replacements).forEach((replacement, answer) -> {
            VoterSeat seat = new VoterSeat(replacement.name(), answer.getDisk());
            if (answer.getRunsRaft() && isRegistered(seat)) {
                accepted.put(replacement, seat);
            }
        });
        return accepted;
    }

    private Map<VoterSeat, Member> chooseReplacements(List<VoterSeat> seats, Map<VoterSeat, Duration> silences)
            throws InterruptedException {
        List<Member> voters = seats.stream().map(this::nodeOf).toList();
        List<Member> heard = seats.stream()
                .filter(seat -> silences.getOrDefault(seat, Duration.ZERO).compareTo(maxSilence) <= 0)
                .map(this::nodeOf)
                .toList();
        Map<VoterSeat, Member> replacements = new HashMap<>();
        Map<String, List<Member>> sparesBySite = new HashMap<>();
        Set<Member> back = candidatesAmong(seats.stream()
                        .filter(this::hasNewDisk)
                        .map(this::nodeOf)
                        .toList())
                .keySet();
        for (VoterSeat seat : seats) {
            Duration overdue = silences.getOrDefault(seat, Duration.ZERO).minus(maxSilence);
            if (back.contains(nodeOf(seat))) {
                replacements.put(seat, nodeOf(seat));
            } else if (overdue.isPositive()) {
                String site = nodeOf(seat).site();
                if (!sparesBySite.containsKey(site)) {
                    sparesBySite.put(site, liveSpares(site, voters, heard, overdue.dividedBy(TURN)));
                }
                List<Member> spares = sparesBySite.getOrDefault(site, List.of());
                if (!spares.isEmpty()) {
                    replacements.put(seat, spares.removeFirst());
                }
            }
        }
        return replacements;
    }

    /**
     * The site's active nodes without a seat that answer and have caught up, beginning with the one whose turn it is.
     * The first turns go to the racks with the fewest of the voters that are still heard.
     */
    private List<Member> liveSpares(String site, List<Member> voters, List<Member> heard, long turn)
            throws InterruptedException {
        List<Member> spares = new ArrayList<>(node.federation().membersAt(site));
        spares.removeIf(spare -> voters.contains(spare) || !node.federation().isActive(spare));
        long minIndex = node.replica().index() - MAX_ENTRIES_BEHIND;
        Map<Member, Description> answers = candidatesAmong(spares);
        spares.removeIf(spare -> Optional.ofNullable(answers.get(spare))
                .filter(answer -> answer.getRegistered() && answer.getIndex() >= minIndex)
                .filter(answer -> isRegistered(new VoterSeat(spare.name(), answer.getDisk())))
                .isEmpty());
        List<Member> staying =
                heard.stream().filter(node.federation()::isActive).toList();
        List<Member> inTurns = new ArrayList<>(new Racks(node.federation()).inTurns(spares, staying));
        Collections.rotate(inTurns, (int) -turn);
        return inTurns;
    }

    /** The answers of those members that would accept a seat. */
    private Map<Member, Description> candidatesAmong(List<Member> members) throws InterruptedException {
        return Maps.filterValues(peers.describe(members), answer -> !answer.getDeclinesSeat());
    }

    private boolean hasNewDisk(VoterSeat seat) {
        return !registeredDisk(seat).orElse(seat.disk()).equals(seat.disk());
    }

    private boolean isRegistered(VoterSeat seat) {
        return registeredDisk(seat).equals(Optional.of(seat.disk()));
    }

    private Optional<String> registeredDisk(VoterSeat seat) {
        return node.replica().view().diskOf(nodeOf(seat));
    }

    private Member nodeOf(VoterSeat seat) {
        return node.federation().member(seat.node());
    }
}
