package org.trixel.node.query.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.MapMaker;
import com.google.common.primitives.Longs;
import com.google.protobuf.UnsafeByteOperations;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.compute.ChunkScan;
import org.trixel.compute.reuse.ChunkReuse;
import org.trixel.compute.reuse.LaneScans;
import org.trixel.compute.reuse.SummarisedTiles;
import org.trixel.compute.reuse.TileWork;
import org.trixel.compute.state.Carry;
import org.trixel.compute.task.Partial;
import org.trixel.compute.task.TileInput;
import org.trixel.compute.task.TooManyGroups;
import org.trixel.disk.DiskWaits;
import org.trixel.job.group.Chunk;
import org.trixel.job.join.Join;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;
import org.trixel.node.data.HaloExchange;
import org.trixel.node.data.HaloScratch;
import org.trixel.node.data.LocalPieces;
import org.trixel.node.data.SitePieces;
import org.trixel.node.maintenance.split.ScanLoadTracker;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.node.query.plan.JobPlanner;
import org.trixel.node.query.reuse.ReuseService;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.ProgressSigns;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.DiskTurns;
import org.trixel.node.scheduler.JobShare;
import org.trixel.node.scheduler.ScanParallelism;
import org.trixel.node.scheduler.memory.MemoryBudget;
import org.trixel.node.scheduler.memory.Preemption;
import org.trixel.piece.Patch;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.rpc.DelayTimer;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.Answer;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.ScanRequest;

/**
 * The scan stage of a job: it answers a merger's {@code Scan} call, by aggregating the tiles that this node
 * holds. A {@link TileInputLoader} gathers each tile's cells and their partners, and a {@link ChunkScan} adds them to a
 * partial aggregate. Several <em>lanes</em> (threads) take tiles from one {@link TileQueue}, each within the node's
 * budgets for cores and memory.
 *
 * <p>Each partial that is sent names the tiles that it covers, so the merger can count every tile exactly once. A tile
 * with a missing or corrupt piece is left out, and the merger asks another holder. Thread-safe.
 */
public final class ScanService {
    /** A partial is sent when it is this large or this old. That bounds memory, and the work that a death wastes. */
    private static final long PARTIAL_BYTES = 4 << 20;

    private static final Duration PARTIAL_AGE = Duration.ofSeconds(2);

    private static final int MIN_EARLY_GROUPS = 512;
    private static final int MIN_EARLY_GROUPS_OF_MANY_CHUNKS = 16_384;

    /** The most tiles that a lane takes ahead, so that their halo supplements share calls. */
    private static final int MAX_TILES_IN_HAND = 64;

    /** A tile that is ready for a core. */
    private record Loaded(Tile tile, TileInputLoader loader, TileWork work) {}

    private static final MemoryUse[] OF_A_TILE = {
        MemoryUse.HEADER, MemoryUse.PATCHES, MemoryUse.PARTNERS, MemoryUse.SEARCH, MemoryUse.HALOS
    };

    private final DelayTimer signTimer = ProgressSigns.newTimer();
    private final PeerNetwork network;
    private final CatalogView catalog;
    private final JobPlanner plans;
    private final LocalPieces pieces;
    private final SitePieces sitePieces;
    private final HaloExchange supplements;
    private final TrixelSummaryService trixelSummaryService;
    private final StageLoader stageLoader;
    private final ReuseService reuseService;
    private final CpuScheduler cpu;
    private final ScanLoadTracker load;
    private final MemoryBudget memory;
    private final ScanListMemory lists;
    private final ScanParallelism scanParallelism;
    private final DiskTurns diskTurns;
    private final AtomicInteger underWay = new AtomicInteger();
    private final RecentDiskReads recentDiskReads = new RecentDiskReads();

    /** An entry lasts as long as its plan. */
    private final Map<JobPlan, ScanTraits> traitsByPlan =
            new MapMaker().weakKeys().makeMap();

