package org.trixel.node.query.plan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.MapMaker;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Striped;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.trixel.catalog.Catalog;
import org.trixel.job.Job;
import org.trixel.job.JobSpec;
import org.trixel.job.text.JobFormats;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.result.JobId;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Durations;
import org.trixel.node.data.DatasetLookup;
import org.trixel.node.scheduler.memory.MemoryPool;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.JobRecord;

/**
 * Parses a job's text, binds it to its datasets, and makes its {@link JobPlan}. Recent plans are cached, since a node
 * gets many calls for one job. Before it plans a confirmed job, it waits until this node's replica of the catalog has
 * reached the job's snapshot. A caller that keeps a plan while it waits must {@link #hold} it, so that its memory is
 * counted. Thread-safe.
 */
public final class JobPlanner {
    /** How long a node that is behind may hold up a peer, which has other replicas to ask. */
    private static final Duration PEER_WAIT = Duration.ofSeconds(3);

    private static final Duration MAX_IDLE = Duration.ofMinutes(5);
    private static final int PLAN_BYTES = 12 << 10;
    private static final int MIN_HEAVY_PLAN_BYTES = 1 << 20;

    /**
     * Locks for planning, which exist only while in use. With so many, a job hardly ever waits for another that is slow
     * to plan.
     */
    private static final int LOAD_STRIPES = 1 << 20;

    /** A plan shares its datasets with the catalog, but keeps them alive once they have been dropped. */
    private static final int MAX_UNWEIGHED_GRID_BYTES = 1 << 20;

    private static final long BYTES_PER_GRID_LINE = 24;

    /**
     * A job by the rules of its record's snapshot. The record has the ids of its datasets, which fix what its names mean from now on.
     */
    public record Checked(JobRecord record, Job job) {}

    /** All of a confirmed job's record that may be kept before there is memory for its text. */
    private record Synopsis(JobRecord reference, String user, List<DatasetId> datasets, int bytes) {
        static Synopsis of(JobRecord record) {
            return new Synopsis(
                    JobPlan.referenceTo(record),
                    record.getUser(),
                    record.getDatasetsList().stream().map(DatasetId::parse).toList(),
                    record.getSerializedSize());
        }
    }

    private final Catalog catalog;
    private final DatasetLookup datasets;
    private final Tiling tiling;
    private final PlanMemory memory;
    private final Striped<Semaphore> loads = Striped.lazyWeakSemaphore(LOAD_STRIPES, 1);

    /**
     * Keyed by {@link JobPlan#reference}. An id is not enough: a guess at a job's record may differ from the one that
     * is confirmed. Held softly, since each may keep a dropped dataset alive, of which only a vast grid is weighed.
     */
    private final Cache<JobRecord, JobPlan> smallPlans;

    /**
     * Likewise, of confirmed jobs alone. Softly too, so that one which is not in use takes no memory that is needed.
     */
    private final Map<JobRecord, JobPlan> largePlans;

    /** Those that a cache may turn away while they are in use. A second copy of one would be counted as another job's. */
    private final Map<JobRecord, JobPlan> heavyPlans =
            new MapMaker().weakValues().makeMap();

    public JobPlanner(Catalog catalog, DatasetLookup datasets, Tiling tiling, PlanMemory memory) {
        this.catalog = catalog;
        this.datasets = datasets;
        this.tiling = tiling;
        this.memory = memory;
        smallPlans = Caffeine.newBuilder()
                .softValues()
                .maximumWeight(memory.cacheBytes())
                .<JobRecord, JobPlan>weigher((_, plan) -> weightOf(plan))
                .expireAfterAccess(MAX_IDLE)
                .executor(Runnable::run)
                .build();
        // Caffeine would turn a large new plan away; Guava keeps the latest.
        largePlans = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .softValues()
                .maximumWeight(memory.maxBytesHeld())
                .<JobRecord, JobPlan>weigher((_, plan) -> weightOf(plan))
                .expireAfterAccess(MAX_IDLE)
                .build()
                .asMap();
    }

    private static int weightOf(JobPlan plan) {
        long vastGrids = plan.job()
                .datasets()
                .mapToLong(JobPlanner::gridBytes)
                .filter(bytes -> bytes > MAX_UNWEIGHED_GRID_BYTES)
                .sum();
        return Ints.saturatedCast(bytesOf(plan.record(), plan.job()) + vastGrids);
    }

    private static long gridBytes(Dataset dataset) {
        return dataset.schema().geometry() instanceof RectilinearGrid grid
                ? BYTES_PER_GRID_LINE * (grid.rows() + grid.columns())
                : 0;
    }

    private static long bytesOf(JobRecord record, Job job) {
        return PLAN_BYTES + 2L * record.getSerializedSize() + job.bytesHeld();
    }

