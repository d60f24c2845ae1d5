package org.trixel.catalog.membership;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.peer.BlankCallers;
import org.trixel.catalog.peer.CatalogNodeContext;
import org.trixel.catalog.peer.CatalogPeerClient;
import org.trixel.catalog.placement.InitialVoters;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.state.tables.StateFormat;
import org.trixel.catalog.v1.Bootstrap;
import org.trixel.catalog.v1.Description;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.IdleTimeout;

/**
 * Cluster bootstrap and discovery: finds the catalog that this node belongs to, or creates the federation's first.
 * {@link MembershipManager} passes it the peers' answers until it has succeeded. A second catalog would split the
 * federation, so only the bootstrap node (the first initial voter) ever creates one, and only when all of these hold:
 *
 * <ul>
 *   <li>No node that answers knows of a catalog.
 *   <li>No node that answers holds pieces.
 *   <li>All the initial voters answer.
 *   <li>The silent nodes are too few to form a Raft majority of their own, as they could if seats had passed to them.
 *       A node that has just told a voter that it is blank counts as having answered.
 *   <li>The node has a {@link BootstrapPermit}, since there may be later nodes that none of these remember.
 * </ul>
 *
 * <p>The bootstrap record is synced to disk before any peer hears of it, so a crash half way loses nothing.
 */
final class CatalogBootstrap {
    static final String CATALOG_IS_LOST =
            "There are pieces, but no node that answers has their catalog. It keeps them, and waits for a node with the catalog or a backup of it";

    private static final String AWAITS_PERMIT =
            "Its disk is empty, and no node that it knows has a catalog. If nodes have joined, it waits for one of them to"
                    + " call, or for the current configuration. To found a new one, run 'trixel found"
                    + " --config FILE' on its machine, as its user";

    private static final Logger LOG = LoggerFactory.getLogger(CatalogBootstrap.class);
    /** For nodes that joined later, and have the catalog now. Their leader calls the initial voters every second. */
    private static final Duration TIME_TO_BE_CALLED = Duration.ofSeconds(10);

    private static final int AGE_TO_WAIT_RATIO = 5;

    /** Each costs a handshake, which takes a new process some ten milliseconds. */
    private static final int MAX_ASKED_AT_ONCE = 32;

    /** By the last survey. */
    private final Set<String> vouchedFor = new HashSet<>();

    private List<Member> unasked = List.of();
    private final IdleTimeout timeToBeCalled = new IdleTimeout(TIME_TO_BE_CALLED);
    private final IdleTimeout timeToComplain = new IdleTimeout(Duration.ofMinutes(1));
    private final CatalogNodeContext node;
    private final BootstrapPermit permit;
    private final List<Member> voters;
    private volatile boolean findsCatalogLost;
    private volatile boolean awaitsPermit;

    CatalogBootstrap(CatalogNodeContext node, BootstrapPermit permit) {
        this.node = node;
        this.permit = permit;
        this.voters = InitialVoters.of(node.seedMembers().initialMembers());
    }

    /** Whether this is the bootstrap node, and knows of no catalog. */
    boolean wouldFound() {
        return node.identity().bootstrap().isEmpty() && mayBootstrap();
    }

    /**
     * For the bootstrap node: the answers on which it may found the catalog. In a large federation it asks the voters
     * for their {@link BlankCallers}, and asks the other nodes only once few are left, or once their silence would not
     * stop it.
     */
    Map<Member, Description> survey(CatalogPeerClient peers) throws InterruptedException {
        List<Member> rest = new ArrayList<>(eligibleBut(Set.of()));
        Map<Member, Description> answers = new HashMap<>();
        unasked = List.of();
        vouchedFor.clear();
        if (rest.size() > MAX_ASKED_AT_ONCE) {
            answers.putAll(peers.describeWithCallers(voters.subList(1, voters.size())));
            vouchedFor.addAll(node.blankCallers().names());
            answers.values().forEach(answer -> vouchedFor.addAll(answer.getBlankCallersList()));
            rest.removeIf(member -> voters.contains(member) || vouchedFor.contains(member.name()));
            boolean couldFound = answers.size() == voters.size() - 1
                    && !InitialVoters.couldBeMajority(node.seedMembers().initialMembers(), rest);
            if (!couldFound && rest.size() > MAX_ASKED_AT_ONCE) {
                // One of them may have a catalog.
                Collections.shuffle(rest);
                unasked = rest.subList(1, rest.size());
                rest = rest.subList(0, 1);
            }
        }
        answers.putAll(peers.describe(
                Stream.concat(rest.stream(), node.unknownCallers().stream()).toList()));
        return answers;
    }

