package org.trixel.node.maintenance.repair;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.UnsafeByteOperations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.model.work.MemoryAccount;
import org.trixel.node.data.GatheredSupplements;
import org.trixel.node.data.HaloExchange;
import org.trixel.node.data.LocalPieces;
import org.trixel.node.data.ReplyBatcher;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.RepairRateLimiter;
import org.trixel.node.rpc.ReplicaLocator;
import org.trixel.node.rpc.ScatterGather;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.memory.MemoryBudget;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.node.scheduler.memory.PieceTaskRunner;
import org.trixel.piece.Piece;
import org.trixel.piece.cut.Batch;
import org.trixel.piece.cut.HaloSupplements;
import org.trixel.piece.cut.PieceSplitter;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.CopiedPiece;
import org.trixel.protocol.v1.CopiedPieces;
import org.trixel.protocol.v1.CopyRequest;
import org.trixel.protocol.v1.CutProto;
import org.trixel.protocol.v1.NodeStatus;
import org.trixel.protocol.v1.PeersGrpc;

/**
 * Re-replication: copies the pieces that {@link RepairService} found missing from other nodes ({@link PieceSources}),
 * preferring this node's own site, and stores them in {@link LocalPieces}. The sender verifies each piece as it reads
 * it. It is both ends of the {@code Copy} call: {@link #fetch} pulls, and {@link #serve} answers other nodes, within
 * the bandwidth budget for repair between sites.
 *
 * <p>A piece normally crosses to a site only once: the tile's first live holder there fetches it, and the other holder,
 * its <em>site peer</em>, copies from that one. The piece of a tile that is being split is cut from its parent's piece
 * by the node that serves it. A halo supplement that no holder can give is gathered anew by {@link HaloExchange}.
 * Thread-safe.
 */
public final class PieceFetcher {
    private static final Logger LOG = LoggerFactory.getLogger(PieceFetcher.class);
    private static final int SUPPLEMENTS_AT_ONCE = 4;
    /** A larger halo supplement is gathered, so that only the parts which the site lacks cross the link. */
    private static final int MAX_CROSS_SITE_SUPPLEMENT_BYTES = 8 << 10;

    /** A larger halo supplement is gathered by each holder, which charges its parts as they come. */
    private static final int MAX_COPIED_SUPPLEMENT_BYTES = Batch.MAX_PIECE_BYTES;

    /** Room for the largest halo supplement, in parts and joined, with its headers. */
    private static final long MIN_INBOUND_BYTES = 5 * HaloExchange.MAX_SUPPLEMENT_BYTES / 2;

    private static final int MAX_UNCUTTABLE_CACHED = 4096;
    private static final Duration MAX_SILENT_WAIT = Duration.ofSeconds(5);

    private final PeerNetwork network;
    private final NearHolders nearHolders;
    private final CatalogView catalog;
    private final LocalPieces pieces;
    private final HaloExchange exchange;
    private final CpuScheduler cpu;
    private final PieceTaskRunner work;
    private final Consumer<Tile> onUncuttable;
    /**
     * The pieces that this node is fetching from other sites now. A site peer that asks for one is told to wait, so
     * that it does not fetch it too.
     */
    private final Set<PieceKey> crossSiteInFlight = ConcurrentHashMap.newKeySet();

    /**
     * Memory for the pieces and supplements on their way here. They wait for the sender's {@link PieceTaskRunner},
     * which may be this node's own, so sharing its budget could deadlock.
     */
    private final MemoryBudget inboundMemory;

    /** The pieces that are too large to cut. Finding that out takes seconds, and they are asked for again and again. */
    private final Cache<PieceKey, Boolean> uncuttable =
            CacheBuilder.newBuilder().maximumSize(MAX_UNCUTTABLE_CACHED).build();

    private final AtomicLong copied = new AtomicLong();
    private final AtomicLong bytesWithinSite = new AtomicLong();
    private final AtomicLong bytesCrossSite = new AtomicLong();

