package org.trixel.node.query.coordinator;

import static java.util.function.Predicate.not;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.trixel.catalog.Catalog;
import org.trixel.job.text.JobTextParser;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.result.JobId;
import org.trixel.model.result.ResultLayout;
import org.trixel.model.result.SnapshotName;
import org.trixel.model.tile.Tile;
import org.trixel.node.auth.Permissions;
import org.trixel.node.query.plan.CostEstimate;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.node.query.plan.JobPlanner;
import org.trixel.node.query.plan.PlanMemory;
import org.trixel.node.query.plan.SiteBoundWork;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.scheduler.memory.MemoryPool;
import org.trixel.protocol.HeaderWire;
import org.trixel.protocol.ResultWire;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.Chunking;
import org.trixel.protocol.v1.Explanation;
import org.trixel.protocol.v1.FetchRequest;
import org.trixel.protocol.v1.JobRecord;
import org.trixel.protocol.v1.LayoutProto;
import org.trixel.protocol.v1.SubmitRequest;

/**
 * Admission control for jobs, and the first step of each at its coordinator. It checks the job's text against the
 * datasets, and <em>confirms</em> the job by writing its record to the catalog, which fixes its snapshot. A small run's
 * comes from a quorum read instead, and its record follows, unless its client needs the id at once. It then
 * refuses the job if its estimated result or cross-site bytes pass the {@link JobLimits}. Confirming is idempotent: a
 * repeat with the same id gets the first snapshot. It also answers {@code Explain}, which estimates a job without
 * confirming it. Thread-safe.
 */
public final class JobAdmission {
    /** In an array, in a message, and in that message's bytes. */
    private static final long BYTES_PER_AXIS_VALUE = 3 * Double.BYTES;

    /** Its objects in a layout. Their strings are the job's and the dataset's own. */
    private static final long BYTES_PER_ENTRY = 128;

    private static final long BYTES_PER_LISTED_CHUNK = 80;

    private static final Duration TIME_TO_FIND_DEAD = Duration.ofMillis(300);
    private static final Duration TIME_TO_FIND_FROZEN = Duration.ofSeconds(4);

    private final PeerNetwork network;
    private final Catalog catalog;
    private final JobPlanner plans;
    private final PlanMemory memory;
    private final JobLimits limits;
    private final CrossSiteEstimator crossSite;
    private final NearLimitPolicy nearLimit;

    public JobAdmission(PeerNetwork network, Catalog catalog, JobPlanner plans, PlanMemory memory, JobLimits limits) {
        this.memory = memory;
        this.network = network;
        this.catalog = catalog;
        this.plans = plans;
        this.limits = limits;
        crossSite = new CrossSiteEstimator(network, catalog.view());
        nearLimit = new NearLimitPolicy(crossSite, memory, limits);
    }

    NearLimitPolicy nearLimit() {
        return nearLimit;
    }

    /**
     * Fixes the job's snapshot, and returns its plan. The catalog then has its record, unless the request lets that follow.
     *
     * @param beforeWrite is told the record that the log will have if no commit comes first, and may refuse it
     */
    JobPlan confirm(SubmitRequest request, JobCaller caller, Consumer<JobPlanner.Checked> beforeWrite) {
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        OptionalLong snapshot = askedSnapshot(request, timeout);
        boolean mayRead = request.getMayRecordLater() && !request.getDetached();
        // A repeat keeps the first confirmation, whatever has been dropped or has expired since.
        while (!plans.isConfirmed(new JobId(request.getId()))) {
            JobPlanner.Checked checked = plans.check(record(request), snapshot, datasetCheck(request, caller), timeout);
            JobRecord record = checked.record();
            try (var _ = plans.hold(checked)) {
                checkSnapshotId(request, checked);
                refuseIfTooLargeForClient(request, checked);
                if (request.getDetached()) {
                    refuseBeforeListing(checked, snapshot, caller, timeout);
                }
                beforeWrite.accept(checked);
                Optional<JobPlan> read =
                        mayRead ? confirmByReading(request, snapshot, checked, caller) : Optional.empty();
                if (read.isPresent()) {
                    return admit(read.get(), caller);
                }
                catalog.confirm(record, snapshot, timeout);
            } catch (TrixelException e) {
                // If this node was behind on a drop, it is no longer, and the name may stand for a new dataset.
                if (e.code() != ErrorCode.UNKNOWN_DATASET
                        || plans.check(record, snapshot, caller::checkRead, timeout)
                                .record()
                                .getDatasetsList()
                                .equals(record.getDatasetsList())) {
                    throw e;
                }
            }
        }
        JobPlan plan = plans.ofId(new JobId(request.getId()), timeout);
        // This node has now seen every restriction that came before the job.
        checkOpenTo(caller, plan);
        checkLimitsAfresh(plan);
        checkSameJob(request, snapshot, plan.record());
        checkClientLimit(request, plan);
        return admit(plan, caller);
    }

