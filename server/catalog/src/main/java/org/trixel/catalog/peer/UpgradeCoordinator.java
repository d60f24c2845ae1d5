package org.trixel.catalog.peer;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.trixel.catalog.state.tables.StateFormat;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Description;
import org.trixel.catalog.v1.Registration;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.protocol.v1.NodeRelease;
import org.trixel.protocol.v1.UpgradeStatus;

/** Asks every member which release it runs, and raises the federation's format once all can run the newest. Thread-safe. */
public record UpgradeCoordinator(CatalogNodeContext node, CatalogPeerClient peers, CommandWriter writer) {
    /** Of a node whose description gives none. */
    private static final int UNSTATED_FORMAT = 6;

    public UpgradeStatus status() {
        return statusOf(askMembers());
    }

    public UpgradeStatus finalizeUpgrade(Duration timeout) {
        Map<Member, Description> answers = askMembers();
        UpgradeStatus status = statusOf(answers);
        int newest = status.getNodesList().stream()
                .mapToInt(NodeRelease::getNewestFormat)
                .reduce(StateFormat.NEWEST, Math::max);
        if (status.getFormat() >= newest) {
            return status;
        }
        refuseIfAny(
                status,
                member -> member.getUp() && member.getNewestFormat() < newest,
                "Upgrade these nodes first, which run an older release");
        Map<String, Registration> removed = lastStartsOfRevoked();
        refuseIfAny(
                status,
                member -> !member.getUp() && !removed.containsKey(member.getName()),
                "Start or remove these nodes first, which are down and may have an older release");
        Command.Finalize.Builder command = Command.Finalize.newBuilder().setFormat(newest);
        answers.values().forEach(answer -> command.addReady(answer.getStart()));
        command.addAllReady(removed.values());
        long format = writer.write(Command.newBuilder().setFinalize(command).build(), timeout);
        return status.toBuilder().setFormat((int) format).build();
    }

    /** A backup's catalog has the members that were removed since. They never run again, in any release. */
    private Map<String, Registration> lastStartsOfRevoked() {
        return node.federation().members().stream()
                .filter(node::isRemoved)
                .flatMap(member -> node.replica().lastStartOf(member.name()).stream())
                .collect(Collectors.toMap(Registration::getNode, start -> start));
    }

    private Map<Member, Description> askMembers() {
        try {
            return Maps.filterValues(peers.describe(node.federation().members()), Description::getRegistered);
        } catch (InterruptedException e) {
            throw TrixelException.interrupted();
        }
    }

    private UpgradeStatus statusOf(Map<Member, Description> answers) {
        UpgradeStatus.Builder status =
                UpgradeStatus.newBuilder().setFormat(node.replica().view().format());
        for (Member member : node.federation().members()) {
            NodeRelease.Builder row = status.addNodesBuilder().setName(member.name());
            Description answer = answers.get(member);
            if (answer != null) {
                row.setUp(true)
                        .setRelease(answer.getRelease())
                        .setNewestFormat(Math.max(UNSTATED_FORMAT, answer.getNewestFormat()));
            }
        }
        return status.build();
    }

    private static void refuseIfAny(UpgradeStatus status, Predicate<NodeRelease> isInTheWay, String remedy) {
        List<String> names = status.getNodesList().stream()
                .filter(isInTheWay)
                .map(NodeRelease::getName)
                .toList();
        if (!names.isEmpty()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "The upgrade was not finalized. %s: %s.", remedy, String.join(", ", names));
        }
    }
}