    /** Counts a plan as in use, or fails at once if there is no room for it. */
    public MemoryPool.Hold hold(JobPlan plan) {
        return hold(new Checked(plan.record(), plan.job()));
    }

    /** Counts what a job needs besides its plan, which is held already. Refuses the job if both cannot fit. */
    public MemoryPool.Hold holdBeside(JobPlan plan, long bytes) {
        memory.checkFits(bytesOf(plan.record(), plan.job()) + bytes);
        return memory.hold(new Object(), bytes);
    }

    /** Counts a plan against the quota for jobs that are computed ahead. Such a job needs {@link #hold} as well. */
    public MemoryPool.Hold admitAhead(JobPlan plan) {
        return memory.admitAhead(plan.job(), bytesOf(plan.record(), plan.job()));
    }

    public MemoryPool.Hold hold(Checked checked) {
        // A record grows by a few bytes when it is given its snapshot, and the pool wants one size for one job.
        int ofSnapshot = JobRecord.newBuilder()
                .setSnapshot(checked.record().getSnapshot())
                .build()
                .getSerializedSize();
        return memory.hold(checked.job(), bytesOf(checked.record(), checked.job()) - 2L * ofSnapshot);
    }

    /**
     * Refuses a job that makes no sense, or reaches past a halo, by the newest datasets.
     *
     * @param record with a chunk length of 1, it is given no {@link LongChunks}
     * @param snapshot empty for the newest that this node has seen
     * @param checkRead may refuse each dataset that the job names, before anything of it can show in another refusal
     */
    public Checked check(JobRecord record, OptionalLong snapshot, Consumer<DatasetId> checkRead, Duration timeout) {
        try {
            return checkNow(record, snapshot, checkRead);
        } catch (TrixelException e) {
            if (!e.code().isRefusal() || e.code() == ErrorCode.LIMIT_EXCEEDED) {
                throw e;
            }
            // Through another node, a halo may just have been widened, or a dataset created, or dropped and created
            // anew.
            catalog.sync(timeout);
            return checkNow(record, snapshot, checkRead);
        }
    }

    private Checked checkNow(JobRecord submitted, OptionalLong snapshot, Consumer<DatasetId> checkRead) {
        Function<String, Optional<Dataset>> readable = name -> {
            Optional<Dataset> found = catalog.view().dataset(name);
            found.map(Dataset::id).ifPresent(checkRead.andThen(catalog.saves()::checkNotUnsaved));
            return found;
        };
        JobRecord record = submitted.toBuilder()
                .setSnapshot(snapshot.orElseGet(catalog.view()::version))
                .setHasFormat7(Feature.NEWER_PARTIALS.isIn(catalog.view().format()))
                .clearChunkLength()
                .build();
        Job job = memory.parse(
                record.getUser(), record.getSerializedSize(), () -> bind(record, /* isConfirmed= */ false, readable));
        List<String> ids = job.datasets()
                .map(Dataset::id)
                .distinct()
                .map(DatasetId::toString)
                .toList();
        Checked checked = new Checked(
                record.toBuilder().clearDatasets().addAllDatasets(ids).build(), job);
        findReaches(checked);
        job.checkHalos();
        return submitted.getChunkLength() != 1 && LongChunks.maySuit(checked, catalog.view())
                ? withChunkLength(checked)
                : checked;
    }

    private Checked withChunkLength(Checked checked) {
        try (var _ = hold(checked)) {
            int length = LongChunks.lengthFor(draft(checked), catalog.view().federation(), memory.mergeBytes());
            return length == 1
                    ? checked
                    : new Checked(
                            checked.record().toBuilder().setChunkLength(length).build(), checked.job());
        } catch (TrixelException _) {
            // Any length gives the same answer. Whatever refuses the job will do so again when it is planned.
            TrixelException.throwIfInterrupted();
            return checked;
        }
    }

    /** A plan that is not kept, for a job that is not confirmed. */
    public JobPlan draft(Checked checked) {
        return JobPlan.whole(checked.record(), checked.job(), tiling, catalog.view(), memory);
    }

    /** Returns the plan for a guess at a job's record. This node must have seen the snapshot. */
    public JobPlan of(Checked guess) {
        JobPlan plan = draft(guess);
        // A large record's reference leaves out its text, so peers could not plan a guess from it.
        return JobPlan.isSentWhole(guess.record()) ? keep(plan, smallPlans.asMap()) : plan;
    }

    /** Returns the plan that is known for the same record, if there is one. */
    private JobPlan keep(JobPlan plan, Map<JobRecord, JobPlan> cache) {
        return cache.computeIfAbsent(
                JobPlan.referenceTo(plan.record()),
                reference -> weightOf(plan) < MIN_HEAVY_PLAN_BYTES
                        ? plan
                        : heavyPlans.computeIfAbsent(reference, _ -> plan));
    }

