package org.trixel.node.query.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.BiPredicate;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.view.BucketStatistics;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.compute.eval.BoundsFilter;
import org.trixel.job.HiddenOverlaps;
import org.trixel.job.Job;
import org.trixel.job.LeapDayReaches;
import org.trixel.job.OverlappingSums;
import org.trixel.job.RunningTotals;
import org.trixel.job.Stage;
import org.trixel.job.expression.Expression;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.ChunkList;
import org.trixel.job.group.StepPeriods;
import org.trixel.job.group.SwathCells;
import org.trixel.job.join.Join;
import org.trixel.job.join.TimeEligibility;
import org.trixel.mesh.Trixel;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.TileSize;
import org.trixel.model.result.JobId;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.tile.Tilings;
import org.trixel.model.time.TimeRange;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.YieldPoint;
import org.trixel.node.scheduler.JobShare;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.JobRecord;

/**
 * A job bound to its snapshot: it lists the result's chunks, the tiles to scan for each chunk and the batches that the
 * job sees, and estimates the job's cost. Plans are never sent. The coordinator, the mergers and the scanning nodes
 * each derive the same plan from the job's record and their own replica of the catalog, through the {@link JobPlanner}.
 * Thread-safe.
 */
public final class JobPlan {
    /** A larger record is not repeated in every request. */
    private static final int MAX_SENT_RECORD_BYTES = 16 << 10;

    /** For a page of batches that is listed outside a task, where it is seldom a megabyte. Some 130,000 small ones. */
    private static final long MAX_UNBUDGETED_BATCH_BYTES = 64 << 20;

    private static final int FEW_CHUNKS = 8;

    private final JobRecord record;
    private final Job job;
    private final Tilings tilings;
    private final CatalogView catalog;
    private final Map<String, Halo> reaches;
    private final PlanMemory memory;
    private final Optional<Stage> stage;

    /** Of all the job's stages, by name. Their plans share it. */
    private final Map<String, JobPlan> stagePlans;

    private final JobRecord reference;
    private final Map<Integer, int[]> fixedLayers = new ConcurrentHashMap<>();
    private final Map<Integer, BoundsFilter> boundsFilters = new ConcurrentHashMap<>();
    private final Semaphore estimating = new Semaphore(1);
    private volatile @Nullable CostEstimate estimate;
    private final Supplier<TileSize> driverSize = Suppliers.memoize(this::findDriverSize);
    private volatile @Nullable TileSize scanSize;
    private volatile @Nullable Boolean isUnreduced;
    private volatile @Nullable Map<String, Long> hiddenOverlaps;
    private @Nullable JobShare share;

    /** The catalog must have reached the record's snapshot. */
    JobPlan(JobRecord record, Job job, Tiling tiling, CatalogView catalog, PlanMemory memory) {
        this(record, job, new Tilings(tiling), catalog, memory, Optional.empty(), new LinkedHashMap<>());
    }

    /** The plan of a job with those of its stages, each with the steps that it has at the snapshot, if it groups by them. */
    static JobPlan whole(JobRecord record, Job job, Tiling tiling, CatalogView catalog, PlanMemory memory) {
        JobPlan outer = new JobPlan(record, job, tiling, catalog, memory);
        for (Stage stage : job.stages()) {
            outer.stagePlans.put(
                    stage.name(), outer.with(stage.job(), Optional.of(stage)).withSteps());
            if (stage.grid().grid() instanceof Geometry.CurvilinearGrid grid
                    && outer.positionsOf(grid).isEmpty()) {
                memory.step(
                                record.getUser(),
                                () -> PositionsJob.of(outer, stage.job()).map(found -> found.asStageOf(job)))
                        .ifPresent(outer::addPositions);
            }
        }
        return outer.withSteps();
    }

    private void addPositions(Stage positions) {
        JobPlan plan = with(positions.job(), Optional.of(positions));
        // It has no values of cells, and every result on the grid shows as much.
        plan.isUnreduced = false;
        stagePlans.put(positions.name(), plan);
    }

    /** The hidden stage that has the positions of a stage's grid. Empty if no step gives them, so that it has no cells. */
    public Optional<JobPlan> positionsOf(Geometry.CurvilinearGrid grid) {
        return Optional.ofNullable(stagePlans.get(PositionsJob.nameFor(grid)));
    }

    private JobPlan with(Job other, Optional<Stage> asStage) {
        return new JobPlan(record, other, tilings, catalog, memory, asStage, stagePlans);
    }

    private JobPlan withSteps() {
        if (job.spaceGroups() instanceof SwathCells) {
            return with(memory.step(record.getUser(), () -> job.withPlaces(StoredGranules.of(this))), stage);
        }
        if (!(job.timeGroups() instanceof StepPeriods)) {
            return this;
        }
        Job planned = memory.step(record.getUser(), () -> job.withPeriods(StoredSteps.of(this)));
        return with(planned, stage.map(own -> own.with(planned)));
    }