    /**
     * Creates the node's one fetcher.
     *
     * @param onUncuttable is told of a tile whose piece would be too large to cut from a larger tile's
     */
    public PieceFetcher(
            PeerNetwork network,
            CatalogView catalog,
            LocalPieces pieces,
            HaloExchange exchange,
            CpuScheduler cpu,
            PieceTaskRunner work,
            ParentBudget parent,
            Consumer<Tile> onUncuttable) {
        this.network = network;
        this.nearHolders = new NearHolders(network);
        this.catalog = catalog;
        this.pieces = pieces;
        this.exchange = exchange;
        this.cpu = cpu;
        this.work = work;
        this.inboundMemory = MemoryBudget.forMaintenance(
                Math.max(MIN_INBOUND_BYTES, parent.heapBytes() / 6), parent, ParentBudget.Role.HOLDER);
        this.onUncuttable = onUncuttable;
    }

    /**
     * Stores the wanted pieces that are available now, and leaves the rest for a later round. A supplement is gathered
     * only if no holder at this site gives a copy of it, since gathering takes a cut and a reply for each neighbouring
     * tile. It comes from another site only if this one cannot gather it.
     *
     * @param defersToSitePeer whether to leave it to a tile's first holder at this site to fetch a piece from another
     *     site, or to gather a supplement
     * @param onUnheard is told, on any thread, of each piece that a node may have though it did not give it
     */
    void fetch(List<ExpectedPiece> wanted, boolean defersToSitePeer, Consumer<PieceKey> onUnheard) {
        if (!pieces.hasRoom()) {
            return;
        }
        TileMap map = catalog.tileMap();
        probeAvoidedHolders(wanted, map);
        Predicate<Tile> isMyTurn = tile -> !defersToSitePeer
                || (!nearHolders.isAnyAwaited(PieceSources.sourceOf(tile, map), map) && fetchesForSite(tile));
        Map<Boolean, List<ExpectedPiece>> byGatherable = wanted.stream()
                .collect(Collectors.partitioningBy(
                        expected -> expected.isSupplement() && nearHolders.canGather(expected, map)));
        List<ExpectedPiece> gatherable = requireNonNull(byGatherable.get(true));
        List<ExpectedPiece> rest = new ArrayList<>(requireNonNull(byGatherable.get(false)));
        copyOrGather(gatherable, isMyTurn, /* mayCrossSites= */ false, onUnheard);
        if (!defersToSitePeer) {
            gatherable.stream().filter(expected -> lacks(expected.key())).forEach(rest::add);
        }
        copyOrGather(rest, isMyTurn, /* mayCrossSites= */ true, onUnheard);
    }

    /** For a caller whose client is waiting: no holder at this site is waited for. */
    void fetchAtOnce(List<ExpectedPiece> wanted) {
        copyOrGather(wanted, _ -> true, /* mayCrossSites= */ true, _ -> {});
    }

    /** @param isMyTurn whether this node may do more for a tile than copy within its site */
    private void copyOrGather(
            List<ExpectedPiece> wanted, Predicate<Tile> isMyTurn, boolean mayCrossSites, Consumer<PieceKey> onUnheard) {
        if (!pieces.hasRoom()) {
            return;
        }
        List<ExpectedPiece> left = copyAll(
                wanted,
                new PieceSources(network, catalog.tileMap(), tile -> mayCrossSites && isMyTurn.test(tile)),
                onUnheard);
        gather(
                left.stream()
                        .filter(expected -> expected.isSupplement()
                                && isMyTurn.test(expected.key().tile()))
                        .toList(),
                mayCrossSites,
                () -> {});
    }

    /** A fault that has passed must not send repair to another site, so each such holder is tried with one piece. */
    private void probeAvoidedHolders(List<ExpectedPiece> wanted, TileMap map) {
        Map<Member, ExpectedPiece> trials = new LinkedHashMap<>();
        for (ExpectedPiece expected : wanted) {
            List<Member> others = nearHolders
                    .of(PieceSources.sourceOf(expected.key().tile(), map), map)
                    .stream()
                    .filter(node -> !node.equals(network.self()))
                    .toList();
            if (others.stream().allMatch(node -> network.isAvoided(node, PeersGrpc.getCopyMethod()))) {
                others.forEach(node -> trials.putIfAbsent(node, expected));
            }
        }
        try (TaskGroup taskGroup = new TaskGroup(Integer.MAX_VALUE)) {
            trials.forEach((node, trial) -> taskGroup.start(() -> inboundMemory.with(
                    cpu.maintenance(),
                    windowFor(List.of(trial)).heapBytes(),
                    () -> network.probe(node, PeersGrpc.getCopyMethod(), requestFor(List.of(trial))))));
            taskGroup.awaitAll();
        }
    }