    /** Whether this node can do nothing until a peer {@link #hasNews has news}. */
    boolean awaitsBootstrapNode() {
        return node.identity().bootstrap().isEmpty() && !mayBootstrap();
    }

    /** Why this node waits for a catalog that once existed, if it does. For any thread. */
    Optional<String> waitsFor() {
        if (node.identity().bootstrap().isPresent()) {
            return Optional.empty();
        }
        return findsCatalogLost || node.pieces().exist()
                ? Optional.of(CATALOG_IS_LOST)
                : Optional.of(AWAITS_PERMIT).filter(_ -> awaitsPermit);
    }

    /** A permit that is granted to a node with a catalog must not outlast its disk. */
    void withdrawNeedlessPermit() throws IOException {
        if (node.identity().bootstrap().isPresent()) {
            permit.withdraw();
        }
    }

    /** Whether a peer knows of a bootstrap, or has a configuration that would prevent one. */
    boolean hasNews(Description answer) {
        return !answer.getBootstrapId().isEmpty() || !node.isConfiguredLike(answer.getBootstrap());
    }

    /**
     * Adopts the bootstrap that a peer knows of, or else creates one if that is safe. Returns whether this node has a
     * bootstrap now. Throws if its configuration or its data belong to another federation than the peers'.
     */
    boolean joinOrBootstrap(Map<Member, Description> answers) throws IOException {
        if (node.identity().bootstrap().isPresent()) {
            checkSameBootstrap(Maps.filterKeys(answers, node.voters()::contains).values());
            return true;
        }
        Optional<Bootstrap> known = answers.values().stream()
                .filter(answer -> !answer.getBootstrapId().isEmpty())
                .map(Description::getBootstrap)
                .findFirst();
        known.ifPresent(this::checkFederation);
        Optional<Bootstrap> bootstrap = known.isPresent() ? known : bootstrapIfSafe(answers);
        if (bootstrap.isPresent()) {
            node.pieces().claimFor(bootstrap.get());
            permit.revoke();
            node.identity().join(bootstrap.get());
        }
        return bootstrap.isPresent();
    }

