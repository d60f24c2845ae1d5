package org.trixel.node.admin;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.state.MemberWriter;
import org.trixel.catalog.v1.ProofSet;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.federation.MemberSettings;
import org.trixel.node.maintenance.rebalance.CompletenessCollector;
import org.trixel.node.maintenance.rebalance.Rebalancer;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.Witnesses;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.CompletenessRequest;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.HealthRequest;
import org.trixel.protocol.v1.MemberList;
import org.trixel.protocol.v1.MembersRequest;
import org.trixel.protocol.v1.NodeStatus;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Pong;

/**
 * Serves {@code trixel member}: changes a node's weight, drains or resumes it, or removes it from the federation. Each
 * request only writes to the catalog, and replies with the nodes' state, which the client polls to follow a drain. The
 * {@link Rebalancer} moves the data. A removal carries completeness proofs, by which the catalog checks that no slot
 * depends on the node.
 */
record MembersService(PeerNetwork network, Catalog catalog, CompletenessCollector collector) {
    private static final Duration HEALTH_LIMIT = Duration.ofSeconds(15);

    MemberList change(MembersRequest request) {
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        catalog.sync(timeout);
        List<Member> nodes = request.getNamesList().stream()
                .flatMap(name -> named(name).stream())
                .distinct()
                .toList();
        MemberWriter memberWriter = catalog.members();
        switch (request.getChangeCase()) {
            case WEIGHT -> update(request, nodes, old -> old.withWeight(request.getWeight()));
            case RACK -> update(request, nodes, old -> old.withRack(request.getRack()));
            case DRAINING -> update(request, nodes, old -> old.withDraining(request.getDraining()));
            case LEAVE -> {
                // Leaving is final, so a repeat needs no proofs.
                if (!nodes.stream().allMatch(catalog.view().federation()::hasLeft)) {
                    remove(nodes, timeout);
                }
            }
            case CHANGE_NOT_SET -> {}
        }
        if (request.getChangeCase() != MembersRequest.ChangeCase.CHANGE_NOT_SET) {
            new Witnesses(network, catalog.view()).awaitSafe(timeout);
        }
        TileMap map = catalog.view().tileMap();
        Map<String, Long> awaited = request.getChangeCase() == MembersRequest.ChangeCase.CHANGE_NOT_SET
                ? collector.piecesAwaited(receiversFrom(nodes, map))
                : Map.of();
        NodeAssignments assignments = new NodeAssignments(catalog);
        List<NodeStatus> statuses = new ArrayList<>();
        boolean awaitsBackup = false;
        for (Member node : nodes) {
            Optional<Pong> pong = pongIfUp(node);
            NodeStatus status =
                    assignments.describe(node, NodeStatus.newBuilder().setUp(pong.isPresent()));
            statuses.add(status);
            awaitsBackup = awaitsBackup || (pong.isPresent() && isNeededByABackup(status));
        }
        return MemberList.newBuilder()
                .setAwaitsHolders(awaitsBackup || awaitHolders(statuses, map))
                .putAllHeldPieceDeliveries(awaitsBackup ? heldPieceDeliveries() : Map.of())
                .setMapIndex(map.index())
                .setRegistryIndex(memberWriter.registryIndex())
                .putAllPiecesAwaited(awaited)
                .addAllNodes(statuses)
                .build();
    }

    /** A node that is out of reach hands off no hinted copies. Its drain waits until their living holders have theirs. */
    private boolean awaitHolders(List<NodeStatus> nodes, TileMap map) {
        Set<Integer> slots = new TreeSet<>();
        nodes.stream()
                .filter(node -> node.getDraining() && !node.getUp() && node.getSlots() == 0)
                .forEach(node -> addHintedSlots(map.federation().member(node.getName()), map, slots));
        CompletenessCollector.Findings findings = collector.collect(slots.stream()
                .flatMap(slot -> map.holdersOfSlot(slot).stream())
                .distinct()
                .toList());
        return !slots.stream().allMatch(slot -> findings.isSettled(slot, map.holdersOfSlot(slot)));
    }

    private boolean isNeededByABackup(NodeStatus node) {
        if (!node.getDraining() || node.getSlots() > 0 || !catalog.backups().needRepair()) {
            return false;
        }
        HealthRequest request =
                HealthRequest.newBuilder().setLogIndex(catalog.view().index()).build();
        try {
            Member member = catalog.view().federation().member(node.getName());
            return network.call(member, PeersGrpc.getHealthMethod(), request, HEALTH_LIMIT)
                    .getHeldPiecesAreUnsafe();
        } catch (TrixelException _) {
            return true;
        }
    }