    private static JobPlan admit(JobPlan plan, JobCaller caller) {
        JobLog.confirmed(plan.record());
        caller.admitted(plan.record());
        return plan;
    }

    /**
     * Fixes a small job's snapshot by a quorum read, and leaves its record to be written meanwhile. Empty if the job must be
     * written first after all, which also makes any refusal the log's.
     */
    private Optional<JobPlan> confirmByReading(
            SubmitRequest request, OptionalLong snapshot, JobPlanner.Checked guess, JobCaller caller) {
        try {
            if (!isSmall(guess) || !needsNoPin(guess) || !catalog.syncByQuorum()) {
                return Optional.empty();
            }
            // Anew, since this node has only now seen every drop and revocation that came before the job.
            Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
            JobPlanner.Checked checked = plans.check(record(request), snapshot, datasetCheck(request, caller), timeout);
            checkSnapshotId(request, checked);
            JobPlan plan = guessed(checked);
            checkClientLimit(request, plan);
            return isSmall(checked)
                            && needsNoPin(checked)
                            && !plans.isConfirmed(plan.id())
                            && catalog.confirmLater(plan.record())
                    ? Optional.of(plan)
                    : Optional.empty();
        } catch (TrixelException e) {
            if (e.code() == ErrorCode.CANCELLED) {
                throw e;
            }
            TrixelException.throwIfInterrupted();
            return Optional.empty();
        }
    }

    /** Whether its snapshot will be offered, and so not be collected, for as long as its record may be on its way. */
    private boolean needsNoPin(JobPlanner.Checked job) {
        return job.record().getSnapshot() == catalog.view().version()
                && catalog.retention().state().policy().versions().compareTo(Catalog.MAX_LATE_RECORD_WAIT) > 0;
    }

    /** The nodes that serve stripes look the job up by its id, and so need its record. */
    private boolean isSmall(JobPlanner.Checked job) {
        JobPlan plan = plans.of(job);
        return JobPlan.isSentWhole(job.record())
                && ChunkStreams.shareOf(plan).isSmall()
                && !ResultPath.gainsFor(plan.estimate(), /* siteCores= */ 1).hasStripes();
    }

    /** A client may have written a dataset's box and levels into the job, which would read only a part of another. */
    private static Consumer<DatasetId> datasetCheck(SubmitRequest request, JobCaller caller) {
        return dataset -> {
            caller.checkRead(dataset);
            if (request.getGenerationsOrDefault(dataset.name(), dataset.generation()) != dataset.generation()) {
                throw new TrixelException(
                        ErrorCode.UNKNOWN_DATASET,
                        "Dataset '%s' has been dropped, and another has its name. Take that one from the store.",
                        dataset.name());
            }
        };
    }

    /** A detached job that is in the log is listed, and is computed when anyone asks for its state. */
    private void refuseBeforeListing(
            JobPlanner.Checked guess, OptionalLong snapshot, JobCaller caller, Duration timeout) {
        try {
            checkLimitsOf(guess);
        } catch (TrixelException e) {
            if (!e.code().isRefusal()) {
                throw e;
            }
            catalog.sync(timeout);
            checkLimitsOf(plans.check(guess.record(), snapshot, caller::checkRead, timeout));
        }
    }

    private void checkLimitsOf(JobPlanner.Checked guess) {
        var _ = guessed(guess);
    }

    /** Before the job is written. This node may be behind, so any other refusal is for the log to make. */
    private void refuseIfTooLargeForClient(SubmitRequest request, JobPlanner.Checked guess) {
        if (request.hasMaxResultBytes()) {
            JobPlan plan;
            try {
                plan = guessed(guess);
            } catch (TrixelException _) {
                return;
            }
            checkClientLimit(request, plan);
        }
    }

