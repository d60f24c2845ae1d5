package org.trixel.catalog.membership;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trixel.catalog.peer.CatalogLineage;
import org.trixel.catalog.peer.CatalogNodeContext;
import org.trixel.catalog.peer.CatalogPeerClient;
import org.trixel.catalog.peer.CommandWriter;
import org.trixel.catalog.peer.RecoveryInbox.Successor;
import org.trixel.catalog.placement.SeatPlan;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.raft.RaftVoter;
import org.trixel.catalog.raft.SurvivingLogs;
import org.trixel.catalog.state.tables.VersionGaps;
import org.trixel.catalog.v1.Bootstrap;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.v1.LogEnd;
import org.trixel.catalog.v1.Recovery;
import org.trixel.catalog.v1.Standing;
import org.trixel.catalog.v1.SurveyRequest;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.federation.MemberSettings;
import org.trixel.protocol.rpc.LocalHealth;
import org.trixel.protocol.v1.RecoverReply;
import org.trixel.protocol.v1.RecoverRequest;

/**
 * Recovery from the loss of a Raft majority, for {@code trixel recover}. It is an election in which the operator answers
 * for the lost voters, and any node can run it:
 *
 * <ol>
 *   <li><i>Survey</i> all nodes. Refuse, with nothing changed, if there is a leader or a node is unaccounted for.
 *       After a restore a leader is no obstacle, if it answers: it is fenced like any other.
 *   <li><i>Fence</i> them under a number that is higher than any that they have seen, as in Paxos. Each gives up its seat
 *       for good, and only then says where its log ends.
 *   <li><i>Found</i> a new Raft group after the most advanced of those logs, with new seats on the fenced nodes. Its
 *       bootstrap record spreads by gossip, and {@link RecoveryParticipant} does the rest on each node.
 * </ol>
 *
 * <p>If any one survivor has a committed entry, so has the most advanced log, by Raft's own argument for leaders. That log
 * is kept to its end, since nobody can tell any more which of its last entries were acknowledged. No log is removed
 * before the new group commits, so an interrupted recovery can be repeated. Thread-safe.
 */
public final class RecoveryCoordinator {

    /** Long enough for an election, if one is possible. */
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

    private static final int MAX_SURVEYS = 4;
    private static final Duration WATCH_PAUSE = Duration.ofSeconds(2);

    private final CatalogNodeContext node;
    private final CatalogPeerClient peers;
    private final CommandWriter writer;
    private final LocalHealth health;

    public RecoveryCoordinator(
            CatalogNodeContext node, CatalogPeerClient peers, CommandWriter writer, LocalHealth health) {
        this.node = node;
        this.peers = peers;
        this.writer = writer;
        this.health = health;
    }

    /** Returns once the recovered catalog takes writes. */
    public RecoverReply recover(RecoverRequest request) throws InterruptedException {
        boolean works = takesWrites(health.stretch(PROBE_TIMEOUT));
        Bootstrap own = node.recovery()
                .successor()
                .map(Successor::bootstrap)
                .or(node.identity()::bootstrap)
                .orElseThrow(() -> unfinished("node " + node.self() + " has found no disk that belongs to a catalog"));
        if (!own.getRecovery().getRequest().equals(request.getId())) {
            if (works && !request.getRestored()) {
                throw hasLeaderError();
            }
            node.recovery().hearOf(new Successor(found(own, request), true));
        }
        if (!takesWrites(Duration.ofMillis(request.getTimeoutMillis()))) {
            throw unfinished("the new voters have elected no leader in time");
        }
        Recovery inForce = node.identity().bootstrap().orElse(own).getRecovery();
        // Any later recovery has skipped the versions that a restored catalog has forgotten.
        boolean isDoneByAnother =
                request.getRestored() && inForce.getNumber() > own.getRecovery().getNumber();
        if (!inForce.getRequest().equals(request.getId()) && !isDoneByAnother) {
            // The old catalog has come back, or another recovery has overtaken this one.
            throw hasLeaderError();
        }
        Head head = node.replica().head();
        long kept = VersionGaps.lastKept(head);
        return RecoverReply.newBuilder()
                .setVersion(kept)
                .setNextVersion(VersionGaps.after(head, kept))
                .addAllVoters(node.replica().view().seats().stream()
                        .filter(seat -> !RecoveredSeats.isVacant(seat))
                        .map(VoterSeat::node)
                        .toList())
                .build();
    }

    /**
     * Nodes without a leader keep asking their peers, and so hear of a recovery. A leader must ask too: the voters that
     * were named as lost may have been a majority, and only cut off. And a learner calls back a leader that has called it,
     * in case that the catalog which it follows has been replaced. To be called in a loop.
     */
    public void watchForSuccessor() throws InterruptedException {
        if (node.voter().filter(RaftVoter::leads).isPresent()) {
            peers.describe(peers.contacts());
        }
        Optional<Member> caller = node.takeLeadingCaller();
        if (caller.isPresent()) {
            peers.describe(List.of(caller.get()));
        }
        Thread.sleep(WATCH_PAUSE);
    }