    public ScanService(
            PeerNetwork network,
            CatalogView catalog,
            JobPlanner plans,
            LocalPieces pieces,
            SitePieces sitePieces,
            HaloExchange supplements,
            TrixelSummaryService trixelSummaryService,
            StageLoader stageLoader,
            ReuseService reuseService,
            CpuScheduler cpu,
            ScanLoadTracker load,
            MemoryBudget memory,
            ScanListMemory lists) {
        this.network = network;
        this.catalog = catalog;
        this.plans = plans;
        this.pieces = pieces;
        this.sitePieces = sitePieces;
        this.supplements = supplements;
        this.trixelSummaryService = trixelSummaryService;
        this.stageLoader = stageLoader;
        this.reuseService = reuseService;
        this.cpu = cpu;
        this.load = load;
        this.memory = memory;
        this.lists = lists;
        diskTurns = new DiskTurns(cpu.cores());
        // Between two tiles a lane needs no core. With some to spare, a core finds its next tile waiting.
        scanParallelism = new ScanParallelism(cpu.cores() + cpu.cores() / 3);
    }

    public void scan(Member caller, ScanRequest request, Consumer<JobFrame> replies) {
        try (var _ = lists.hold(request.getTilesCount())) {
            JobTrafficCounter traffic =
                    new JobTrafficCounter(network, request.getJob().getId());
            traffic.received(request);
            Consumer<JobFrame.Builder> counted = traffic.replyingTo(caller, replies);
            Consumer<JobFrame.Builder> out = frame -> counted.accept(frame.setScansUnderWay(underWay.get()));
            underWay.incrementAndGet();
            try (ProgressSigns signs = ProgressSigns.toPeer(signTimer, cpu::steps, out)) {
                signs.pacedBy(underWay::get);
                Task task = new Task(caller, request, traffic, out);
                signs.follow(() -> cpu.stepsOf(task.share) + traffic.repliesHeard());
                // A caller that is frozen does not end its calls.
                signs.runUnless(() -> catalog.checkNotCancelled(task.plan.id()), () -> run(task));
            } finally {
                underWay.decrementAndGet();
            }
        }
    }

    private void run(Task task) {
        try (var _ = plans.hold(task.plan)) {
            scanParallelism.run(task.share, task.tiles.size(), task::runLane);
        } catch (TooManyGroups _) {
            task.out.accept(JobFrame.newBuilder().setTooManyGroups(Empty.getDefaultInstance()));
        }
    }

    /** One {@code Scan} request, and the state that its lanes share. */
    private final class Task {
        private final JobPlan plan;
        private final Chunk chunk;
        private final byte[] quantileQuery;
        private final List<Carry> carries;
        private final boolean mayShareValues;
        private final boolean isProbe;
        private final boolean readsFromSite;
        private final boolean staysAtSite;
        private final JobShare share;
        private final JobTrafficCounter traffic;
        private final Consumer<JobFrame.Builder> out;
        private final TrixelSummaryService.Gatherer summaries;
        private final StageLoader.OfScan stages;
        private final List<Tile> tiles;
        private final ScanTraits traits;
        private final int minEarlyGroups;

        private final Optional<ChunkReuse> reuse;
        private final TileQueue queue;
        private final TileReadAhead readAhead;

        Task(Member caller, ScanRequest request, JobTrafficCounter traffic, Consumer<JobFrame.Builder> out) {
            this.traffic = traffic;
            this.out = out;
            plan = plans.ofReference(request.getJob());
            chunk = plan.job().chunk(Longs.toArray(request.getChunkList()));
            quantileQuery = request.getQuantileQuery().toByteArray();
            carries = request.getCarriesList().stream()
                    .map(bytes -> Carry.of(bytes.toByteArray()))
                    .toList();
            mayShareValues = network.isAtThisSite(caller) && !request.getIsForCombiner();
            isProbe = request.getIsProbe();
            readsFromSite = request.getReadsFromSite();
            staysAtSite = request.getStayAtSite();
            share = plan.share(request.getJobCells());
            summaries = trixelSummaryService.new Gatherer(plan, !staysAtSite, traffic);
            stages = stageLoader
            .new OfScan(plan, chunk, share, traffic, isProbe ? Optional.empty() : Optional.of(caller.site()));
            tiles = request.getTilesList().stream().map(ModelWire::decode).toList();
            traits = traitsByPlan.computeIfAbsent(plan, ScanTraits::of);
            minEarlyGroups = traits.hasFewChunks() ? MIN_EARLY_GROUPS : MIN_EARLY_GROUPS_OF_MANY_CHUNKS;
            queue = traits.isByTrixel() ? TileQueue.byTrixel(tiles, recentDiskReads) : TileQueue.inOrder(tiles.size());
            reuse = traits.loadsAlone() && !isProbe ? reuseService.forScan(plan, chunk) : Optional.empty();
            readAhead = new TileReadAhead(
                    chunk,
                    item -> loaderOf(tiles.get(item)),
                    item -> reuse.isPresent() && reuse.get().mayServe(tiles.get(item)),
                    () -> share.isSmall() || !scanParallelism.isCrowded());
        }

