package org.trixel.catalog.state.commands;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.trixel.catalog.placement.SeatPlan;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.state.tables.MemberRegistry;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.MemberRecord;
import org.trixel.catalog.v1.ProofSet;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.federation.MemberSettings;

/**
 * Applies the commands that change the {@link MemberRegistry}: a node joins, changes its weight or drains, or leaves;
 * or the next {@link SeatPlan} comes into force. None of them moves data, and none ever weakens the copy rule. A node
 * may leave only once it is drained, and {@link CompletenessProofs} show that every slot is safe without it.
 */
public record MemberCommands(StateTransition transition, MemberRegistry memberRegistry) {
    /** The result of an update that was made for an older registry, and so did nothing. */
    public static final long OUTDATED = -1;

    /** Nodes that have left stay in the registry, which is one row and is kept on the heap. */
    private static final int MAX_NODES_EVER = 10_000;

    long join(Command.Join join) {
        Member newcomer = MemberRegistry.memberOf(join.getMember());
        Federation federation = memberRegistry.federation();
        if (federation.members().contains(newcomer)) {
            return 0;
        }
        checkMayJoin(federation, newcomer, join.getRemovedList());
        MemberSettings settings = MemberRegistry.settingsOf(join.getMember());
        return save(federation.with(newcomer, settings.withDraining(false).withAbsent(false)));
    }

    /** For a node that is no member. Refuses with {@code BAD_ARGUMENT}. */
    public static void checkMayJoin(Federation federation, Member newcomer, List<String> removed) {
        if (federation.members().size() + federation.formerMembers().size() >= MAX_NODES_EVER) {
            throw refusal("The federation has had %d nodes, which is the limit.", MAX_NODES_EVER);
        }
        if (federation.find(newcomer.name()).isPresent()) {
            throw refusal(
                    "The federation has, or once had, a node named %s. Give the new node a name of its own.", newcomer);
        }
        for (Member other : federation.members()) {
            if (other.host().equals(newcomer.host())
                    && !removed.contains(other.name())
                    && !Collections.disjoint(
                            List.of(other.port(), other.raftPort()), List.of(newcomer.port(), newcomer.raftPort()))) {
                throw refusal(
                        "Node %s has the address of node %s. Remove that one first, or choose other ports.",
                        newcomer, other);
            }
        }
    }

    long updateMembers(Command.UpdateMembers updateMembers) {
        if (updateMembers.getRegistryIndex() != memberRegistry.index()) {
            return OUTDATED;
        }
        Federation federation = memberRegistry.federation();
        transition
                .budget()
                .chargeSteps((long) updateMembers.getMembersCount()
                        * federation.members().size());
        for (MemberRecord record : updateMembers.getMembersList()) {
            Member member = federation.member(record.getName());
            if (!federation.hasLeft(member)) {
                federation = federation.with(member, MemberRegistry.settingsOf(record));
            } else if (!record.getDraining()) {
                throw refusal("Node %s has left the federation. Its machine can join again, as a new node.", member);
            }
        }
        if (!memberRegistry.seats().canBeKeptBy(federation)) {
            throw refusal(
                    "The remaining nodes could not keep the promise that data survives %s. That takes as many as %s. Add nodes first.",
                    memberRegistry.seats().copyRule().description(),
                    memberRegistry.seats().seatsBySite().entrySet().stream()
                            .map(site -> site.getValue() + " at " + site.getKey())
                            .collect(Collectors.joining(", ")));
        }
        return save(federation);
    }

    /** A node's hinted copies go with it: the proofs show that their holders have those pieces. */
    long leave(Command.Leave leave) {
        Federation federation = memberRegistry.federation();
        List<Member> leaving = leave.getNodesList().stream()
                .distinct()
                .map(federation::member)
                .filter(node -> !memberRegistry.federation().hasLeft(node))
                .toList();
        if (leaving.isEmpty()) {
            return 0;
        }
        leaving.forEach(this::checkDrained);
        checkProven(leave.getProofs(), leaving);
        for (Member node : leaving) {
            new HintedCopyCommands(transition).removeAllOn(node.name());
            federation = federation.without(node);
        }
        return save(federation);
    }

    private void checkDrained(Member node) {
        if (memberRegistry.federation().isActive(node)
                || transition.map().slotsKept().containsKey(node)
                || voters().contains(node)) {
            throw refusal(
                    "Node %s has not been drained. Run 'trixel member drain %s' first, and let it finish.", node, node);
        }
    }

    private void checkProven(ProofSet set, List<Member> leaving) {
        CompletenessProofs proofs = CompletenessProofs.stillValid(transition, set);
        long unsafe = IntStream.range(0, TileMap.SLOTS)
                .filter(slot -> !proofs.isSafe(slot, transition.map().holdersOfSlot(slot)))
                .count();
        Set<String> names = leaving.stream().map(Member::name).collect(Collectors.toSet());
        // The proofs say nothing of later batches.
        AtomicBoolean holdsNewer = new AtomicBoolean();
        new TileMapCommands(transition).forEachBatchAfter(set.getLogIndex(), batch -> {
            if (batch.getHandoffNodesList().stream().anyMatch(handoffNode -> names.contains(handoffNode.getNode()))) {
                holdsNewer.set(true);
            }
        });
        if (unsafe > 0 || holdsNewer.get()) {
            throw new TrixelException(
                    ErrorCode.TOO_FEW_COPIES,
                    "Not all data is proven to have its copies without %s, so nothing was removed. See 'trixel status', bring nodes back or let them catch up, and try again.",
                    leaving);
        }
    }

    long adoptSeatPlan() {
        SeatPlan next = memberRegistry.nextSeats(transition.head().getFormat());
        if (next.copyRule().implies(memberRegistry.seats().copyRule()) && next.isMetBy(voters(), transition.map())) {
            MemberRegistry.save(transition, memberRegistry.federation(), next);
        }
        return 0;
    }

    private List<Member> voters() {
        return transition.head().getSeatsList().stream()
                .map(id ->
                        memberRegistry.federation().member(VoterSeat.parse(id).node()))
                .toList();
    }

    private long save(Federation federation) {
        MemberRegistry.save(transition, federation, memberRegistry.seats());
        return 0;
    }

    @FormatMethod
    private static TrixelException refusal(String format, Object... arguments) {
        return new TrixelException(ErrorCode.BAD_ARGUMENT, "%s", format.formatted(arguments));
    }
}