    private JobPlan(
            JobRecord record,
            Job job,
            Tilings tilings,
            CatalogView catalog,
            PlanMemory memory,
            Optional<Stage> stage,
            Map<String, JobPlan> stagePlans) {
        this.stage = stage;
        this.stagePlans = stagePlans;
        reference = stage.map(own ->
                        referenceTo(record).toBuilder().setStage(own.name()).build())
                .orElse(referenceTo(record));
        this.record = record;
        this.job = job;
        this.tilings = tilings;
        this.catalog = catalog;
        reaches = job.joins().stream().collect(Collectors.toMap(Join::alias, Join::reach));
        this.memory = memory;
    }

    public JobRecord record() {
        return record;
    }

    /**
     * Returns the record by which a request names this job: the whole record if it is small, or else its id and
     * snapshot.
     */
    public JobRecord reference() {
        return reference;
    }

    /** Present if this is the plan of a stage. */
    public Optional<Stage> stage() {
        return stage;
    }

    /** The plan of one of the job's datasets, if that is a stage. */
    public Optional<JobPlan> planOf(Dataset dataset) {
        return job.stageOf(dataset).map(input -> planOfStage(input.name()));
    }

    /** With its steps, if a dataset that the job or any of its stages reads is a stage. */
    Optional<Stage> stageBehind(Dataset dataset) {
        return Optional.ofNullable(stagePlans.get(dataset.name()))
                .flatMap(JobPlan::stage)
                .filter(stage -> stage.dataset().equals(dataset));
    }

    JobPlan planOfStage(String name) {
        return requireNonNull(stagePlans.get(name), "The job has no such stage");
    }

    /** The plans of the stages whose cells its own scans read. */
    public List<JobPlan> inputs() {
        return datasetsRead()
                .flatMap(dataset -> planOf(dataset).stream())
                .distinct()
                .toList();
    }

    /** The {@link #inputs}, after the hidden stages that have the positions of curvilinear ones. */
    public List<JobPlan> inputsWithPositions() {
        Stream<JobPlan> positions = inputs().stream()
                .flatMap(input -> input.stage.orElseThrow().grid().grid() instanceof Geometry.CurvilinearGrid grid
                        ? positionsOf(grid).stream()
                        : Stream.empty());
        return Stream.concat(positions.distinct(), inputs().stream()).toList();
    }

    /** Whether its own scans read a stored dataset, and so must run at the holders of its tiles. */
    public boolean readsStoredCells() {
        return datasetsRead().anyMatch(dataset -> job.stageOf(dataset).isEmpty());
    }

    private Stream<Dataset> datasetsRead() {
        return Stream.concat(Stream.of(job.driver()), job.joins().stream().map(Join::dataset));
    }

    /** The size of all the job's running values and stages, even those that are only named as a {@code grid}. Saturates. */
    public long temporaryBytes() {
        return LongStream.concat(
                        stagePlans.values().stream().mapToLong(each -> each.job.resultBytes(Long.MAX_VALUE)),
                        withInputs().stream().mapToLong(each -> CostEstimate.runningBytes(each.job, each.job.region())))
                .reduce(0, LongMath::saturatedAdd);
    }

    /** This plan, and those of all the stages that must be computed for it. */
    public List<JobPlan> withInputs() {
        List<JobPlan> plans = new ArrayList<>(List.of(this));
        for (int next = 0; next < plans.size(); next++) {
            plans.get(next).inputs().stream()
                    .filter(input -> !plans.contains(input))
                    .forEach(plans::add);
        }
        return plans;
    }

    /**
     * Whether it is a stage with at least half as many groups as it has stored cells behind it. Its cells then count as
     * raw. The first call is as for {@link #estimate}.
     */
    public boolean isUnreduced() {
        Boolean known = isUnreduced;
        if (known == null) {
            known = stage.isPresent() && isUnreducedFrom(this);
            isUnreduced = known;
        }
        return known;
    }

    private boolean isUnreducedFrom(JobPlan source) {
        Optional<JobPlan> behind = source.planOf(source.job.driver());
        if (behind.isPresent()) {
            return isUnreducedFrom(behind.get());
        }
        return memory.step(
                record.getUser(),
                () -> CellsBehind.areAtMost(source, 2.0 * job.grouping().count()));
    }

    /** Whether any of the driver's first steps in the job's time is stamped at its end, and so long. It may wait for a core. */
    public boolean beginsWithEndStamps(long longerThanMillis) {
        return memory.step(
                record.getUser(),
                () -> StoredSteps.firstPageOf(this).stream()
                        .anyMatch(step -> step.isStampedAtEnd() && step.bounds().length() > longerThanMillis));
    }