        private TileInputLoader loaderOf(Tile tile) {
            return new TileInputLoader(
                    plan, tile, pieces, Optional.of(new SiteReads(sitePieces, supplements, traffic, readsFromSite)));
        }

        /**
         * Merges go before scans, and early chunks before later ones. Otherwise all the chunks under way would end at once,
         * and the cores would idle while their blocks are sent.
         */
        private long rank() {
            return 1L + chunk.firstPeriod();
        }

        /**
         * Waits for memory first. An ordinary small job seldom fills its partial or its caches, so it counts for less.
         */
        void runLane() {
            runLane(new Lane());
        }

        private void runLane(Lane lane) {
            long bytes = isProbe ? 0 : ChunkScan.bytesNeeded(plan.job()) + PARTIAL_BYTES;
            boolean isLight = share.isSmall() && bytes <= 2 * PARTIAL_BYTES;
            try {
                memory.withPreemptibleAccount(share, isLight ? bytes / 4 : bytes, lane::scanTiles);
            } catch (TrixelException e) {
                if (e.code() == ErrorCode.LIMIT_EXCEEDED && lane.turns.stopSharing()) {
                    runLane(lane);
                    return;
                }
                if (e.code() != ErrorCode.LIMIT_EXCEEDED || !lane.hasLackedStoredHalo) {
                    throw e;
                }
                // A holder that has the halo needs less, so only such a one may refuse the job.
                throw new TrixelException(
                                ErrorCode.DATA_UNAVAILABLE,
                                "Node %s lacks a halo that is too large to fetch.",
                                network.self())
                        .causedBy(e);
            }
        }

        /**
         * One thread of a scan, with a partial of its own. Each turn on a core wakes two threads, so a tile takes one
         * turn, the making of its partial included.
         */
        private final class Lane {
            private final TileQueue.Cursor cursor = queue.newCursor();
            private final List<Integer> covered = new ArrayList<>();
            private final IdleTimeout age = new IdleTimeout(PARTIAL_AGE);

            /** Tiles that it has taken, and has not yet scanned to the end. */
            private final Deque<Integer> unfinished = new ArrayDeque<>();

            /** By the join's alias. */
            private final Map<String, HaloPrefetch> prefetches = new HashMap<>();

            private final HaloScratch scratch = supplements.newScratch();
            private @Nullable LaneScans scans;
            private boolean hasLackedStoredHalo;

            /** Of the covered tiles. */
            private long cellsReused;

            private final TurnSizer turns = new TurnSizer(traits.needsNoNeighbours(), cpu.cores(), share.isSmall());

            @SuppressWarnings("NullAway.Init") // Each run of scanTiles sets it first.
            private MemoryAccount account;

            @SuppressWarnings("NullAway.Init") // Likewise.
            private Preemption preemption;

