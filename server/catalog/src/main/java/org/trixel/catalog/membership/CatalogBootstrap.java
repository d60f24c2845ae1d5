package org.trixel.catalog.membership;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.trixel.catalog.peer.CatalogNodeContext;
import org.trixel.catalog.peer.CatalogPeerClient;
import org.trixel.catalog.placement.InitialVoters;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.v1.Description;
import org.trixel.catalog.v1.Founding;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;

/**
 * Finds the catalog that this node belongs to. Only the very first voter ever founds one, and only when no node knows
 * of another, all the first voters answer, the silent nodes are too few to be running one with seats that have passed
 * to them, and it has a {@link BootstrapPermit}: there may be later nodes that none of these remember. It writes the founding down before it tells anyone, so a crash half way loses nothing.
 */
final class CatalogBootstrap {
    private final CatalogNodeContext node;
    private final BootstrapPermit permit;
    private final List<Member> voters;

    CatalogBootstrap(CatalogNodeContext node, BootstrapPermit permit) {
        this.node = node;
        this.permit = permit;
        this.voters = InitialVoters.of(node.seedMembers().founders());
    }

    /** Whom to ask about the founding, and about this node's past. */
    List<Member> whomToAsk(CatalogPeerClient peers) {
        return node.identity().founding().isEmpty() && mayFound() ? eligibleBut(Set.of()) : peers.contacts();
    }

    /** Whether this node can do nothing until a peer {@link #hasNews has news}. */
    boolean awaitsFounder() {
        return node.identity().founding().isEmpty() && !mayFound();
    }

    /** Whether a peer knows of a founding, or has a configuration that would bar one. */
    boolean hasNews(Description answer) {
        return !answer.getFoundingId().isEmpty()
                || !answer.getFounding().getFederationList().equals(node.federationText());
    }

    /** Returns whether this node belongs to a founding now. Throws if it cannot belong with those who answered. */
    boolean settle(Map<Member, Description> answers) throws IOException {
        if (node.identity().founding().isPresent()) {
            checkSameFounding(Maps.filterKeys(answers, node.voters()::contains).values());
            return true;
        }
        Optional<Founding> known = answers.values().stream()
                .filter(answer -> !answer.getFoundingId().isEmpty())
                .map(Description::getFounding)
                .findFirst();
        known.ifPresent(this::checkFederation);
        Optional<Founding> founding = known.isPresent() ? known : found(answers);
        if (founding.isPresent()) {
            permit.withdraw();
            node.identity().join(founding.get());
        }
        return founding.isPresent();
    }

    void checkFederation(Founding founding) {
        List<String> ours = node.federationText();
        List<String> theirs = founding.getFederationList();
        if (!ours.equals(theirs)) {
            int line = Arrays.mismatch(ours.toArray(), theirs.toArray());
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "The configuration of node %s differs from its federation's: it has %s where the federation has %s."
                            + " Give every node the same members, in the same order, and the same tiling.",
                    node.self(),
                    line < ours.size() ? ours.get(line) : "no more nodes",
                    line < theirs.size() ? theirs.get(line) : "no more nodes");
        }
    }

    private Optional<Founding> found(Map<Member, Description> allAnswers) throws IOException {
        Map<Member, Description> answers = Maps.filterKeys(allAnswers, voters::contains);
        List<Founding> differing = answers.values().stream()
                .map(Description::getFounding)
                .filter(idea -> !idea.getFederationList().equals(node.federationText()))
                .toList();
        if (2 * differing.size() >= voters.size()) {
            checkFederation(differing.getFirst());
        }
        if (!mayFound() || answers.size() < voters.size() - 1 || !differing.isEmpty()) {
            return Optional.empty();
        }
        if (InitialVoters.couldBeMajority(node.seedMembers().founders(), eligibleBut(allAnswers.keySet()))) {
            return Optional.empty();
        }
        checkNeverFounded(allAnswers.values());
        Founding.Builder founding = Founding.newBuilder()
                .setId(UUID.randomUUID().toString())
                .addAllFederation(node.federationText())
                .addSeats(node.identity().seat().id());
        answers.forEach((member, answer) -> founding.addSeats(new VoterSeat(member.name(), answer.getDisk()).id()));
        return Optional.of(founding.build());
    }

    private void checkNeverFounded(Collection<Description> answers) throws IOException {
        if (node.replica().index() >= 0 || answers.stream().anyMatch(answer -> answer.getIndex() >= 0)) {
            throw node.beyondRepair("Its identity is lost");
        }
        if (!permit.stands()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "Node %s has an empty disk, and no node that it knows belongs to a federation. If nodes have joined"
                            + " since its configuration was written, give it the current one. To found a new, empty"
                            + " federation instead, make %s an empty file, and start the node again.",
                    node.self(),
                    permit.file());
        }
    }

    /** If nodes have joined, there is a catalog already, and its seats may be with them whatever became of the founders. */
    private boolean mayFound() {
        return node.self().equals(voters.getFirst())
                && node.seedMembers().joined().isEmpty();
    }

    private List<Member> eligibleBut(Set<Member> left) {
        return InitialVoters.eligible(node.seedMembers().founders()).stream()
                .filter(member -> !member.equals(node.self()) && !left.contains(member))
                .toList();
    }

    private void checkSameFounding(Collection<Description> answers) {
        long strangers = answers.stream()
                .map(Description::getFoundingId)
                .filter(id -> !id.isEmpty() && !id.equals(node.identity().foundingId()))
                .count();
        if (2 * strangers > node.voters().size()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "The data of node %s belongs to another federation than the one now running, which was founded on"
                            + " empty disks. To join this one, move the node's data folder away and start it again.",
                    node.self());
        }
    }
}