    private Map<String, Long> heldPieceDeliveries() {
        return network
                .askAll(
                        catalog.view().federation().active(),
                        PeersGrpc.getHealthMethod(),
                        HealthRequest.getDefaultInstance(),
                        HEALTH_LIMIT)
                .values()
                .stream()
                .collect(Collectors.toMap(NodeStatus::getName, NodeStatus::getHeldPieceDeliveries));
    }

    private void addHintedSlots(Member node, TileMap map, Set<Integer> slots) {
        for (var page = catalog.ingests().hintedCopiesOn(node, Optional.empty(), TileMap.SLOTS);
                !page.isEmpty();
                page = catalog.ingests().hintedCopiesOn(node, Optional.of(page.getLast()), TileMap.SLOTS)) {
            page.stream()
                    .flatMap(copy -> copy.tiles().stream())
                    .flatMap(tile -> map.leaves(tile).stream())
                    .forEach(leaf -> slots.add(map.slotOf(leaf)));
        }
    }

    private void remove(List<Member> leaving, Duration timeout) {
        ProofSet proofs = ProofSet.getDefaultInstance();
        // Without proofs the catalog refuses, even if the last slot has moved by then.
        if (leaving.stream().noneMatch(catalog.view().tileMap().slotsKept()::containsKey)) {
            passOnHeldPieces(leaving);
            proofs = collector.ofLivingNodes(
                    collector.collect(catalog.view().federation().active()).set());
        }
        catalog.members().leave(leaving, proofs, timeout);
    }

    /** The proofs say nothing of the pieces that only a backup needs. For a node that is down, the others pass on theirs. */
    private void passOnHeldPieces(List<Member> leaving) {
        if (!catalog.backups().needRepair()) {
            return;
        }
        if (!haveAllPassedOn(leaving)) {
            var _ = haveAllPassedOn(catalog.view().federation().members());
        }
    }

    /** False if one is down. */
    private boolean haveAllPassedOn(List<Member> nodes) {
        CompletenessRequest request = CompletenessRequest.newBuilder()
                .setLogIndex(catalog.view().index())
                .build();
        AtomicInteger done = new AtomicInteger();
        TaskGroup.forEach(nodes, node -> {
            if (pongIfUp(node).isPresent()) {
                var _ = network.call(node, PeersGrpc.getPassOnHeldMethod(), request);
                done.incrementAndGet();
            }
        });
        return done.get() == nodes.size();
    }

    /** The command that makes a request, for the audit. */
    static String wordsOf(MembersRequest request) {
        return switch (request.getChangeCase()) {
            case WEIGHT -> "member weight";
            case RACK -> "member rack";
            case DRAINING -> request.getDraining() ? "member drain" : "member resume";
            case LEAVE -> "member remove";
            case CHANGE_NOT_SET -> "";
        };
    }

    /** It writes even what is so already, since that too must outdate the requests that are still on their way. */
    private void update(MembersRequest request, List<Member> nodes, UnaryOperator<MemberSettings> change) {
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        if (!request.hasSeenRegistryIndex()) {
            catalog.members().updateMembers(nodes, change, timeout);
        } else if (!catalog.members().updateMembersIfStillAt(request.getSeenRegistryIndex(), nodes, change, timeout)) {
            throw new TrixelException(
                    ErrorCode.WRITE_CONFLICT,
                    "The members were changed meanwhile. See 'trixel status', and repeat the command if need be.");
        }
    }

    private static List<Member> receiversFrom(List<Member> sources, TileMap map) {
        return map.moves().entrySet().stream()
                .filter(move -> !Collections.disjoint(map.holdersOfSlot(move.getKey()), sources))
                .flatMap(move -> move.getValue().stream()
                        .filter(node -> !map.holdersOfSlot(move.getKey()).contains(node)))
                .distinct()
                .toList();
    }

    /** A site whose nodes have all left still names them, so that a removal can be repeated. */
    private List<Member> named(String name) {
        Federation federation = catalog.view().federation();
        return Stream.of(
                        federation.find(name).stream().toList(),
                        federation.membersAt(name),
                        federation.formerMembers().stream()
                                .filter(node -> node.site().equals(name))
                                .toList())
                .filter(nodes -> !nodes.isEmpty())
                .findFirst()
                .orElseThrow(() -> new TrixelException(
                        ErrorCode.BAD_ARGUMENT,
                        "The federation has no node or site '%s'. 'trixel status' lists them.",
                        name));
    }

    private Optional<Pong> pongIfUp(Member node) {
        try {
            return network.isSuspect(node)
                    ? Optional.empty()
                    : Optional.of(network.call(node, ClientsGrpc.getPingMethod(), Empty.getDefaultInstance()))
                            .filter(Pong::getReady);
        } catch (TrixelException _) {
            return Optional.empty();
        }
    }
}