            /**
             * If its memory cannot grow, or is taken back, it is run again, and scans anew the tiles that it had not
             * sent.
             */
            void scanTiles(MemoryAccount account, Preemption preemption) {
                this.account = account;
                this.preemption = preemption;
                try {
                    while (hasTile()) {
                        account.run(() -> scanTile(unfinished.getFirst()));
                        unfinished.removeFirst();
                        account.release(OF_A_TILE);
                        prefetches
                                .values()
                                .forEach(supplements -> account.add(MemoryUse.HALOS, supplements.heapBytes()));
                        if (prefetches.values().stream().allMatch(waiting -> waiting.heapBytes() == 0)) {
                            scratch.close();
                        }
                        account.caches().giveBack();
                        preemption.progressed();
                        if (covered.isEmpty() && !(queue.isEmpty() && unfinished.isEmpty())) {
                            preemption.atSavePoint();
                        }
                    }
                    if (!covered.isEmpty()) {
                        send(cpu.compute(
                                share, () -> account.call(requireNonNull(scans).total()::drain)));
                    }
                } finally {
                    scans = null;
                    turns.startSmall();
                    prefetches.clear();
                    scratch.close();
                    covered.stream()
                            .filter(item -> !unfinished.contains(item))
                            .toList()
                            .forEach(unfinished::add);
                    uncover();
                }
            }

            private boolean hasTile() {
                if (unfinished.isEmpty()) {
                    cursor.next().ifPresent(unfinished::add);
                }
                return !unfinished.isEmpty();
            }

            private void scanTile(int item) {
                Tile tile = tiles.get(item);
                TileInputLoader loader = loaderOf(tile);
                turns.begin(account.total());
                loader.attempt(() -> inTurn(() -> fetched(item, loader))).ifPresent(first -> {
                    covered.add(item);
                    if (isProbe) {
                        send(new Partial(new byte[0], 0));
                        return;
                    }
                    TileWork work = first.needsCells() ? first : inTurn(() -> withNextSummarised(first));
                    List<Loaded> turn = withNextSmall(new Loaded(tile, loader, work));
                    scan(turn);
                    turns.tookMemory(turn.size(), account.total());
                });
            }

            /** Loads and covers further tiles, if the last ones were quick. */
            private List<Loaded> withNextSmall(Loaded first) {
                List<Loaded> turn = new ArrayList<>(List.of(first));
                for (int taken = 1; first.work.needsCells() && mayTakeMore(taken); taken++) {
                    turns.share();
                    cursor.next().ifPresent(next -> addTo(turn, next));
                }
                return turn;
            }

            /**
             * The end of a trixel may call for a partial, which lets a band be finished. Where each has one tile, every turn ends
             * with one.
             */
            private boolean mayTakeMore(int taken) {
                return turns.hasRoom(taken, queue.size(), account.total())
                        && !(traits.hasFewChunks() && cursor.hasEndedARunOfSeveral());
            }

            private void addTo(List<Loaded> turn, int item) {
                TileInputLoader loader = loaderOf(tiles.get(item));
                unfinished.add(item);
                loader.attempt(() -> inTurn(() -> fetched(item, loader))).ifPresent(work -> {
                    turn.add(new Loaded(tiles.get(item), loader, work));
                    covered.add(item);
                });
                // Fetching halo supplements may have taken further tiles meanwhile.
                unfinished.removeLastOccurrence(item);
            }

            private void scan(List<Loaded> turn) {
                AtomicReference<TileInputLoader> reading = new AtomicReference<>(turn.getFirst().loader);
                Supplier<Optional<Partial>> adding = () -> {
                    Stopwatch took = new Stopwatch();
                    for (Loaded each : turn) {
                        reading.set(each.loader);
                        add(each.tile, each.work);
                    }
                    turns.tookTime(turn.size(), took.elapsed());
                    return drainIfDue();
                };
                Optional<Partial> partial;
                try {
                    partial = cpu.compute(
                            share,
                            rank(),
                            traits.loadsAlone() && !queue.isEmpty(),
                            () -> account.call(() -> YieldPoint.alsoDuring(adding, preemption::check)));
                } catch (TrixelException e) {
                    requireNonNull(reading.get()).leaveToOthers(e);
                    countRead(turn);
                    startAfresh();
                    return;
                }
                // A refusal of what it sends is not for want of memory.
                turns.scanned();
                countRead(turn);
                for (Loaded each : turn) {
                    cellsReused += each.work.cellsReused();
                    each.work.save();
                }
                partial.ifPresent(this::send);
            }

