package org.trixel.node.admin;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.placement.CopyRule;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.rebalance.RebalancePlanner;
import org.trixel.disk.DiskReport;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.node.data.LocalPieces;
import org.trixel.node.maintenance.gc.HeldPieceRepair;
import org.trixel.node.maintenance.repair.MissingPieces;
import org.trixel.node.maintenance.repair.PieceFetcher;
import org.trixel.node.maintenance.repair.RepairService;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.piece.simd.VectorKernels;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.DiskStatus;
import org.trixel.protocol.v1.FederationStatus;
import org.trixel.protocol.v1.HealthRequest;
import org.trixel.protocol.v1.NodeStatus;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.VectorLoopUse;

/**
 * Serves {@code trixel status}. {@link #status} asks every node for its {@link #health}, rather than
 * relying on heartbeats, and combines the answers with the catalog's view. The federation is fully replicated if the
 * catalog and its voters work, and every node that is neither drained nor made up for is up and lacks no piece. It must
 * also survive what its members allow, which one that has grown does only once its seats and slots have moved.
 */
final class StatusService {
    private static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration ANTI_ENTROPY_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration HEALTH_STALL_LIMIT = Duration.ofSeconds(15);
    private static final Duration DETOUR_LIMIT = Duration.ofSeconds(4);
    private static final String NO_FURTHER_LOSS = "no further loss: the catalog or some tiles are out of reach already";
    private static final String NOT_YET_KNOWN =
            "no further loss for certain: the holders of some tiles are still counting or fetching their pieces";

    private final PeerNetwork network;
    private final Catalog catalog;
    private final RepairService repairService;
    private final PieceFetcher pieceFetcher;
    private final HeldPieceRepair heldPieces;
    private final LocalPieces pieces;
    private final LoadingCache<Layout, Integer> copiesToMake;

    private record Layout(TileMap map, int format) {}

    StatusService(
            PeerNetwork network,
            Catalog catalog,
            RepairService repairService,
            PieceFetcher pieceFetcher,
            HeldPieceRepair heldPieces,
            LocalPieces pieces) {
        this.heldPieces = heldPieces;
        this.network = network;
        this.catalog = catalog;
        this.repairService = repairService;
        this.pieceFetcher = pieceFetcher;
        this.pieces = pieces;
        copiesToMake = CacheBuilder.newBuilder()
                .maximumSize(1)
                .build(CacheLoader.from(layout -> RebalancePlanner.copiesToMake(
                        layout.map(), catalog.view().nextSeats(), layout.format())));
    }

    FederationStatus status() {
        boolean current = catchUp();
        HealthRequest request = HealthRequest.newBuilder()
                .setVersion(catalog.view().version())
                .setLogIndex(catalog.view().index())
                .build();
        Federation federation = catalog.view().federation();
        Map<Member, NodeStatus> answers = survey(federation.members(), request);
        Map<Member, NodeStatus> nodes = Maps.toMap(
                federation.members(),
                node -> answers.getOrDefault(node, named(node).build()));
        NodeAssignments assignments = new NodeAssignments(catalog);
        List<NodeStatus> rows = federation.members().stream()
                .map(node -> assignments.describe(
                        node,
                        requireNonNull(nodes.get(node)).toBuilder()
                                .clearIncompleteSlots()
                                .clearLacksOnlyHinted()))
                .toList();
        boolean allComplete = rows.stream()
                        .allMatch(node -> isDoneWithout(node) || (node.getCaughtUp() && node.getMissingPieces() == 0))
                && rows.stream().noneMatch(NodeStatus::getHeldPiecesLackCopies);
        TileMap map = catalog.view().tileMap();
        List<List<Member>> completeCopies = ReplicationRisk.completeCopies(catalog.view(), nodes);
        String promised = catalog.view().copyRule().description();
        String survives = FaultTolerance.of(catalog.view(), rows, completeCopies)
                .filter(_ -> current)
                .map(CopyRule::description)
                .orElseGet(() -> current && ReplicationRisk.mayAllBeInReach(map, nodes, completeCopies)
                        ? NOT_YET_KNOWN
                        : NO_FURTHER_LOSS);
        return FederationStatus.newBuilder()
                .setVersion(request.getVersion())
                .setCatalogAvailable(current)
                .setFullyReplicated(current && allComplete && catalog.votersHealthy() && survives.equals(promised))
                .setSurvives(survives)
                .setPromised(promised)
                .setRisk(ReplicationRisk.of(catalog.view(), completeCopies))
                .addAllNodes(rows)
                .setCopiesToMake(
                        copiesToMake.getUnchecked(new Layout(map, catalog.view().format())))
                .setCopies(IntStream.range(0, TileMap.SLOTS)
                        .map(slot -> map.holdersOfSlot(slot).size())
                        .sum())
                .build();
    }