    /**
     * Stores the supplements of a widening whose round has come: see {@link SupplementDonors}. A supplement that its
     * donor does not give is gathered. Fails with {@link ErrorCode#DATA_UNAVAILABLE} if it cannot tell whether one is
     * too large, and with {@link ErrorCode#DISK_FULL} if one does not fit.
     *
     * @param onOversized as for {@link #gather}
     */
    void backfill(List<ExpectedPiece> supplements, int round, Runnable onOversized) {
        checkRoomFor(supplements);
        SupplementDonors donors = new SupplementDonors(network, catalog.tileMap());
        List<ExpectedPiece> due = supplements.stream()
                .filter(supplement -> donors.roundOf(supplement.key().tile()) <= round)
                .toList();
        gather(copyAll(due, donors, _ -> {}), /* mayCrossSites= */ true, onOversized);
        checkRoomFor(due);
        due.forEach(this::checkNotInDoubt);
    }

    /** A disk that has refused a put has no room, until that put would fit. */
    private void checkRoomFor(List<ExpectedPiece> supplements) {
        if (!pieces.hasRoom() && !supplements.stream().map(ExpectedPiece::key).allMatch(pieces::has)) {
            throw new TrixelException(
                    ErrorCode.DISK_FULL,
                    "The wider halo of '%s' does not fit on the disk of %s. The widening is cancelled, and its room is"
                            + " given back. Free or add space, or choose a narrower halo.",
                    supplements.getFirst().dataset().name(),
                    network.self());
        }
    }

