package org.trixel.node.save;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.state.limits.DatasetCheck;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.SavedDataset;
import org.trixel.catalog.view.CatalogView;
import org.trixel.job.SavedJob;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.result.JobId;
import org.trixel.model.result.ResultBlock;
import org.trixel.node.auth.AccessRole;
import org.trixel.node.auth.Permissions;
import org.trixel.node.auth.Principal;
import org.trixel.node.ingest.IngestServices;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.node.query.plan.JobPlanner;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.ProgressSigns;
import org.trixel.node.rpc.RequestChecks;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.piece.cut.PieceCutter;
import org.trixel.piece.cut.ScratchSpace;
import org.trixel.protocol.DatasetWire;
import org.trixel.protocol.ResultWire;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.FetchRequest;
import org.trixel.protocol.v1.JobRecord;
import org.trixel.protocol.v1.LayoutProto;
import org.trixel.protocol.v1.ResultFrame;
import org.trixel.protocol.v1.SaveProto;
import org.trixel.protocol.v1.SaveRequest;

/**
 * Serves {@code Save}. It fetches a job's result into a {@link ResultSpool}, as a client with the caller's rights would,
 * and ingests that. One commit removes the steps in the job's range, adds the new ones and records the save. A first save
 * creates its dataset only once the result is whole. Any node can do all this again after a failure. Thread-safe.
 */
