package org.trixel.catalog.membership;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.peer.LocalNode;
import org.trixel.catalog.peer.Peers;
import org.trixel.catalog.placement.Seat;
import org.trixel.catalog.raft.Voter;
import org.trixel.catalog.v1.Description;
import org.trixel.model.federation.Member;

/**
 * The leader's task of keeping the seats filled. A seat goes to its node's new disk, or, after a long silence, to a
 * spare node of its site. Only seats that do not vote are touched, so a change never costs the group a vote. Nor is a
 * seat ever handed back for its own sake.
 */
final class Seating {
    private static final Logger LOG = LoggerFactory.getLogger(Seating.class);
    /** How long a spare may fail to take a seat before the next is tried. */
    private static final Duration TURN = Duration.ofSeconds(30);

    private static final int MOST_ENTRIES_BEHIND = 1000;

    private final LocalNode node;
    private final Peers peers;
    private final Duration longestSilence;
    private CompletableFuture<?> change = CompletableFuture.completedFuture(null);

    Seating(LocalNode node, Peers peers, Duration longestSilence) {
        this.node = node;
        this.peers = peers;
        this.longestSilence = longestSilence;
    }

    void tend(Voter leader) throws InterruptedException, IOException {
        if (!change.isDone()) {
            return;
        }
        List<Seat> seats = leader.seats();
        Map<Seat, Member> heirs = chooseHeirs(seats, leader.silences());
        Map<Member, Description> answers = peers.offerSeats(List.copyOf(heirs.values()));
        Map<Seat, Seat> successors = heirs.entrySet().stream()
                .filter(heir -> answers.containsKey(heir.getValue()))
                .filter(heir -> answers.get(heir.getValue()).getRunsRaft())
                .map(heir -> Map.entry(
                        heir.getKey(),
                        new Seat(
                                heir.getValue().name(),
                                answers.get(heir.getValue()).getDisk())))
                .filter(heir -> isRegistered(heir.getValue()))
                // The voters that stay must be a majority by themselves.
                .limit((seats.size() - 1) / 2)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        if (!successors.isEmpty()) {
            successors.forEach((seat, next) -> LOG.info("Giving the seat of {} to {}.", seat.id(), next.id()));
            change = leader.changeSeats(seats.stream()
                    .map(seat -> successors.getOrDefault(seat, seat))
                    .toList());
        }
    }

    private Map<Seat, Member> chooseHeirs(List<Seat> seats, Map<Seat, Duration> silences) throws InterruptedException {
        List<Member> voters = seats.stream().map(this::holder).toList();
        Map<Seat, Member> heirs = new HashMap<>();
        Map<String, List<Member>> sparesBySite = new HashMap<>();
        Set<Member> back = peers.survey(seats.stream()
                        .filter(this::hasNewDisk)
                        .map(this::holder)
                        .toList())
                .keySet();
        for (Seat seat : seats) {
            Duration overdue = silences.getOrDefault(seat, Duration.ZERO).minus(longestSilence);
            if (back.contains(holder(seat))) {
                heirs.put(seat, holder(seat));
            } else if (overdue.isPositive()) {
                String site = holder(seat).site();
                if (!sparesBySite.containsKey(site)) {
                    sparesBySite.put(site, liveSpares(site, voters, overdue.dividedBy(TURN)));
                }
                List<Member> spares = sparesBySite.getOrDefault(site, List.of());
                if (!spares.isEmpty()) {
                    heirs.put(seat, spares.removeFirst());
                }
            }
        }
        return heirs;
    }

    /** The site's nodes without a seat that answer and have caught up, beginning with the one whose turn it is. */
    private List<Member> liveSpares(String site, List<Member> voters, long turn) throws InterruptedException {
        List<Member> spares = new ArrayList<>(node.federation().membersAt(site));
        spares.removeAll(voters);
        long leastIndex = node.replica().index() - MOST_ENTRIES_BEHIND;
        Map<Member, Description> answers = peers.survey(spares);
        spares.removeIf(spare -> Optional.ofNullable(answers.get(spare))
                .filter(answer -> answer.getRegistered() && answer.getIndex() >= leastIndex)
                .filter(answer -> isRegistered(new Seat(spare.name(), answer.getDisk())))
                .isEmpty());
        Collections.rotate(spares, (int) -turn);
        return spares;
    }

    private boolean hasNewDisk(Seat seat) {
        return !registeredDisk(seat).orElse(seat.disk()).equals(seat.disk());
    }

    private boolean isRegistered(Seat seat) {
        return registeredDisk(seat).equals(Optional.of(seat.disk()));
    }

    private Optional<String> registeredDisk(Seat seat) {
        return node.replica().view().diskOf(holder(seat));
    }

    private Member holder(Seat seat) {
        return node.federation().member(seat.node());
    }
}
