package org.trixel.catalog.membership;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.trixel.catalog.peer.CatalogNodeContext;
import org.trixel.catalog.peer.CatalogPeerClient;
import org.trixel.catalog.state.Authorship;
import org.trixel.catalog.state.commands.MemberCommands;
import org.trixel.catalog.state.limits.ProposalCodec;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.CostClass;
import org.trixel.catalog.v1.Description;
import org.trixel.catalog.v1.Proposal;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.federation.Member;
import org.trixel.model.federation.MemberSettings;

/**
 * For a recovery of a catalog whose members are all gone, as a backup's may be. Only a member can have a seat, and a join
 * takes a leader. So the founding entry itself carries the join of the node that coordinates the recovery.
 */
record FoundersJoin(CatalogNodeContext node, CatalogPeerClient peers) {

    /** Checks all for which the join could be refused, since its entry gives the seat in any case. */
    Proposal propose(List<Member> survivors) throws InterruptedException {
        checkReleases(survivors);
        try {
            MemberCommands.checkMayJoin(node.federation(), node.self(), node.removedPredecessors());
        } catch (TrixelException e) {
            throw RecoveryCoordinator.unfinished("node %s cannot join it, so another node must do it (%s)"
                            .formatted(node.self(), e.getMessage()))
                    .causedBy(e);
        }
        MemberSettings settings = !Feature.RACKS.isIn(node.replica().view().format())
                ? node.seedMembers().settings().withRack("")
                : node.seedMembers().settings();
        Command.Builder join = Command.newBuilder();
        node.replica()
                .members((command, _) -> {
                    join.mergeFrom(Authorship.signed(command, node.replica().view()));
                    return 0;
                })
                .join(node.self(), settings, node.removedPredecessors(), Duration.ZERO);
        return ProposalCodec.pack(join.build()).toBuilder()
                .setCostClass(CostClass.LARGE)
                .build();
    }

    private void checkReleases(List<Member> survivors) throws InterruptedException {
        Map<Member, Description> answers = peers.describe(survivors);
        for (Member survivor : survivors) {
            Description answer = answers.get(survivor);
            if (answer == null) {
                throw RecoveryCoordinator.unfinished("a node has stopped answering");
            }
            if (!Feature.FOUNDERS_JOIN.isIn(answer.getNewestFormat())) {
                throw new TrixelException(
                        ErrorCode.BAD_ARGUMENT,
                        "Node %s runs an earlier release, which cannot recover a catalog whose members are all gone. Upgrade it, and repeat this.",
                        survivor);
            }
        }
    }
}