    /** Whether a peer learns all of the record from a request, and need not find it in the catalog. */
    public static boolean isSentWhole(JobRecord record) {
        return record.getSerializedSize() <= MAX_SENT_RECORD_BYTES;
    }

    static JobRecord referenceTo(JobRecord record) {
        return isSentWhole(record)
                ? record
                : JobRecord.newBuilder()
                        .setId(record.getId())
                        .setSnapshot(record.getSnapshot())
                        .setSha256(digestOf(record).toString())
                        .build();
    }

    /** Names a job in a cache. Its id would not do, since another job may take that once it has expired. */
    public static HashCode digestOf(JobRecord record) {
        return Hashing.sha256().hashBytes(record.toByteArray());
    }

    public Job job() {
        return job;
    }

    public JobId id() {
        return new JobId(record.getId());
    }

    /** The snapshot's full name. */
    public String snapshotId() {
        return record.getSnapshotId().isEmpty()
                ? catalog.snapshotId(snapshot(), job.datasetsOfAxes())
                : record.getSnapshotId();
    }

    public long snapshot() {
        return record.getSnapshot();
    }

    public Tilings tilings() {
        return tilings;
    }

    /** The driver's, by which the result is cut into chunks. A merger may scan by another: see {@link ScanTiles}. */
    public Tiling tiling() {
        return tilings.of(driverSize());
    }

    TileSize driverSize() {
        return driverSize.get();
    }

    /** A stage has no pieces, so it takes the smallest tiles of its stored partners, if it has any. */
    private TileSize findDriverSize() {
        return planOf(job.driver())
                .flatMap(JobPlan::stage)
                .map(input -> storedDatasets()
                        .filter(dataset -> !dataset.schema().isTimeless())
                        .map(Dataset::tileSize)
                        .min(Comparator.naturalOrder())
                        .orElseGet(() -> input.tileSize(tilings)))
                .orElse(job.driver().tileSize());
    }

    /** Those that its own scans read. */
    Stream<Dataset> storedDatasets() {
        return datasetsRead().filter(dataset -> job.stageOf(dataset).isEmpty());
    }

    /** By which its {@link #baseTiles} are listed. */
    public Tiling tilingOf(Dataset dataset) {
        return job.stageOf(dataset).isPresent() ? tiling() : tilings.of(dataset);
    }

    public List<Chunk> chunks() {
        return usualChunks().lengthened(stage.isPresent() ? 1 : record.getChunkLength());
    }

    ChunkList usualChunks() {
        return job.grouping().chunks(tiling());
    }

    /**
     * Whether a chunk's first blocks should be sent while it is still being scanned. Among many chunks, others are scanned
     * meanwhile, and that would only make many small messages.
     */
    public boolean hasFewChunks() {
        return chunks().size() <= FEW_CHUNKS;
    }

    /** The layers of a join, or of the driver, that no visit chooses. The array must not be changed. */
    public int[] fixedLayers(int join) {
        return fixedLayers.computeIfAbsent(
                join,
                _ -> job.formulas().valuesOf(join).stream()
                        .filter(value -> !value.isSelectedPerVisit())
                        .mapToInt(Expression.Value::layer)
                        .sorted()
                        .toArray());
    }

    /** Of a join, or of the driver. All tiles share it, and what it has learnt of the bounds that pass. */
    public BoundsFilter boundsFilter(int join) {
        return boundsFilters.computeIfAbsent(
                join,
                _ -> join == Expression.Value.DRIVER ? BoundsFilter.ofDriver(job) : BoundsFilter.ofPartners(job, join));
    }

    public Halo reach(Join join) {
        return requireNonNull(reaches.get(join.alias()));
    }

    /** The first call may wait for a core, so it must not be made from within the {@code CpuScheduler}. */
    public CostEstimate estimate() {
        CostEstimate known = estimate;
        if (known != null) {
            return known;
        }
        InterruptibleWaits.acquire(estimating, 1);
        try {
            if (estimate == null) {
                estimate = memory.step(record.getUser(), () -> {
                    RunningTotals.check(job, (dataset, times) -> StoredSteps.listOf(this, dataset, times));
                    new LeapDayReaches(job, (dataset, times) -> StoredSteps.listOf(this, dataset, times)).check();
                    OverlappingSums.check(job, (dataset, times) -> StoredSteps.listOf(this, dataset, times));
                    return CostEstimate.of(this);
                });
            }
            return estimate;
        } finally {
            estimating.release();
        }
    }