    /**
     * Fails if a supplement of a large batch is still missing. Only gathering it shows that it is within the size
     * limit, and a halo that has become usable cannot be taken back.
     */
    private void checkNotInDoubt(ExpectedPiece supplement) {
        if (supplement.batch().bytes() > HaloExchange.MAX_SUPPLEMENT_BYTES
                && lacks(supplement.key())
                && isWanted(supplement.dataset().id(), supplement.key().supplement())) {
            throw new TrixelException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "Node %s cannot gather the wider halo of a large batch of '%s' now: it is short of memory, or nodes are"
                            + " down. The widening stays pending. Run the same 'alter' again later, or cancel it with --cancel.",
                    network.self(),
                    supplement.dataset().name());
        }
    }

    /** Returns the pieces that no source gave. */
    private List<ExpectedPiece> copyAll(
            List<ExpectedPiece> wanted, ReplicaLocator<ExpectedPiece> sources, Consumer<PieceKey> onUnheard) {
        ScatterGather.Task<ExpectedPiece> copy = (node, asked, answers) -> {
            try {
                copyFrom(node, asked, answers);
            } catch (TrixelException e) {
                asked.forEach(expected -> onUnheard.accept(expected.key()));
                throw e;
            }
        };
        return new ScatterGather<>(network, sources, copy, new IdleTimeout(Duration.ZERO), () -> {}).run(wanted);
    }

    /**
     * Makes halo supplements from the pieces that own their cells, as far as those can be had now.
     *
     * @param onOversized is run for a halo supplement that is too large ever to be gathered; if it throws, the rest are
     *     left
     */
    void gather(List<ExpectedPiece> supplements, boolean mayCrossSites, Runnable onOversized) {
        if (!pieces.hasRoom()) {
            return;
        }
        try (TaskGroup taskGroup = new TaskGroup(SUPPLEMENTS_AT_ONCE)) {
            SupplementGroup.of(supplements, this::maxSupplementBytes)
                    .forEach(group -> taskGroup.start(() -> tryToBuildSupplements(group, mayCrossSites, onOversized)));
            taskGroup.awaitAll();
        }
    }

    /** Whether the piece is neither here, nor a supplement that jobs fetch since it is too large to store. */
    boolean lacks(PieceKey key) {
        return !pieces.has(key) && !exchange.isOversized(key);
    }

    /** To be called when nothing is missing. From then on, this site is again expected to gather its own supplements. */
    void endRefill() {
        nearHolders.endRefill();
    }

    /** See {@link NearHolders#reviewOutages}. */
    boolean reviewOutages() {
        return nearHolders.reviewOutages();
    }

    /**
     * One that is down and is being drained is gone, by its operator's word. Not so before format 8, in which it would not
     * hand its pieces on if it came back.
     */
    boolean reachesAllHolders(Tile tile) {
        return catalog.tileMap().holders(tile).stream()
                .filter(holder -> !Feature.FOLLOWING_HOLDS.isIn(catalog.format())
                        || catalog.federation().isActive(holder))
                .noneMatch(network::isSuspect);
    }

    /** False once the widening to that halo has been cancelled. */
    boolean isWanted(DatasetId dataset, Halo supplement) {
        return catalog.datasetById(dataset)
                .filter(current -> current.ingestHalo().covers(supplement))
                .isPresent();
    }

    private void copyFrom(Member node, List<ExpectedPiece> wanted, ScatterGather.Answers answers) {
        List<PieceKey> crossSiteKeys = network.isAtThisSite(node)
                ? List.of()
                : wanted.stream().map(ExpectedPiece::key).toList();
        CopyWindow window = windowFor(wanted);
        crossSiteInFlight.addAll(crossSiteKeys);
        try {
            inboundMemory.with(cpu.maintenance(), window.heapBytes(), () -> copy(node, wanted, window, answers));
        } finally {
            crossSiteKeys.forEach(crossSiteInFlight::remove);
        }
    }

    private CopyWindow windowFor(List<ExpectedPiece> wanted) {
        return CopyWindow.of(wanted.stream().mapToLong(this::maxCopyBytes).summaryStatistics());
    }

    private long maxCopyBytes(ExpectedPiece expected) {
        return expected.isSupplement()
                ? Math.min(maxSupplementBytes(expected), MAX_COPIED_SUPPLEMENT_BYTES)
                : expected.batch().largestPiece();
    }

    private static CopyRequest requestFor(List<ExpectedPiece> wanted) {
        CopyRequest.Builder request = CopyRequest.newBuilder();
        wanted.forEach(expected -> request.addKeys(ModelWire.encode(expected.key()))
                .addCutsBuilder()
                .setDataset(expected.dataset().id().toString())
                .setHalo(ModelWire.encode(expected.batch().halo())));
        return request.build();
    }

    private void copy(Member node, List<ExpectedPiece> wanted, CopyWindow window, ScatterGather.Answers answers) {
        Map<PieceKey, byte[]> unsynced = new LinkedHashMap<>();
        AtomicLong bytes = new AtomicLong();
        Consumer<CopiedPiece> receive = copy -> {
            int index = copy.getItem();
            if (copy.getOnItsWay()) {
                answers.accept(List.of(index), () -> {});
                return;
            }
            answers.accept(
                    List.of(index),
                    () -> unsynced.put(wanted.get(index).key(), copy.getPiece().toByteArray()));
            if (!network.isAtThisSite(node) && !wanted.get(index).isSupplement()) {
                nearHolders.noteRefill(wanted.get(index).key().batch());
            }
            if (!node.equals(network.self())) {
                (network.isAtThisSite(node) ? bytesWithinSite : bytesCrossSite)
                        .addAndGet(copy.getPiece().size());
            }
            if (bytes.addAndGet(copy.getPiece().size()) >= CopyWindow.BYTES_PER_SYNC) {
                store(unsynced);
                unsynced.clear();
                bytes.set(0);
            }
        };
        network.stream(
                node,
                PeersGrpc.getCopyMethod(),
                requestFor(wanted),
                window.repliesAhead(),
                reply -> reply.getPiecesList().forEach(receive));
        store(unsynced);
    }

    private void store(Map<PieceKey, byte[]> copies) {
        pieces.put(copies);
        copied.addAndGet(copies.size());
    }

    /**
     * Whether this node is the one at its site to fetch a tile's pieces from other sites, so that they cross only once.
     */
    private boolean fetchesForSite(Tile tile) {
        TileMap map = catalog.tileMap();
        return Stream.concat(map.holders(tile).stream(), map.moves().getOrDefault(map.slotOf(tile), List.of()).stream())
                .filter(node -> network.isAtThisSite(node) && !network.isSuspect(node))
                .findFirst()
                .orElse(network.self())
                .equals(network.self());
    }

    /** Adds the counts of copied pieces and bytes, since this node started, to its status. */
    public void report(NodeStatus.Builder status) {
        status.setRepairedPieces(copied.get())
                .setRepairBytesWithinSite(bytesWithinSite.get())
                .setRepairBytesCrossSite(bytesCrossSite.get());
    }

    private void tryToBuildSupplements(SupplementGroup group, boolean mayCrossSites, Runnable onOversized) {
        PieceKey first = group.supplements().getFirst().key();
        if (!isWanted(group.dataset().id(), group.halo()) || !pieces.hasRoom()) {
            return;
        }
        // Most halo supplements are far below their bound, and should not depend on the parent budget.
        // A larger one's account grows.
        long expected = Math.min(2 * group.maxBytes(), MemoryBudget.MAINTENANCE_GUARANTEED_BYTES);
        try {
            inboundMemory.withAccount(
                    cpu.maintenance(), expected, account -> account.run(() -> buildSupplements(group, mayCrossSites)));
        } catch (TrixelException e) {
            List<SupplementGroup> tiles = group.tileByTile();
            if (tiles.size() > 1 && isPermanent(e)) {
                // One bad source would otherwise fail the same group in every round.
                tiles.forEach(tile -> tryToBuildSupplements(tile, mayCrossSites, onOversized));
                return;
            }
            if (group.supplements().size() > 1 && e.code() == ErrorCode.LIMIT_EXCEEDED) {
                // They may be too large only together.
                group.supplements()
                        .forEach(one -> tryToBuildSupplements(
                                new SupplementGroup(List.of(one), group.maxBytes()), mayCrossSites, onOversized));
                return;
            }
            LOG.info("Cannot build the halo supplements of {} now: {}", first.tile(), e.getMessage());
            if (e.code() == ErrorCode.LIMIT_EXCEEDED) {
                exchange.noteOversized(first);
                onOversized.run();
            }
        }
    }

    private static boolean isPermanent(TrixelException failure) {
        return failure.code().isRefusal() || failure.code() == ErrorCode.INTERNAL;
    }

    /** An upper bound on a supplement's size: the whole of every piece that it draws on. */
    private long maxSupplementBytes(ExpectedPiece supplement) {
        long sources = HaloExchange.sources(
                        supplement.dataset(),
                        supplement.batch(),
                        supplement.key().tile(),
                        supplement.key().supplement(),
                        catalog.tileMap().tilings().of(supplement.dataset()))
                .count();
        return Math.min(supplement.batch().bytes(), sources * supplement.batch().largestPiece());
    }

    private void buildSupplements(SupplementGroup group, boolean mayCrossSites) {
        Map<Tile, GatheredSupplements> gathered = exchange.gatherAll(
                group.dataset(), group.targets(), group.halo(), new JobTrafficCounter(network), mayCrossSites);
        List<PieceKey> whole = group.supplements().stream()
                .map(ExpectedPiece::key)
                .filter(key -> requireNonNull(gathered.get(key.tile())).isComplete())
                .toList();
        if (whole.size() < group.supplements().size()) {
            LOG.info(
                    "Cannot build {} halo supplements of '{}' now: no node has some of their cells",
                    group.supplements().size() - whole.size(),
                    group.dataset().name());
        }
        Map<PieceKey, byte[]> supplements = new LinkedHashMap<>();
        Consumer<PieceKey> join = key -> {
            List<byte[]> parts =
                    requireNonNull(gathered.get(key.tile())).parts().getOrDefault(key.batch(), List.of()).stream()
                            .map(part -> part.bytes().toArray())
                            .toList();
            if (parts.stream().anyMatch(Piece::isMarkedUncut)) {
                exchange.noteOversized(key);
            } else {
                supplements.put(key, HaloSupplements.join(parts));
            }
        };
        MemoryAccount account = MemoryAccount.current();
        cpu.run(cpu.maintenance(), () -> account.run(() -> whole.forEach(join)));
        pieces.put(supplements);
    }

    /** Cuts the piece of a child tile from this node's piece of a tile that is being split into it. */
    private Optional<byte[]> cut(PieceKey key, CutProto cut) {
        TileMap map = catalog.tileMap();
        if (uncuttable.getIfPresent(key) != null) {
            return Optional.empty();
        }
        try {
            return catalog.datasetById(DatasetId.parse(cut.getDataset()))
                    .flatMap(dataset -> map.lineage(key.tile()).stream()
                            .flatMap(larger -> pieces
                                    .read(
                                            new PieceKey(key.batch(), larger),
                                            source -> PieceSplitter.to(
                                                    key.tile(),
                                                    source,
                                                    dataset,
                                                    ModelWire.decode(cut.getHalo()),
                                                    map.tilings().of(dataset)))
                                    .stream())
                            .findFirst());
        } catch (TrixelException e) {
            if (e.code() != ErrorCode.LIMIT_EXCEEDED) {
                throw e;
            }
            LOG.warn("Cannot cut {}: {}", key, e.getMessage());
            uncuttable.put(key, true);
            return Optional.empty();
        }
    }

    /**
     * In place of a piece that is too large to cut, gives the one that it would be cut from. Only for a leaf that is in
     * use: a split that is still pending is cancelled instead.
     */
    private Optional<byte[]> uncut(PieceKey key) {
        TileMap map = catalog.tileMap();
        if (uncuttable.getIfPresent(key) == null || !map.isLeaf(key.tile())) {
            return Optional.empty();
        }
        return map.lineage(key.tile()).stream()
                .flatMap(larger -> pieces.readCharged(new PieceKey(key.batch(), larger)).stream())
                .findFirst()
                .map(Piece::markUncut);
    }

    /** Serves {@code Copy}: sends the requested pieces that this node has intact, or can cut from a larger tile's. */
    public void serve(Member caller, CopyRequest request, Consumer<CopiedPieces> replies) {
        boolean isSameSite = network.isAtThisSite(caller);
        ReplyBatcher<CopiedPiece> copies = new ReplyBatcher<>(ready -> {
            if (!isSameSite) {
                long bytes =
                        ready.stream().mapToLong(copy -> copy.getPiece().size()).sum();
                awaitBudget(caller.site(), bytes, replies);
            }
            replies.accept(CopiedPieces.newBuilder().addAllPieces(ready).build());
        });
        work.runEach(
                request.getKeysCount(),
                item -> offer(ModelWire.decode(request.getKeys(item)), request.getCuts(item), isSameSite),
                (offer, item) ->
                        offer.ifPresent(copy -> copies.add(copy.setItem(item).build())));
        copies.flush();
        request.getKeysList().stream()
                .map(ModelWire::decode)
                .filter(key -> uncuttable.getIfPresent(key) != null)
                .map(PieceKey::tile)
                .distinct()
                .forEach(onUncuttable);
    }

    /** Sends empty replies meanwhile, so that the caller does not take the wait for a stall. */
    private void awaitBudget(String site, long bytes, Consumer<CopiedPieces> replies) {
        RepairRateLimiter budget = network.repairRateLimiter();
        double rate = budget.bytesPerSecond();
        IdleTimeout time = new IdleTimeout(budget.reserve(site, bytes));
        while (time.left().compareTo(MAX_SILENT_WAIT) > 0) {
            InterruptibleWaits.sleep(MAX_SILENT_WAIT);
            replies.accept(CopiedPieces.getDefaultInstance());
            double newRate = budget.bytesPerSecond();
            if (newRate != rate) {
                time = new IdleTimeout(Duration.ofMillis((long) (time.left().toMillis() * rate / newRate)));
                rate = newRate;
            }
        }
        InterruptibleWaits.sleep(time.left());
    }

    private Optional<CopiedPiece.Builder> offer(PieceKey key, CutProto cut, boolean isSameSite) {
        // Before reading, since the piece may arrive in between.
        boolean onItsWay = isSameSite && crossSiteInFlight.contains(key);
        Optional<byte[]> held = key.supplement().equals(Halo.NONE)
                ? pieces.readCharged(key).or(() -> cut(key, cut)).or(() -> uncut(key))
                : pieces.readCharged(key, isSameSite ? MAX_COPIED_SUPPLEMENT_BYTES : MAX_CROSS_SITE_SUPPLEMENT_BYTES);
        return held.map(piece -> CopiedPiece.newBuilder().setPiece(UnsafeByteOperations.unsafeWrap(piece)))
                .or(() -> onItsWay ? Optional.of(CopiedPiece.newBuilder().setOnItsWay(true)) : Optional.empty());
    }
}
