package org.trixel.catalog.membership;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.peer.LocalNode;
import org.trixel.catalog.peer.Peers;
import org.trixel.catalog.raft.Seat;
import org.trixel.catalog.raft.Voter;
import org.trixel.model.federation.Member;

/** The leader's task of giving each seat to its node's current disk, once that has registered and runs Ratis. */
final class Seating {
    private static final Logger LOG = LoggerFactory.getLogger(Seating.class);

    private final LocalNode node;
    private final Peers peers;
    private CompletableFuture<?> change = CompletableFuture.completedFuture(null);

    Seating(LocalNode node, Peers peers) {
        this.node = node;
        this.peers = peers;
    }

    void tend(Voter leader) throws InterruptedException, IOException {
        if (!change.isDone()) {
            return;
        }
        List<Seat> seats = leader.seats();
        List<Member> claimants = seats.stream()
                .filter(seat -> !registered(seat.node()).orElse(seat).equals(seat))
                .map(seat -> node.federation().member(seat.node()))
                .toList();
        Map<String, Seat> successors = peers.survey(claimants, (_, _) -> false).entrySet().stream()
                .filter(answer -> answer.getValue().getRunsRaft())
                .map(answer ->
                        new Seat(answer.getKey().name(), answer.getValue().getDisk()))
                .filter(seat -> registered(seat.node()).equals(Optional.of(seat)))
                // The voters that stay must be a majority by themselves.
                .limit((seats.size() - 1) / 2)
                .collect(Collectors.toMap(Seat::node, seat -> seat));
        if (!successors.isEmpty()) {
            LOG.info("Giving the seats of {} to their new disks.", successors.keySet());
            change = leader.changeSeats(seats.stream()
                    .map(seat -> successors.getOrDefault(seat.node(), seat))
                    .toList());
        }
    }

    private Optional<Seat> registered(String name) {
        return node.replica().view().diskOf(node.federation().member(name)).map(disk -> new Seat(name, disk));
    }
}