    private static void checkClientLimit(SubmitRequest request, JobPlan plan) {
        if (request.hasMaxResultBytes() && plan.estimate().resultBytes() > request.getMaxResultBytes()) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The result would take %,d bytes, and max_bytes is %,d. Raise that, select less, or use open() or"
                            + " download().",
                    plan.estimate().resultBytes(),
                    request.getMaxResultBytes());
        }
    }

    private OptionalLong askedSnapshot(SubmitRequest request, Duration timeout) {
        if (!request.getSnapshotId().isEmpty()) {
            return OptionalLong.of(catalog.resolveSnapshot(request.getSnapshotId(), timeout));
        }
        return request.hasSnapshot() ? OptionalLong.of(request.getSnapshot()) : OptionalLong.empty();
    }

    private static Optional<SnapshotName> fullName(SubmitRequest request) {
        return Optional.of(request.getSnapshotId())
                .filter(not(String::isEmpty))
                .map(SnapshotName::parse)
                .filter(SnapshotName::isFull);
    }

    private void checkSnapshotId(SubmitRequest request, JobPlanner.Checked checked) {
        fullName(request)
                .ifPresent(name ->
                        catalog.view().checkSnapshotId(name, checked.job().datasetsOfAxes()));
    }

    /** Otherwise a client that used an id twice would be given the first job's answer for its second. */
    private static void checkSameJob(SubmitRequest request, OptionalLong snapshot, JobRecord confirmed) {
        if (!request.getText().equals(confirmed.getText())
                || !request.getRegions().equals(confirmed.getRegions())
                || snapshot.orElse(confirmed.getSnapshot()) != confirmed.getSnapshot()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "Another job has the id %s. Draw a new id for each job.", request.getId());
        }
    }

    /**
     * Returns a confirmed job's plan. An estimate of bytes may change with the layout of the data and with the nodes that
     * are up, so none refuses a job here. Those limits hold for the bytes as they are sent. Nor does the tile map refuse one.
     */
    JobPlan admitted(JobId id, JobCaller caller, Duration timeout) {
        JobPlan plan = plans.ofId(id, timeout);
        checkOpenTo(caller, plan);
        if (!plan.job().grouping().isSparse()) {
            limits.checkResult(plan.estimate().resultBytes());
        }
        checkStagesAndVisits(plan);
        caller.admitted(plan.record());
        return plan;
    }

    private void checkOpenTo(JobCaller caller, JobPlan plan) {
        new Permissions(catalog)
                .afterCatchingUpIfRefused(
                        () -> plan.record().getDatasetsList().forEach(id -> caller.checkRead(DatasetId.parse(id))));
        catalog.view().checkNotCancelled(plan.id());
    }

    /** Returns when this node has heard of the job, or after so long. */
    void awaitConfirmed(JobId id, Duration time) {
        for (IdleTimeout wait = new IdleTimeout(time); !plans.isConfirmed(id) && !wait.isOver(); ) {
            InterruptibleWaits.sleep(time.dividedBy(100));
        }
    }

    /** Returns the plan for a {@link SpeculativeStart}, whose record is not in the log yet, and may never be. */
    JobPlan guessed(JobPlanner.Checked guess) {
        catalog.retention().check(guess.record());
        JobPlan plan = plans.of(guess);
        checkLimitsAfresh(plan);
        return plan;
    }

    /** The plan of a small job that works for a confirmed one, on its datasets and at its snapshot. */
    JobPlan helperOf(JobPlan plan, String text) {
        return plans.ofReference(plan.record().toBuilder()
                .setText(text)
                .clearRegions()
                .clearDetached()
                .build());
    }

    long planningSteps() {
        return memory.steps();
    }

    /** Counts a plan as in use. */
    MemoryPool.Hold hold(JobPlan plan) {
        return plans.hold(plan);
    }

    MemoryPool.Hold admitAhead(JobPlan plan) {
        return plans.admitAhead(plan);
    }

    /**
     * Counts the memory that a fetch keeps for as long as its client takes: the layout if it asks for that, and the chunks that it
     * lists.
     */
    MemoryPool.Hold holdFetch(JobPlan plan, FetchRequest request) {
        return plans.holdBeside(
                plan,
                (request.getOmitLayout() ? 0 : BYTES_PER_AXIS_VALUE * plan.job().axisValues())
                        + BYTES_PER_ENTRY * plan.job().entries().size()
                        + BYTES_PER_LISTED_CHUNK
                                * (request.getDoneChunksCount()
                                        + request.getOnly().getIndicesCount()));
    }

    /** Encodes the result's axes and entries. The caller must have called {@link #holdFetch}. */
    LayoutProto layout(JobPlan plan, FetchRequest request, UnaryOperator<ResultLayout> completion) {
        Map<String, Long> overlaps = plan.hiddenOverlaps();
        return memory.step(plan.record().getUser(), () -> {
            ResultLayout layout = completion.apply(
                    plan.job().layout(plan.snapshot(), overlaps).withSnapshotId(plan.snapshotId()));
            LayoutProto message = ResultWire.encode(layout);
            if (request.getWantsReaches()) {
                message = CellReaches.addedTo(message, plan.job().spaceGroups());
            }
            return request.getWantsHeader() ? withHeader(message, layout) : message;
        });
    }

    /** The header has a curvilinear grid's positions too, and one message could not hold them twice. */
    private static LayoutProto withHeader(LayoutProto message, ResultLayout layout) {
        LayoutProto.Builder whole = message.toBuilder().setHeader(HeaderWire.encode(layout));
        whole.getAxesBuilderList().stream()
                .filter(LayoutProto.Axis.Builder::hasCurvilinear)
                .forEach(axis -> axis.getCurvilinearBuilder().clearLatitudes().clearLongitudes());
        return whole.build();
    }

    Chunking chunking(JobPlan plan) {
        return memory.step(plan.record().getUser(), () -> ChunkSelection.describe(plan.chunks()));
    }

    Explanation explain(SubmitRequest request, JobCaller caller) {
        if (request.getWantsDocument()) {
            String document = memory.parse(
                    request.getUser(), request.getSerializedSize(), () -> JobTextParser.asJson(request.getText()));
            return Explanation.newBuilder().setDocument(document).build();
        }
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        catalog.sync(timeout);
        OptionalLong snapshot = askedSnapshot(request, timeout);
        JobPlanner.Checked checked = plans.check(record(request), snapshot, datasetCheck(request, caller), timeout);
        checkSnapshotId(request, checked);
        catalog.retention().check(checked.record());
        try (var _ = plans.hold(checked)) {
            JobPlan plan = plans.draft(checked);
            CostEstimate estimate = plan.estimate();
            estimateStages(plan);
            return memory.walk(request.getUser(), () -> explain(plan, estimate));
        }
    }

    private Explanation explain(JobPlan plan, CostEstimate estimate) {
        long crossSiteBytes = crossSite.bytesOf(plan);
        long tiles = 0;
        SortedSet<String> nodes = new TreeSet<>();
        for (Tile tile : plan.tiles()) {
            tiles++;
            crossSite.workers(tile).forEach(node -> nodes.add(node.name()));
        }
        Explanation.Builder explanation = Explanation.newBuilder()
                .setSnapshot(plan.snapshot())
                .setSnapshotId(plan.snapshotId())
                .setTiles(tiles)
                .addAllNodes(nodes)
                .setCells(estimate.cells() / plan.job().formulas().loops().visits())
                .setChunks(plan.chunks().size())
                .setResultBytes(estimate.resultBytes())
                .setHaloBytes(estimate.haloBytes())
                .setCrossSiteBytes(crossSiteBytes);
        try {
            limits.checkResult(estimate.resultBytes());
            checkStagesAndVisits(plan);
            SiteBoundWork.of(plan).checkSomeSiteIn(catalog.view().tileMap());
            checkCrossSite(plan, crossSiteBytes);
        } catch (TrixelException e) {
            explanation.setRefusal(e.getMessage());
        }
        return explanation.build();
    }

    /** Most jobs would be within the limit between sites even if all their work were remote. */
    private boolean mayPassLimit(JobPlan plan) {
        return crossSite.mostBytesOf(plan) > limits.crossSiteBytes() || nearLimit.mayRefuse(plan);
    }

    /** For a job that has not begun. A submission returns at once, so it waits only to find dead holders, not frozen ones. */
    private void checkLimitsAfresh(JobPlan plan) {
        if (mayPassLimit(plan)) {
            crossSite.checkHolders(plan.record().getDetached() ? TIME_TO_FIND_DEAD : TIME_TO_FIND_FROZEN);
        }
        checkLimits(plan);
    }

    /** Beforehand, since each estimate takes a turn of its own on a core. */
    private static void estimateStages(JobPlan plan) {
        for (JobPlan each : plan.withInputs()) {
            var _ = each.estimate();
            var _ = each.isUnreduced();
        }
    }

    private void checkStagesAndVisits(JobPlan plan) {
        estimateStages(plan);
        Federation federation = catalog.view().federation();
        JobLimits.checkVisits(plan);
        JobLimits.checkTemporarySpace(plan, federation.members().size());
    }

    private void checkLimits(JobPlan plan) {
        limits.checkResult(plan.estimate().resultBytes());

        checkStagesAndVisits(plan);
        SiteBoundWork.of(plan).checkSomeSiteIn(catalog.view().tileMap());
        if (mayPassLimit(plan)) {
            checkCrossSite(plan, memory.step(plan.record().getUser(), () -> crossSite.bytesOf(plan)));
        }
    }

    private void checkCrossSite(JobPlan plan, long estimate) {
        limits.checkCrossSite(estimate);
        nearLimit.checkAtAdmission(plan, estimate);
    }

    private JobRecord record(SubmitRequest request) {
        return JobRecord.newBuilder()
                .setSnapshotId(fullName(request)
                        .filter(name -> !name.toString().equals(catalog.view().snapshotId(name.version())))
                        .map(SnapshotName::toString)
                        .orElse(""))
                .setUser(request.getUser())
                .setId(request.getId())
                .setText(request.getText())
                .setRegions(request.getRegions())
                .setHome(network.self().name())
                .setDetached(request.getDetached())
                .build();
    }
}