    private Bootstrap found(Bootstrap own, RecoverRequest request) throws InterruptedException {
        SurveyRequest.Builder survey = SurveyRequest.newBuilder()
                .setOrigin(CatalogLineage.origin(own))
                .setDespiteLeader(request.getRestored());
        // Taken first, so that a pause cannot make this the later of two recoveries.
        long timeMillis = System.currentTimeMillis();
        long applied = node.replica().index();
        Map<Member, Standing> answers = surveyWithoutLeader(survey.build());
        checkWellInformed(own, request.getRestored() ? catchUpWith(answers.values()) : applied, answers.values());
        Set<String> lost = namesOf(request.getLostList(), node.federation(), silentNodes(own, answers, Set.of()));
        checkNoneSilent(silentNodes(own, answers, lost));
        if (mostAdvanced(answers.values()).getLeaversList().contains(node.self().name())) {
            // Whoever has that removal would refuse this node's recovery.
            throw unfinished("node " + node.self() + " is being removed, so another node must do it");
        }

        long latestSeen =
                answers.values().stream().mapToLong(Standing::getLatestRecovery).reduce(0, Math::max);
        long number = CatalogLineage.nextNumber(latestSeen, timeMillis);
        long count = CatalogLineage.nextCount(own.getRecovery(), latestSeen);
        Map<Member, Standing> fenced = peers.survey(
                List.copyOf(answers.keySet()), survey.setFence(number).build());
        if (fenced.values().stream().anyMatch(answer -> answer.getLatestRecovery() >= number)) {
            throw unfinished("another recovery is under way");
        }
        if (fenced.values().stream().anyMatch(RecoveryCoordinator::keepsItsLeader)) {
            throw unfinished("a leader has been elected meanwhile");
        }
        if (fenced.values().stream()
                .anyMatch(answer -> answer.hasBootstrap() && answer.getNewSeat().isEmpty())) {
            throw unfinished("a node of an earlier release keeps its seat while it has a leader");
        }
        checkWellInformed(own, catchUpWith(fenced.values()), fenced.values());
        if (!silentNodes(own, fenced, lost).isEmpty()) {
            throw unfinished("a node has stopped answering");
        }

        LogEnd kept = mostAdvanced(fenced.values());
        Federation members = membersAfter(kept);
        SeatPlan plan = node.replica().view().seatPlan();
        Map<Member, VoterSeat> survivors = Maps.transformValues(
                Maps.filterValues(fenced, Standing::hasBootstrap), answer -> VoterSeat.parse(answer.getNewSeat()));
        Recovery.Builder recovery = Recovery.newBuilder();
        if (Feature.RECOVERY_WITH_HISTORY.isIn(node.replica().view().format())) {
            recovery.setKnownHistory(node.replica().historyOfNewestVersion());
        }
        if (survivors.containsKey(node.self()) && members.members().stream().noneMatch(survivors::containsKey)) {
            recovery.setFoundersJoin(new FoundersJoin(node, peers).propose(List.copyOf(survivors.keySet())));
            members = members.with(node.self(), MemberSettings.DEFAULT);
        }
        List<VoterSeat> seats = RecoveredSeats.choose(members, plan, survivors);
        if (seats.isEmpty()) {
            throw unfinished("no member of the federation answers");
        }
        return own.toBuilder()
                .setId(UUID.randomUUID().toString())
                .clearSeats()
                .addAllSeats(seats.stream().map(VoterSeat::id).toList())
                .setRecovery(recovery.setOrigin(survey.getOrigin())
                        .setNumber(number)
                        .setCount(count)
                        .setTimeMillis(timeMillis)
                        .setVersionLeap(VersionGaps.leapOf(count, timeMillis))
                        .setClockVersion(VersionGaps.clockVersionAt(timeMillis))
                        .setRequest(request.getId())
                        .setKeptTerm(kept.getTerm())
                        .setKeptIndex(kept.getIndex()))
                .build();
    }