    private Optional<JobPlan> find(JobRecord reference, Map<JobRecord, JobPlan> cache) {
        return Optional.ofNullable(cache.get(reference)).or(() -> Optional.ofNullable(heavyPlans.get(reference)));
    }

    public boolean isConfirmed(JobId id) {
        return catalog.view().job(id).isPresent();
    }

    /** A confirmed job's record, which may be large, and must not be kept while waiting. */
    public JobRecord recordOf(JobId id, Duration timeout) {
        return catalog.view()
                .job(id)
                .or(() -> {
                    catalog.sync(timeout);
                    return catalog.view().job(id);
                })
                .orElseThrow(() -> unknown(id));
    }

    public JobPlan ofId(JobId id, Duration timeout) {
        Synopsis synopsis = Synopsis.of(recordOf(id, timeout));
        return isWhole(synopsis.reference()) ? small(synopsis.reference(), timeout) : large(synopsis, timeout);
    }

    /** Returns the plan for a peer's request, which names the job by {@link JobPlan#reference}. */
    public JobPlan ofReference(JobRecord reference) {
        if (!reference.getStage().isEmpty()) {
            return ofReference(reference.toBuilder().clearStage().build()).planOfStage(reference.getStage());
        }
        if (isWhole(reference)) {
            return small(reference, PEER_WAIT);
        }
        JobPlan known = largePlans.get(reference);
        JobPlan plan = known != null ? known : ofId(new JobId(reference.getId()), PEER_WAIT);
        if (plan.snapshot() != reference.getSnapshot()
                || !(reference.getSha256().isEmpty() || reference.equals(plan.reference()))) {
            throw new TrixelException(ErrorCode.DATA_UNAVAILABLE, "This node knows another job under that id.");
        }
        return plan;
    }

    private static boolean isWhole(JobRecord reference) {
        return !reference.getText().isEmpty();
    }

    private JobPlan small(JobRecord record, Duration timeout) {
        return loadOnce(Synopsis.of(record), () -> record, smallPlans.asMap(), timeout);
    }

    private JobPlan large(Synopsis synopsis, Duration timeout) {
        JobId id = new JobId(synopsis.reference().getId());
        return loadOnce(synopsis, () -> catalog.view().job(id).orElseThrow(() -> unknown(id)), largePlans, timeout);
    }

    /** Many calls for a job come at once. The first plans it, and the others wait for that. */
    private JobPlan loadOnce(
            Synopsis synopsis, Supplier<JobRecord> whole, Map<JobRecord, JobPlan> kept, Duration timeout) {
        JobRecord reference = synopsis.reference();
        Optional<JobPlan> known = find(reference, kept);
        if (known.isPresent()) {
            return known.get();
        }
        // Only a node that has seen every commit up to the snapshot can tell "empty" from "missing".
        catalog.awaitVersion(reference.getSnapshot(), timeout);
        // Beforehand, since this may wait for the catalog, and parsing may hold a core.
        Map<String, Dataset> byName = new HashMap<>();
        synopsis.datasets().forEach(id -> byName.put(id.name(), datasets.requireById(id, timeout)));
        Semaphore turn = loads.get(reference.getId());
        InterruptibleWaits.acquire(turn, 1);
        try {
            // A guess at a small job's record may have been planned meanwhile.
            return find(reference, kept).orElseGet(() -> keep(draft(load(synopsis, whole, byName)), kept));
        } finally {
            turn.release();
        }
    }

    private Checked load(Synopsis synopsis, Supplier<JobRecord> whole, Map<String, Dataset> byName) {
        Checked checked = memory.parse(synopsis.user(), synopsis.bytes(), () -> {
            JobRecord record = whole.get();
            return new Checked(
                    record, bind(record, /* isConfirmed= */ true, name -> Optional.ofNullable(byName.get(name))));
        });
        findReaches(checked);
        return checked;
    }

    /** Before the job is shared. Each window or offset walks its grid, so each takes a turn of its own. */
    private void findReaches(Checked checked) {
        if (!checked.job().joins().isEmpty()) {
            try (var _ = hold(checked)) {
                checked.job()
                        .joins()
                        .forEach(join -> memory.step(checked.record().getUser(), join::reach));
            }
        }
    }

    private Job bind(JobRecord record, boolean isConfirmed, Function<String, Optional<Dataset>> datasets) {
        var formats = new JobFormats(
                catalog.view().formatOf(record.getSnapshot()),
                record.getHasFormat7() ? 7 : 6,
                isConfirmed && !record.getHasFormat7());
        return Job.bind(JobSpec.parse(record.getText()).in(formats), record.getRegions(), datasets);
    }

    private TrixelException unknown(JobId id) {
        return new TrixelException(
                ErrorCode.UNKNOWN_JOB,
                "There is no job '%s'. Jobs are kept for %s; check the id, or submit the job again.",
                id,
                Durations.format(catalog.retention().state().policy().jobs().toMillis()));
    }
}