public record SaveService(
        PeerNetwork network,
        Catalog catalog,
        JobPlanner plans,
        BiConsumer<JobRecord, Runnable> asPartOfJob,
        IngestServices ingests,
        ScratchSpace scratch) {

    /** The catalog keeps each save's text. */
    private static final int MAX_TEXT_CHARACTERS = 1 << 18;

    private static final int MAX_INGESTS = 3;

    /** @param began the catalog's version when the save began. A later drop is not undone. */
    private record Attempt(Principal caller, SaveRequest request, JobPlan plan, SavedJob job, long began) {
        Duration timeout() {
            return Duration.ofMillis(request.getTimeoutMillis());
        }
    }

    public void route(RpcRoutes routes) {
        routes.stream(
                        ClientsGrpc.getSaveMethod(),
                        AccessRole.WRITER,
                        (caller, request, replies) -> save(caller, request, routes, replies))
                .checkedBy(request -> {
                    RequestChecks.checkId("job", request.getJob());
                    RequestChecks.checkName("dataset", request.getDataset());
                    RequestChecks.checkTimeout(request.getTimeoutMillis());
                    RequestChecks.checkDuration("catalog_timeout_millis", request.getCatalogTimeoutMillis());
                });
    }

    private void save(Principal caller, SaveRequest request, RpcRoutes routes, Consumer<ResultFrame> replies) {
        Duration wait = Duration.ofMillis(request.getCatalogTimeoutMillis());
        catalog.requireFormat(Feature.SAVES, "Saving a result", wait);
        // The name may have been dropped or saved under, and rights changed, through other nodes.
        catalog.sync(wait);
        try {
            JobPlan plan = plans.ofId(new JobId(request.getJob()), wait);
            new Permissions(catalog).checkRead(caller, plan.record());
            asPartOfJob.accept(plan.record(), () -> save(caller, request, plan, routes, replies));
        } catch (TrixelException e) {
            if (!e.code().isRefusal()) {
                throw e;
            }
            // A refusal says that nothing was saved, but a cancellation may have come after the commit.
            long version = acknowledged(request).orElseThrow(() -> e);
            long snapshot = catalog.view()
                    .job(new JobId(request.getJob()))
                    .orElseThrow(() -> e)
                    .getSnapshot();
            replies.accept(ResultFrame.newBuilder()
                    .setLayout(LayoutProto.newBuilder().setSnapshot(snapshot))
                    .setSavedVersion(version)
                    .build());
        }
    }

    /** The version that any attempt has committed, once that may be acknowledged. */
    private Optional<Long> acknowledged(SaveRequest request) {
        JobId job = new JobId(request.getJob());
        Optional<Long> committed = catalog.saves().versionOf(request.getDataset(), job);
        committed.ifPresent(version -> catalog.view()
                .dataset(request.getDataset())
                .map(Dataset::id)
                .filter(id -> catalog.saves().versionOf(id, job).isPresent())
                .ifPresent(id -> ingests.awaitSafe(id, version, Duration.ofMillis(request.getCatalogTimeoutMillis()))));
        return committed;
    }

    private void save(
            Principal caller, SaveRequest request, JobPlan plan, RpcRoutes routes, Consumer<ResultFrame> replies) {
        try (var _ = plans.hold(plan)) {
            SavedJob job =
                    SavedJob.of(request.getDataset(), plan.job(), plan.record().getRegions(), plan.hiddenOverlaps());
            Attempt attempt = new Attempt(caller, request, plan, job, beginningOf(plan));
            check(caller, request, plan, job);
            try (FirstSaveGuard guard = new FirstSaveGuard(catalog);
                    ResultSpool result = new ResultSpool(job.stage(), scratch)) {
                routes.answer(caller, ClientsGrpc.getFetchMethod(), fetchOf(request), frame -> {
                    if (frame.hasBlock()) {
                        result.add((ResultBlock.Dense) ResultWire.decode(frame.getBlock()));
                    } else if (frame.hasLayout()) {
                        result.locate(ResultWire.decode(frame.getLayout()));
                    }
                    replies.accept(frame.toBuilder().clearBlock().build());
                });
                long version;
                AtomicLong steps = new AtomicLong();
                try (var _ = new ProgressSigns(
                        ProgressSigns.newTimer(),
                        () -> result.reads() + steps.get(),
                        sign -> replies.accept(
                                ResultFrame.newBuilder().setProgress(sign).build()))) {
                    version = store(attempt, guard, result, steps::incrementAndGet);
                }
                replies.accept(ResultFrame.newBuilder().setSavedVersion(version).build());
            }
        }
    }

    /** The same for all attempts, except in an earlier format, which does not record it. */
    private long beginningOf(JobPlan plan) {
        return Feature.ATOMIC_SAVES.isIn(catalog.view().format())
                ? catalog.saves().beginningOf(plan.record())
                : catalog.view().version();
    }

    private static FetchRequest fetchOf(SaveRequest request) {
        return FetchRequest.newBuilder()
                .setJob(request.getJob())
                .setAcceptsPacked(true)
                .setAcceptsFloatPlanes(true)
                .setTimeoutMillis(request.getTimeoutMillis())
                .setCatalogTimeoutMillis(request.getCatalogTimeoutMillis())
                .setAgeMillis(request.getAgeMillis())
                .build();
    }

    /** Whatever can be refused before the job is computed. */
    private void check(Principal caller, SaveRequest request, JobPlan plan, SavedJob job) {
        if (plan.record().getText().length() > MAX_TEXT_CHARACTERS) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "A job that is saved may have %,d characters. Put its regions in a file.",
                    MAX_TEXT_CHARACTERS);
        }
        int layers = job.stage().dataset().schema().layerCount();
        if (layers > PieceCutter.MAX_LAYERS) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The result has %,d values for each cell and step, and a dataset may have %,d. Save fewer entries, classes or regions under each name.",
                    layers,
                    PieceCutter.MAX_LAYERS);
        }
        job.checkWholePeriods(job.origin(), new SaveDescriber(catalog.view(), plan)::hasCells);
        var _ = DatasetCheck.decode(creationOf(request, plan, job));
        Optional<Dataset> target = existing(caller, job);
        long lastSave = target.flatMap(dataset -> catalog.saves().of(dataset.id()))
                .map(SavedDataset::getLastVersion)
                .orElse(0L);
        if (lastSave > request.getSeenVersion()
                && target.flatMap(dataset -> catalog.saves().versionOf(dataset.id(), plan.id()))
                        .isEmpty()) {
            throw new TrixelException(
                    ErrorCode.WRITE_CONFLICT,
                    "Others keep saving dataset '%s'. Try again, or stop them first.",
                    request.getDataset());
        }
    }

    /** The dataset of the job's name, if there is one. Refuses one that the job may not be saved as. */
    private Optional<Dataset> existing(Principal caller, SavedJob job) {
        Optional<Dataset> found = catalog.view().dataset(job.stage().name());
        found.ifPresent(dataset -> {
            new Permissions(catalog).checkWrite(caller, dataset.id());
            SavedDataset first = catalog.saves()
                    .of(dataset.id())
                    .orElseThrow(() -> new TrixelException(
                            ErrorCode.DATASET_EXISTS,
                            "Dataset '%s' exists, and was not made by --save. Choose another name.",
                            dataset.name()));
            if (!isSameJob(dataset, first, job) || !job.fits(dataset.schema())) {
                throw new TrixelException(
                        ErrorCode.BAD_JOB,
                        "Dataset '%s' was saved by a job that differs from this one in more than its 'time'. See that with"
                                + " 'trixel dataset show %1$s --json', or choose another name.",
                        dataset.name());
            }
            if (job.hasOverlapsUnknownTo(dataset.schema())) {
                throw new TrixelException(
                        ErrorCode.BAD_JOB,
                        "The amounts in this result overlap, which the first save of dataset '%s' did not show, so jobs could add them up. Drop it and save the whole range, or choose another name.",
                        dataset.name());
            }
            if (job.pairsByMeaning()) {
                checkLevelsPairAlike(dataset, job);
            }
            job.checkInStepWith(first.getOrigin());
        });
        return found;
    }

    private boolean isSameJob(Dataset dataset, SavedDataset first, SavedJob job) {
        return first.getFingerprint().equals(job.fingerprint())
                || catalog.saves().liveSaves(dataset.id(), catalog.view().version()).stream()
                        .limit(1)
                        .flatMap(listed -> catalog.saves().jobOf(dataset.id(), listed).stream())
                        .anyMatch(save -> job.isButForEmptyPeriods(save.getText()));
    }

    private void checkLevelsPairAlike(Dataset dataset, SavedJob job) {
        CatalogView view = catalog.view();
        boolean isByNumber = job.stage().job().formats().isBeforeFormat9();
        if (catalog.saves().liveSaves(dataset.id(), view.version()).stream()
                .flatMap(listed -> catalog.saves().jobOf(dataset.id(), listed).stream())
                .anyMatch(save -> (view.formatOf(save.getSnapshot()) < 9) != isByNumber)) {
            throw new TrixelException(
                    ErrorCode.BAD_JOB,
                    "Release 0.3 paired this job's levels by their numbers, and later ones pair them by their labels, so"
                            + " dataset '%s' would mix the two. Drop it and save the whole range, or choose another name.",
                    dataset.name());
        }
    }

    private static Command.Create creationOf(SaveRequest request, JobPlan plan, SavedJob job) {
        Dataset stage = job.stage().dataset();
        return Command.Create.newBuilder()
                .setRequest(plan.id().text())
                .setDataset(DatasetWire.encode(
                        new Dataset(stage.name(), stage.schema(), Halo.DEFAULT, stage.readerOptions())
                                .with(
                                        request.hasAxes()
                                                ? stage.metadata().withAxesOf(DatasetWire.decode(request.getAxes()))
                                                : stage.metadata())
                                .with(job.stage().tileSize(plan.tilings()))))
                .setSaved(SavedDataset.newBuilder()
                        .setFingerprint(job.fingerprint())
                        .setOrigin(job.origin())
                        .addAllInputs(plan.record().getDatasetsList()))
                .build();
    }

    private long store(Attempt attempt, FirstSaveGuard guard, ResultSpool result, Runnable onProgress) {
        SaveRequest request = attempt.request();
        // An earlier attempt may have been committed, and its dataset dropped since.
        Optional<Long> earlier = acknowledged(request);
        if (earlier.isPresent()) {
            return earlier.get();
        }
        for (int tries = 1; ; tries++) {
            try {
                Dataset dataset = target(attempt);
                guard.watch(dataset.id());
                long version = catalog.saves()
                        .versionOf(dataset.id(), attempt.plan().id())
                        .orElseGet(() -> ingest(attempt, dataset, result, onProgress));
                ingests.awaitSafe(dataset.id(), version, Duration.ofMillis(request.getCatalogTimeoutMillis()));
                return version;
            } catch (TrixelException e) {
                // Too many of its copies were lost meanwhile; or another first save has just created the dataset, or
                // given it up.
                if (tries == MAX_INGESTS
                        || !(e.code() == ErrorCode.STALE_INGEST
                                || e.code() == ErrorCode.DATASET_EXISTS
                                || e.code() == ErrorCode.UNKNOWN_DATASET)) {
                    throw e.afterLastAttempt();
                }
            }
        }
    }

    private long ingest(Attempt attempt, Dataset dataset, ResultSpool result, Runnable onProgress) {
        result.describeAs(dataset.schema());
        SaveProto save = new SaveDescriber(catalog.view(), attempt.plan()).describe(dataset);
        return attempt.caller()
                .acting(
                        "run --save",
                        dataset.name(),
                        () -> ingests.save(
                                dataset,
                                result,
                                save,
                                attempt.request().getSeenVersion(),
                                attempt.plan().record().getUser(),
                                attempt.timeout(),
                                onProgress));
    }

    private Dataset target(Attempt attempt) {
        String name = attempt.request().getDataset();
        return existing(attempt.caller(), attempt.job())
                .or(() -> catalog.saves().wasDroppedAfter(attempt.began(), name) ? Optional.empty() : create(attempt))
                .orElseThrow(() -> new TrixelException(
                        ErrorCode.UNKNOWN_DATASET,
                        "Dataset '%s' was dropped while it was saved. Save it again.",
                        name));
    }

    private Optional<Dataset> create(Attempt attempt) {
        SavedJob job = attempt.job();
        return attempt.caller().acting("dataset create", job.stage().name(), () -> {
            catalog.createSaved(creationOf(attempt.request(), attempt.plan(), job), attempt.timeout());
            return existing(attempt.caller(), job);
        });
    }
}