            private void countRead(List<Loaded> turn) {
                traffic.countRead(turn.stream()
                        .mapToLong(each -> each.loader.bytesRead() + each.work.summaryBytesRead())
                        .sum());
            }

            private TileWork inTurn(Supplier<TileWork> loading) {
                return traits.loadsAlone() ? diskTurns.during(share, loading) : loading.get();
            }

            /** Waits for the disk here, while other scans have the core. */
            private TileWork fetched(int item, TileInputLoader loader) {
                Tile tile = tiles.get(item);
                TileWork work = reuse.isPresent() ? reuse.get().lookUp(tile) : new TileWork.Plain();
                if (work.needsCells()) {
                    readAhead.fetchHeaders(item, cursor);
                    TileInput read = work.plan(input(tile, loader));
                    if (!isProbe) {
                        if (readAhead.fetch(loader, read, cursor) && !share.isSmall()) {
                            recentDiskReads.note(tile.trixel());
                        }
                        loader.awaitFetched();
                    }
                }
                return work;
            }

            /** Takes and covers further tiles, until one needs its cells. That one is left unfinished. */
            private TileWork withNextSummarised(TileWork first) {
                SummarisedTiles batch = new SummarisedTiles(first);
                while (unfinished.size() == 1 && batch.hasRoom() && !queue.isEmpty()) {
                    cursor.next().ifPresent(item -> {
                        unfinished.add(item);
                        if (batch.offer(reuse.orElseThrow().lookUp(tiles.get(item)))) {
                            covered.add(unfinished.removeLast());
                        }
                    });
                }
                return batch;
            }

            private void add(Tile tile, TileWork work) {
                if (scans == null) {
                    scans = new LaneScans(() -> new ChunkScan(plan.job(), chunk, quantileQuery, mayShareValues)
                            .finishingWholeGroupsAt(catalog.format()));
                    scans.total().resumeFrom(carries);
                }
                LaneScans current = scans;
                boolean wasCold = DiskWaits.happenDuring(() -> load.measure(tile, () -> work.addTo(current)));
                if (wasCold && !share.isSmall()) {
                    recentDiskReads.note(tile.trixel());
                }
            }

            private Optional<Partial> drainIfDue() {
                ChunkScan scan = requireNonNull(scans).total();
                boolean isFull = scan.bytesHeld() >= PARTIAL_BYTES;
                Optional<Partial> partial = isFull || isDue(scan) ? Optional.of(scan.drain()) : Optional.empty();
                // A drain keeps the state's room.
                if (isFull) {
                    dropScan();
                }
                return partial;
            }

            /**
             * A partial for each trixel keeps the state small, and lets the merger finish groups while scans go on.
             * Other trixels have other groups, so this sends little more; but to another site even that is too much.
             */
            private boolean isDue(ChunkScan current) {
                return age.isOver()
                        || (queue.isEmpty() && unfinished.size() == 1)
                        || (mayShareValues && current.groupCount() >= minEarlyGroups && hasEndedATrixel());
            }

            /** A round of running values has one tile of each. */
            private boolean hasEndedATrixel() {
                return plan.job().hasRunningValues() || (traits.isByTrixel() && cursor.hasEndedItsRun());
            }

            /** The state holds part of a corrupt tile. Other replicas will do all that it covered. */
            private void startAfresh() {
                dropScan();
                uncover();
            }

            private void uncover() {
                covered.clear();
                cellsReused = 0;
            }

            private void dropScan() {
                scans = null;
                account.release(MemoryUse.values());
            }

            private void send(Partial partial) {
                if (!Feature.REUSE_IN_ANSWERS.isIn(catalog.format())) {
                    traffic.countReused(cellsReused);
                    cellsReused = 0;
                }
                out.accept(JobFrame.newBuilder()
                        .setPartial(Answer.newBuilder()
                                .addAllItems(covered)
                                .setContent(UnsafeByteOperations.unsafeWrap(partial.bytes()))
                                .setCellsReused(cellsReused)
                                .setRawBytes(partial.rawBytes())));
                uncover();
                age.progressed();
            }