    /** This node may have lost its uplink, or the route to its own site. So it goes round by the other of the two. */
    private Map<Member, NodeStatus> survey(List<Member> nodes, HealthRequest request) {
        Map<Member, NodeStatus> heard = network.askAll(nodes, PeersGrpc.getHealthMethod(), request, HEALTH_STALL_LIMIT);
        Map<Member, NodeStatus> answers = new ConcurrentHashMap<>(heard);
        Map<Boolean, List<Member>> unreached = nodes.stream()
                .filter(node -> !heard.containsKey(node) && network.isSuspect(node))
                .collect(Collectors.groupingBy(network::isAtThisSite));
        TaskGroup.tryEach(
                unreached.entrySet(),
                network.health().stretch(DETOUR_LIMIT),
                group -> heard.keySet().stream()
                        .filter(node -> !node.equals(network.self()) && network.isAtThisSite(node) != group.getKey())
                        .findFirst()
                        .ifPresent(detour -> answers.putAll(network.askThrough(
                                detour, group.getValue(), PeersGrpc.getHealthMethod(), request, HEALTH_STALL_LIMIT))));
        return answers;
    }

    /** Serves {@code Health}: this node's own row, with the pieces that it lacks as of the caller's version. */
    NodeStatus health(HealthRequest request) {
        Optional<MissingPieces.Total> missing = repairService.missingAt(request.getVersion(), ANTI_ENTROPY_TIMEOUT);
        BitSet slots = missing.map(MissingPieces.Total::slots).orElseGet(BitSet::new);
        NodeStatus.Builder status = named(network.self());
        pieceFetcher.report(status);
        heldPieces.report(request.getLogIndex(), status);
        repairService.scrubAge().ifPresent(age -> status.setScrubAgeSeconds(age.toSeconds()));
        return status.setUp(true)
                .setCaughtUp(catalog.isReady() && missing.isPresent())
                .setMissingPieces(missing.map(MissingPieces.Total::pieces).orElse(0L))
                .setIncompleteSlots(ByteString.copyFrom(slots.toByteArray()))
                .setLacksOnlyHinted(
                        missing.filter(MissingPieces.Total::areAllHinted).isPresent())
                .setBytesStored(pieces.bytesStored())
                .setDiskFull(pieces.isFull())
                .addAllDisks(pieces.disks().stream().map(StatusService::encode).toList())
                .setLeader(catalog.leads())
                .setRunningSeat(catalog.runningSeat().map(VoterSeat::id).orElse(""))
                .setWaitsFor(catalog.waitsFor())
                .setVectorLoops(vectorLoopUse())
                .build();
    }

    private static DiskStatus encode(DiskReport disk) {
        return DiskStatus.newBuilder()
                .setPath(disk.path().toString())
                .setFull(disk.state() == DiskReport.State.FULL)
                .setBytesStored(disk.bytesStored())
                .setFault(disk.fault())
                .build();
    }

    private static VectorLoopUse vectorLoopUse() {
        return switch (VectorKernels.use()) {
            case NOT_NEEDED_YET -> VectorLoopUse.VECTOR_LOOP_USE_NOT_NEEDED_YET;
            case WARMING_UP -> VectorLoopUse.VECTOR_LOOP_USE_WARMING_UP;
            case IN_USE -> VectorLoopUse.VECTOR_LOOP_USE_IN_USE;
            case PARTLY_IN_USE -> VectorLoopUse.VECTOR_LOOP_USE_PARTLY_IN_USE;
            case UNAVAILABLE -> VectorLoopUse.VECTOR_LOOP_USE_UNAVAILABLE;
            case OFF -> VectorLoopUse.VECTOR_LOOP_USE_OFF;
        };
    }

    private static boolean isDoneWithout(NodeStatus node) {
        boolean lacksDisks = node.getDisksCount() > 0
                && node.getDisksList().stream()
                        .allMatch(disk -> !disk.getFault().isEmpty());
        if (node.getAbsent() && lacksDisks && node.getSlots() == 0) {
            // It is up, so its seat is as good as any.
            return true;
        }
        return (node.getDraining() || (node.getAbsent() && !node.getUp()))
                && node.getSlots() == 0
                && !node.getVoter()
                && !node.getHasIdleSeat();
    }

    private boolean catchUp() {
        try {
            catalog.sync(network.health().stretch(CATALOG_TIMEOUT));
            return true;
        } catch (TrixelException _) {
            return false;
        }
    }

    private static NodeStatus.Builder named(Member member) {
        return NodeStatus.newBuilder().setName(member.name()).setSite(member.site());
    }
}