    void checkFederation(Bootstrap bootstrap) {
        // An empty disk has no format to refuse, and another release would apply the same entries differently.
        StateFormat.check(StateFormat.atFounding(bootstrap));
        List<String> ours = node.federationText();
        List<String> theirs = bootstrap.getFederationList();
        if (!node.isConfiguredLike(bootstrap)) {
            int line = Arrays.mismatch(ours.toArray(), theirs.toArray());
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "The configuration of node %s differs from its federation's: it has %s where the federation has %s."
                            + " Give every node the same members, in the same order and racks, and the same tiling.",
                    node.self(),
                    line < ours.size() ? ours.get(line) : "no more nodes",
                    line < theirs.size() ? theirs.get(line) : "no more nodes");
        }
    }

    private Optional<Bootstrap> bootstrapIfSafe(Map<Member, Description> allAnswers) throws IOException {
        Map<Member, Description> answers = Maps.filterKeys(allAnswers, voters::contains);
        List<Bootstrap> differing = answers.values().stream()
                .map(Description::getBootstrap)
                .filter(idea -> !node.isConfiguredLike(idea))
                .toList();
        if (2 * differing.size() >= voters.size()) {
            checkFederation(differing.getFirst());
        }
        if (!mayBootstrap() || lacksVoters(answers.keySet()) || !differing.isEmpty()) {
            return Optional.empty();
        }
        if (!unasked.isEmpty()) {
            findsCatalogLost |= node.knowsOfPieces(allAnswers.values());
            return Optional.empty();
        }
        List<Member> silent = eligibleBut(allAnswers.keySet()).stream()
                .filter(member -> !vouchedFor.contains(member.name()))
                .toList();
        if (InitialVoters.couldBeMajority(node.seedMembers().initialMembers(), silent)) {
            return Optional.empty();
        }
        if (mayYetBeCalled()) {
            return Optional.empty();
        }
        checkNoLog(allAnswers.values());
        if (isCatalogLost(allAnswers.values())) {
            return Optional.empty();
        }
        if (!permit.isValid()) {
            if (!awaitsPermit) {
                LOG.warn("{} founds no new catalog. {}.", node.self(), AWAITS_PERMIT);
            }
            awaitsPermit = true;
            return Optional.empty();
        }
        Bootstrap.Builder bootstrap = Bootstrap.newBuilder()
                .setId(UUID.randomUUID().toString())
                .addAllFederation(node.federationText())
                .setFormat(StateFormat.NEWEST)
                .addSeats(node.identity().seat().id());
        answers.forEach((member, answer) -> bootstrap.addSeats(new VoterSeat(member.name(), answer.getDisk()).id()));
        return Optional.of(bootstrap.build());
    }

    /** A permit's file may be a copy of one that was used. The older it is, the more a federation may have grown since. */
    private boolean mayYetBeCalled() throws IOException {
        Duration waited = TIME_TO_BE_CALLED.minus(timeToBeCalled.left());
        return !timeToBeCalled.isOver()
                && !permit.isGranted()
                && permit.ageOfFile()
                        .map(age -> waited.compareTo(age.dividedBy(AGE_TO_WAIT_RATIO)) < 0)
                        .orElse(true);
    }

    private boolean lacksVoters(Set<Member> answering) {
        List<Member> silent = voters.stream()
                .skip(1)
                .filter(voter -> !answering.contains(voter))
                .toList();
        if (!silent.isEmpty() && timeToComplain.isOver()) {
            LOG.warn("A new federation needs all its first voters, and {} waits for {}.", node.self(), silent);
            timeToComplain.progressed();
        }
        return !silent.isEmpty();
    }

    private void checkNoLog(Collection<Description> answers) {
        if (node.replica().index() >= 0 || answers.stream().anyMatch(answer -> answer.getIndex() >= 0)) {
            throw node.unrecoverableError("Its identity is lost");
        }
    }

    private boolean isCatalogLost(Collection<Description> answers) {
        boolean isLost = node.knowsOfPieces(answers);
        if (isLost && !findsCatalogLost) {
            LOG.warn("{} founds no new catalog. {}.", node.self(), CATALOG_IS_LOST);
        }
        findsCatalogLost = isLost;
        return isLost;
    }

    /**
     * If nodes have joined, there is a catalog already, and its seats may be with them whatever became of the initial
     * members.
     */
    private boolean mayBootstrap() {
        return node.self().equals(voters.getFirst())
                && node.seedMembers().joined().isEmpty();
    }

    private List<Member> eligibleBut(Set<Member> left) {
        return InitialVoters.eligible(node.seedMembers().initialMembers()).stream()
                .filter(member -> !member.equals(node.self()) && !left.contains(member))
                .toList();
    }

    private void checkSameBootstrap(Collection<Description> answers) {
        long strangers = answers.stream()
                .map(Description::getBootstrapId)
                .filter(id -> !id.isEmpty() && !id.equals(node.identity().bootstrapId()))
                .count();
        if (2 * strangers > node.voters().size()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "The data of node %s belongs to another federation than the one now running, which was bootstrapped on"
                            + " empty disks. To join this one, move the node's data folder away, with all that is"
                            + " on any 'disks' that it lists, and start it again.",
                    node.self());
        }
    }
}