            private TileInput input(Tile tile, TileInputLoader loader) {
                List<Patch> driving = stages.driving(tile).orElseGet(() -> loader.driving(chunk));
                Map<String, List<Patch>> partners = new HashMap<>();
                Map<String, List<byte[]>> reduced = new HashMap<>();
                for (Join join : plan.job().joins()) {
                    Optional<Trixel> coarse = TrixelSummaryService.coarseTrixel(join, tile);
                    Optional<List<Patch>> ofStage = stages.partners(join, driving);
                    if (ofStage.isPresent()) {
                        partners.put(join.alias(), ofStage.get());
                    } else if (coarse.isPresent()) {
                        TimeRange times = join.eligibility()
                                .stamps()
                                .timesOf(chunk.times().intersection(tile.period()));
                        reduced.put(
                                join.alias(),
                                driving.isEmpty()
                                        ? List.of()
                                        : summaries.gather(join, coarse.get(), tile, driving, times));
                    } else {
                        partners.put(
                                join.alias(), driving.isEmpty() ? List.of() : partners(tile, join, loader, driving));
                    }
                }
                return new TileInput(tile, driving, partners, reduced);
            }

            private List<Patch> partners(Tile tile, Join join, TileInputLoader loader, List<Patch> driving) {
                Dataset dataset = catalog.datasetById(join.dataset().id()).orElse(join.dataset());
                List<Patch> partners = inHalo(join, dataset, loader, driving);
                partners.addAll(loader.endingAtStart(
                        join,
                        dataset,
                        driving,
                        new StepsBefore(
                                        network,
                                        catalog.tileMap(),
                                        catalog.format(),
                                        supplements,
                                        plan,
                                        staysAtSite,
                                        traffic,
                                        scratch)
                                .of(tile, join, dataset)));
                return partners;
            }

            private List<Patch> inHalo(Join join, Dataset dataset, TileInputLoader loader, List<Patch> driving) {
                return loader.within(join, dataset, chunk.times(), driving, wanted -> {
                    hasLackedStoredHalo |= loader.isStoredByHolders(join, dataset, wanted);
                    Iterator<HaloExchange.Target> upcoming = Iterators.transform(
                            tilesAhead(),
                            item -> loaderOf(tiles.get(item)).supplementsToFetch(join, dataset, chunk.times()));
                    return prefetches
                            .computeIfAbsent(join.alias(), _ -> newPrefetch(join, dataset))
                            .take(wanted, upcoming)
                            .parts();
                });
            }

            private HaloPrefetch newPrefetch(Join join, Dataset dataset) {
                Halo reach = plan.reach(join);
                BiPredicate<StoredBatch, Tile> isNeeded =
                        plan.piecesNeeded(join, chunk.times().widenedBy(reach.millis()));
                return new HaloPrefetch(
                        target -> supplements.maxHeapBytes(dataset, target, reach),
                        targets -> supplements.gather(
                                dataset,
                                targets,
                                reach,
                                new HaloExchange.Asker(traffic, isNeeded, scratch, /* mayCrossSites= */ true)));
            }

            /**
             * The lane's other unfinished tiles, and then new ones, which it takes as the iterator advances: up to one
             * core's share.
             */
            private Iterator<Integer> tilesAhead() {
                int maxTiles = Math.min(MAX_TILES_IN_HAND, Math.ceilDiv(tiles.size(), cpu.cores()));
                Iterator<Integer> taken = new AbstractIterator<>() {
                    @Override
                    protected @Nullable Integer computeNext() {
                        OptionalInt next = unfinished.size() < maxTiles ? cursor.next() : OptionalInt.empty();
                        next.ifPresent(unfinished::add);
                        return next.isPresent() ? unfinished.getLast() : endOfData();
                    }
                };
                return Iterators.concat(unfinished.stream().skip(1).toList().iterator(), taken);
            }
        }
    }
}