    static void checkNoneSilent(List<String> silent) {
        if (!silent.isEmpty()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "Nothing was changed, since these nodes do not answer, and may have the newest ingests: %s. Start"
                            + " them, if need be with empty disks, or name those that are gone for good after --lost.",
                    String.join(" ", silent));
        }
    }

    /** A node stops as it applies its own removal, so it must get no seat. */
    private Federation membersAfter(LogEnd kept) {
        Federation federation = node.federation();
        for (Member member : federation.members()) {
            if (kept.getLeaversList().contains(member.name())) {
                federation = federation.without(member);
            }
        }
        return federation;
    }

    /** Voters on busy machines take a while to give up a leader that has just lost its majority. */
    private Map<Member, Standing> surveyWithoutLeader(SurveyRequest survey) throws InterruptedException {
        for (int tries = 1; ; tries++) {
            Map<Member, Standing> answers = peers.survey(node.known(), survey);
            Set<String> fenceable = survey.getDespiteLeader()
                    ? answers.keySet().stream().map(Member::name).collect(Collectors.toSet())
                    : Set.of();
            if (answers.values().stream()
                    .map(Standing::getLeader)
                    .allMatch(leader -> leader.isEmpty() || fenceable.contains(leader))) {
                return answers;
            }
            if (tries == MAX_SURVEYS || takesWrites(health.stretch(PROBE_TIMEOUT))) {
                throw hasLeaderError();
            }
        }
    }

    private static boolean keepsItsLeader(Standing answer) {
        return !answer.getLeader().isEmpty() && !answer.getDespiteLeader();
    }

    /** A catalog with a leader goes on while it is surveyed. Returns how far this node has come after a short wait. */
    private long catchUpWith(Collection<Standing> answers) throws InterruptedException {
        long furthest = answers.stream()
                .filter(Standing::hasBootstrap)
                .mapToLong(Standing::getApplied)
                .reduce(-1, Math::max);
        var _ = node.replica().await(head -> head.getIndex() >= furthest, health.stretch(PROBE_TIMEOUT));
        return node.replica().index();
    }

    /** A node that is behind may not know all the members, nor the latest seats. It catches up by itself. */
    private void checkWellInformed(Bootstrap own, long applied, Collection<Standing> answers) {
        for (Standing answer : answers) {
            if (CatalogLineage.supersedes(answer.getBootstrap(), own)
                    || (answer.getBootstrap().equals(own) && answer.getApplied() > applied)) {
                throw unfinished("node " + node.self() + " is still catching up with its peers");
            }
        }
    }

    /**
     * Any node may be a voter, since all those that answer may have missed a change of seats. The log may name voters
     * that this node does not know yet, and until a log has the entry that seats the first ones, only the bootstrap does.
     */
    private List<String> silentNodes(Bootstrap own, Map<Member, Standing> answers, Set<String> lost) {
        LogEnd end = mostAdvanced(answers.values());
        boolean isFounded = end.getSeatsCount() > 0
                && end.getTerm() >= CatalogLineage.foundingEntry(own).getTerm();
        Set<String> accountedFor = new HashSet<>(lost);
        answers.keySet().forEach(member -> accountedFor.add(member.name()));
        Stream<String> voters = Stream.concat(
                        end.getSeatsList().stream(), isFounded ? Stream.empty() : own.getSeatsList().stream())
                .map(seat -> VoterSeat.parse(seat).node());
        return Stream.concat(voters, node.known().stream().map(Member::name))
                .filter(name -> !accountedFor.contains(name))
                .distinct()
                .sorted()
                .toList();
    }

    private static LogEnd mostAdvanced(Collection<Standing> answers) {
        return answers.stream()
                .filter(answer -> answer.hasEnd() && answer.getEnd().getIndex() >= 0)
                .map(Standing::getEnd)
                .max(SurvivingLogs::compare)
                .orElseThrow(() -> unfinished("no node that answers has any of the catalog's log"));
    }

    /** @param silent may be named even if only the log knows of them */
    Set<String> namesOf(List<String> nodesOrSites, Federation federation, List<String> silent) {
        Set<String> names = new HashSet<>(nodesOrSites);
        for (String name : nodesOrSites) {
            List<String> named = Stream.of(node.known(), federation.members(), federation.formerMembers())
                    .flatMap(Collection::stream)
                    .filter(member ->
                            member.name().equals(name) || member.site().equals(name))
                    .map(Member::name)
                    .toList();
            if (named.isEmpty() && !silent.contains(name) && !node.revocations().contains(name)) {
                throw new TrixelException(
                        ErrorCode.BAD_ARGUMENT,
                        "The federation has no node or site '%s'. 'trixel status' lists them.",
                        name);
            }
            names.addAll(named);
        }
        return names;
    }

    void checkHasNoLeader() {
        if (hasLeader()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "The catalog has a leader, and is at version %d, so there is nothing to recover. To go back to the backup all the same, stop every node, and move its folder 'catalog' away.",
                    node.replica().head().getVersion());
        }
    }

    boolean hasLeader() {
        return node.identity().bootstrap().isPresent() && takesWrites(health.stretch(PROBE_TIMEOUT));
    }

    private boolean takesWrites(Duration timeout) {
        try {
            writer.write(
                    Command.newBuilder()
                            .setConfirm(Command.Confirm.getDefaultInstance())
                            .build(),
                    timeout);
            return true;
        } catch (TrixelException e) {
            if (e.code() != ErrorCode.CATALOG_UNAVAILABLE) {
                throw e;
            }
            return false;
        }
    }

    private TrixelException hasLeaderError() {
        return new TrixelException(
                ErrorCode.BAD_ARGUMENT,
                "The catalog has a leader, and is at version %d, so there is nothing to recover. See 'trixel status'."
                        + " If the federation was restored from a backup, add --restored.",
                node.replica().head().getVersion());
    }

    static TrixelException unfinished(String reason) {
        return new TrixelException(
                ErrorCode.CATALOG_UNAVAILABLE,
                "The catalog is not recovered yet, since %s. It is safe to run 'trixel recover' again.",
                reason);
    }
}