    /** See {@link HiddenOverlaps#of}. It may wait for a core. */
    public Map<String, Long> hiddenOverlaps() {
        Map<String, Long> known = hiddenOverlaps;
        if (known == null) {
            known = memory.step(
                    record.getUser(),
                    () -> new HiddenOverlaps((dataset, times) -> StoredSteps.listOf(this, dataset, times)).of(job));
            hiddenOverlaps = known;
        }
        return known;
    }

    /** Takes the job's size from the caller, so that a node which only scans need not estimate it. */
    public synchronized JobShare share(long jobCells) {
        if (share == null) {
            share = new JobShare(record.getUser(), jobCells);
        }
        return share;
    }

    /** The batches of a dataset that have cells at these times and a unit that this job sees. */
    public List<StoredBatch> batches(Dataset dataset, TimeRange times) {
        if (job.stageOf(dataset).isPresent()) {
            return List.of();
        }
        return MemoryAccount.currentOrLimitedTo(MAX_UNBUDGETED_BATCH_BYTES)
                .call(() -> catalog.batches(dataset.id(), times, snapshot()));
    }

    /**
     * The batches in which a tile may own a join's partners at these times. A step's bounds may reach beyond the period
     * that owns it.
     */
    public List<StoredBatch> partnerBatches(Join join, Tile tile, TimeRange times) {
        return batches(
                join.dataset(),
                join.eligibility() instanceof TimeEligibility.Bounds ? times : times.intersection(tile.period()));
    }

    /** Says whether a batch's piece of a tile may have a partner that a join needs at these times. It is slow. */
    public BiPredicate<StoredBatch, Tile> piecesNeeded(Join join, TimeRange times) {
        return join.eligibility() instanceof TimeEligibility.Bounds
                ? (batch, tile) -> batch.mayShowBounds(tile, times, snapshot())
                : (batch, tile) -> batch.mayShowCells(tile, times, snapshot());
    }

    /** Leaves of one size, which together hold each driving cell of a chunk once. It must be called on a core. */
    public Iterable<Tile> tiles(Chunk chunk) {
        TileSize size = scanSize;
        if (size == null) {
            size = ScanTiles.sizeFor(this, catalog.federation());
            scanSize = size;
        }
        return leaves(new ScanTiles(this, chunk).of(size), chunk::mayTouch);
    }

    /** Every leaf that may own a driving cell. */
    public Iterable<Tile> tiles() {
        return leaves(
                baseTiles(job.driver(), TrixelCover.ofBox(job.region(), tiling().level()), job.time(), _ -> true),
                tile -> tile.period().overlaps(job.time()) && TrixelCover.mayTouch(tile.trixel(), job.region()));
    }

    /**
     * The base tiles, among these trixels and times, for which a dataset has a piece that this job sees. There may be
     * millions, so they are listed as they are used, in order of time.
     */
    public Iterable<Tile> baseTiles(
            Dataset dataset, List<Trixel> trixels, TimeRange times, Predicate<TimeRange> wanted) {
        Tiling tiling = tilingOf(dataset);
        Optional<Stage> input = planOf(dataset).flatMap(JobPlan::stage);
        if (input.isPresent()) {
            return StageTiles.of(input.get(), tiling, trixels, times, wanted);
        }
        Iterable<DatasetSpan> spans = trixels.isEmpty() ? List.of() : spans(dataset, times);
        LongFunction<TimeRange> periodOf = dataset.schema().isTimeless() ? _ -> TimeRange.ALWAYS : tiling::bucketOf;
        return Iterables.concat(Iterables.transform(spans, datasetSpan -> switch (datasetSpan) {
            case DatasetSpan.Summarised(BucketStatistics bucketStatistics) ->
                trixels.stream()
                        .filter(trixel ->
                                bucketStatistics.hasPiece().test(trixel) && wanted.test(bucketStatistics.bucket()))
                        .map(trixel -> new Tile(trixel, bucketStatistics.bucket()))
                        .toList();
            case DatasetSpan.Listed(TimeRange during) ->
                Iterables.concat((Iterable<List<Tile>>)
                        () -> new TileIterator(batches(dataset, during), trixels, during, periodOf, wanted));
        }));
    }

    Iterable<DatasetSpan> spans(Dataset dataset, TimeRange times) {
        return DatasetSpan.over(catalog, dataset, times, snapshot());
    }

    /** Expands base tiles by the tile map as it is now, so that every walk through the list meets the same tiles. */
    private Iterable<Tile> leaves(Iterable<Tile> baseTiles, Predicate<Tile> wanted) {
        TileMap map = catalog.tileMap();
        return Iterables.concat(Iterables.transform(baseTiles, base -> {
            YieldPoint.offer();
            return map.leaves(base, wanted);
        }));
    }
}
