package org.trixel.node.ingest;

import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.state.limits.CommandLimits;
import org.trixel.catalog.view.IngestState;
import org.trixel.ingest.IngestLease;
import org.trixel.ingest.IngestPipeline;
import org.trixel.ingest.slab.SlabSource;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.user.UserNames;
import org.trixel.node.auth.Permissions;
import org.trixel.node.auth.Principal;
import org.trixel.node.data.DatasetLookup;
import org.trixel.node.rpc.DuplexStream;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.memory.IngestMemory;
import org.trixel.piece.cut.CutterLimits;
import org.trixel.piece.cut.HaloCost;
import org.trixel.piece.cut.ScratchSpace;
import org.trixel.protocol.rpc.LocalHealth;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.Committed;
import org.trixel.protocol.v1.IngestReply;
import org.trixel.protocol.v1.IngestRequest;
import org.trixel.protocol.v1.IngestRequest.StepCase;
import org.trixel.protocol.v1.SaveProto;

/**
 * The coordinator of an ingest, which serves the {@code Clients.Ingest} stream. It reserves memory, receives
 * plain cells from the client in slabs, and runs an {@link IngestPipeline} on this node to cut and replicate them. It
 * commits only after asking the client once more, so that an ingest whose client has given up cannot overwrite a newer
 * one. {@code docs/guide/streaming-ingest.md} describes the exchange. If the cells are a part of a bulk ingest, it
 * stages their manifest instead, and leaves the commit to a {@link BulkIngestService}.
 *
 * <p>The client sees no piece, receipt or manifest, so it can falsify none. Each call is one attempt, under an ingest
 * id that this node draws, so no call can write under another's id. Thread-safe.
 */
final class StreamingIngestService {
    private static final Logger LOG = LoggerFactory.getLogger(StreamingIngestService.class);
    private static final Duration SLOW = Duration.ofSeconds(3);
    private static final int PARCELS_IN_FLIGHT = 4;

    /** On busy nodes a parcel takes seconds to reach all its holders. The memory plan bounds their bytes too. */
    private static final int PARCELS_IN_FLIGHT_OF_A_PART = 8;

    private static final long MIN_CELLS_OF_A_SAVED_STEP = 1024;
    private static final Duration START_TIMEOUT = Duration.ofSeconds(20);

    private final Catalog catalog;
    private final DatasetLookup datasets;
    private final BatchVerifier verifier;
    private final ParcelReplicator replicator;
    private final IngestCommitter committer;
    private final Acknowledgements acknowledgements;
    private final CpuScheduler cpu;
    private final IngestMemory memory;
    private final ScratchSpace scratch;
    private final LocalHealth health;
    private final Duration renewalPeriod;

    StreamingIngestService(
            Catalog catalog,
            DatasetLookup datasets,
            BatchVerifier verifier,
            ParcelReplicator replicator,
            IngestCommitter committer,
            Acknowledgements acknowledgements,
            CpuScheduler cpu,
            IngestMemory memory,
            ScratchSpace scratch,
            LocalHealth health,
            Duration renewalPeriod) {
        this.health = health;
        this.catalog = catalog;
        this.datasets = datasets;
        this.verifier = verifier;
        this.replicator = replicator;
        this.committer = committer;
        this.acknowledgements = acknowledgements;
        this.cpu = cpu;
        this.memory = memory;
        this.scratch = scratch;
        this.renewalPeriod = renewalPeriod;
    }

    void serve(Principal caller, DuplexStream<IngestRequest, IngestReply> call) {
        IngestRequest first = call.poll(START_TIMEOUT)
                .orElseThrow(() -> new TrixelException(ErrorCode.NODE_UNREACHABLE, "An ingest did not start in time."));
        IngestRequest.Start start = expect(first, StepCase.START).getStart().toBuilder()
                .setUser(UserNames.shareOf(caller.user(), first.getStart().getUser()))
                .build();
        new Permissions(catalog).checkWrite(caller, datasetId(start));
        NodeIngestCalls calls = new NodeIngestCalls(
                catalog,
                verifier,
                replicator,
                committer,
                health,
                Duration.ofMillis(start.getTimeoutMillis()),
                Duration.ofMillis(start.getWaitedMillis()),
                !start.getBulkIngest().isEmpty());
        if (start.getReplace()) {
            calls.replaceExperiments();
        }
        if (!start.getBulkIngest().isEmpty()) {
            call.reply(IngestReply.newBuilder()
                    .setStored(storePart(start, call, calls))
                    .build());
            return;
        }
        Committed outcome = settleEarlierAttempt(start, calls).orElseGet(() -> attempt(caller, start, call, calls));
        call.reply(IngestReply.newBuilder()
                .setCommitted(IngestReply.Committed.newBuilder()
                        .setVersion(outcome.getVersion())
                        .setReplaced(outcome.getReplaced()))
                .build());
    }

    /** As {@link IngestServices#save}. Its cells are on this node already. */
    long save(
            Dataset dataset,
            CellSource result,
            SaveProto save,
            long seenVersion,
            String user,
            Duration timeout,
            Runnable onProgress) {
        NodeIngestCalls calls = new NodeIngestCalls(
                catalog, verifier, replicator, committer, health, timeout, Duration.ZERO, /* isBulk= */ false);
        calls.commitAsOf(seenVersion);
        calls.commitAsSave(save);
        calls.reportProgressTo(onProgress);
        HaloCost halo = new HaloCost(
                dataset.schema(),
                dataset.ingestHalo(),
                catalog.view().federation().tilings().of(dataset));
        // However few its cells, each tile in their extents gets a piece, and so a place in the manifest.
        long cells = Math.max(MIN_CELLS_OF_A_SAVED_STEP, (long) result.rows() * result.columns())
                * result.units().size();
        IngestMemoryPlan memoryPlan = IngestMemoryPlan.of(dataset, cells, (int) halo.copies(), memory.maxBytes());
        try (var _ = memory.reserve(user, memoryPlan.bytes(), timeout);
                IngestPipeline pipeline = newPipeline(dataset, memoryPlan, calls, Optional.empty())) {
            pipeline.add(result);
            pipeline.finish();
            return pipeline.commit().getVersion();
        }
    }

    /**
     * Fences the attempt that a client is failing over from, by aborting it. If its commit reached the log first, the
     * commit stands, and this returns its outcome.
     */
    private Optional<Committed> settleEarlierAttempt(IngestRequest.Start start, NodeIngestCalls calls) {
        if (start.getEarlierAttempt().isEmpty()) {
            return Optional.empty();
        }
        UUID earlier = UUID.fromString(start.getEarlierAttempt());
        calls.abort(earlier, calls.maxWait());
        if (catalog.ingests().isCommittedElsewhere(earlier, datasetId(start))) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "'earlier_attempt' is not of an ingest into dataset '%s'. Nothing was ingested. Set it"
                            + " only to fail over.",
                    start.getDataset());
        }
        Optional<Committed> outcome = catalog.ingests().outcomeOf(earlier);
        outcome.ifPresent(_ -> acknowledgements.awaitIngest(earlier, Optional.empty(), calls.maxWait()));
        return outcome;
    }

    private Committed attempt(
            Principal caller,
            IngestRequest.Start start,
            DuplexStream<IngestRequest, IngestReply> call,
            NodeIngestCalls calls) {
        return cut(
                start,
                call,
                calls,
                Optional.empty(),
                (requests, pipeline, namesakes) -> caller.acting(
                        "ingest", start.getDataset(), () -> commit(requests, pipeline, namesakes, call, calls)));
    }

    /** While it runs, a part keeps its whole ingest alive. */
    private IngestReply.Stored storePart(
            IngestRequest.Start start, DuplexStream<IngestRequest, IngestReply> call, NodeIngestCalls calls) {
        catalog.requireFormat(Feature.BULK_INGESTS, "A bulk ingest", calls.maxWait());
        UUID ingest = BulkIngestService.idOf(start.getBulkIngest());
        if (!(catalog.ingests().stateOf(ingest) instanceof IngestState.Open)) {
            throw new TrixelException(
                    ErrorCode.STALE_INGEST,
                    "The ingest has ended, or was silent for too long, so it takes no more parts.");
        }
        UUID part = UUID.randomUUID();
        IngestPipeline.PageSink pages = (page, pagesOfPart) ->
                committer.stage(ingest, part, calls.completed(page), pagesOfPart, calls.maxWait());
        try (var _ = new IngestLease(calls::renew, calls::abort, ingest, renewalPeriod)) {
            return cut(start, call, calls, Optional.of(pages), (_, pipeline, namesakes) -> {
                // The commit would refuse it too, but only after all other parts.
                namesakes.ifPresent(check -> check.run(calls.maxWait()));
                pipeline.stage();
                return IngestReply.Stored.newBuilder()
                        .setPart(part.toString())
                        .setCells(pipeline.cells())
                        .setDropped(pipeline.dropped())
                        .setBytes(pipeline.bytes())
                        .build();
            });
        }
    }

    /** What is done with a stream's cells once they have their copies. */
    private interface Ending<T> {
        T run(SlowClientGuard requests, IngestPipeline pipeline, Optional<NamesakeCheck> namesakes);
    }

    private <T> T cut(
            IngestRequest.Start start,
            DuplexStream<IngestRequest, IngestReply> call,
            NodeIngestCalls calls,
            Optional<IngestPipeline.PageSink> pages,
            Ending<T> ending) {
        Dataset dataset = datasets.requireById(datasetId(start), calls.maxWait());
        catalog.saves().checkTakesIngests(dataset.id());
        HaloCost halo = new HaloCost(
                dataset.schema(),
                dataset.ingestHalo(),
                catalog.view().federation().tilings().of(dataset));
        IngestMemoryPlan memoryPlan =
                IngestMemoryPlan.of(dataset, start.getMaxCells(), (int) halo.copies(), memory.maxBytes());
        try (IngestMemory.Reservation reservation = pages.isPresent()
                        ? memory.reserveForPart(start.getUser(), memoryPlan.bytes(), calls.maxWait())
                        : memory.reserve(
                                start.getUser(),
                                memoryPlan.bytes(),
                                start.getWillNotWait() ? Duration.ZERO : calls.maxWait());
                IngestPipeline pipeline = newPipeline(dataset, memoryPlan, calls, pages)) {
            calls.stages().ended("memory");
            call.reply(IngestReply.newBuilder()
                    .setAccepted(IngestReply.Accepted.newBuilder().setTakesCompactLayers(true))
                    .build());
            SlowClientGuard requests = new SlowClientGuard(call, reservation::isContended);
            receiveCells(requests, pipeline, limitsOf(memoryPlan), start);
            calls.stages().ended("cells");
            pipeline.finish();
            calls.stages().ended("copies");
            NestedStepCheck.run(catalog, dataset, pipeline.ingestUnits(), calls.maxWait());
            Optional<NamesakeCheck> namesakes = start.getReplace()
                    ? Optional.empty()
                    : Optional.of(new NamesakeCheck(
                            catalog,
                            dataset,
                            pipeline::forEachGranule,
                            () -> Stream.of(pipeline.boundedSteps().toList()),
                            () -> Stream.of(pipeline.units())));
            return ending.run(requests, pipeline, namesakes);
        } finally {
            LOG.atLevel(calls.stages().hasTakenOver(SLOW) ? Level.INFO : Level.DEBUG)
                    .log("An ingest into {} ended after {}.", dataset.name(), calls.stages());
        }
    }

    private static DatasetId datasetId(IngestRequest.Start start) {
        return new DatasetId(start.getDataset(), start.getGeneration());
    }

    private CutterLimits limitsOf(IngestMemoryPlan memoryPlan) {
        return new CutterLimits() {

            @Override
            public long bandBytes() {
                return memoryPlan.bandBytes();
            }

            @Override
            public ScratchSpace scratch() {
                return scratch;
            }

            @Override
            public <T> T compute(Supplier<T> work) {
                return cpu.compute(cpu.ingests(), work::get);
            }
        };
    }

    private IngestPipeline newPipeline(
            Dataset dataset,
            IngestMemoryPlan memoryPlan,
            NodeIngestCalls calls,
            Optional<IngestPipeline.PageSink> pages) {
        IngestPipeline.Settings settings = new IngestPipeline.Settings(
                memoryPlan.batchBytes(),
                limitsOf(memoryPlan),
                memoryPlan.manifestBytes(),
                pages.isPresent() ? PARCELS_IN_FLIGHT_OF_A_PART : PARCELS_IN_FLIGHT,
                renewalPeriod,
                calls.maxWait());
        return new IngestPipeline(
                calls, dataset, catalog.view().federation().tilings().of(dataset), settings, pages);
    }

    private void receiveCells(
            SlowClientGuard requests, IngestPipeline pipeline, CutterLimits limits, IngestRequest.Start start) {
        long maxCells = start.getMaxCells();
        for (IngestRequest next = requests.next(); !next.hasEnd(); next = requests.next()) {
            if (next.getSource().hasSaid()) {
                EarlierReaders.check(start.getReader(), catalog.view().format());
            }
            SlabSource source = new SlabSource(
                    expect(next, StepCase.SOURCE).getSource(),
                    limits,
                    () -> expect(requests.next(), StepCase.SLAB).getSlab());
            // The catalog would refuse it too, but only after every piece had repeated it.
            source.units().forEach(unit -> {
                if (unit instanceof IngestUnit.Granule(String name)) {
                    CommandLimits.checkGranule(name);
                }
            });
            double cells =
                    (double) source.rows() * source.columns() * source.units().size();
            if (maxCells > 0 && pipeline.cells() + pipeline.dropped() + cells > maxCells) {
                throw new TrixelException(
                        ErrorCode.BAD_ARGUMENT, "The ingest has more than the %d cells that it declared.", maxCells);
            }
            try (source) {
                pipeline.add(source);
            }
        }
    }

    /**
     * Optimistic concurrency control. The version is read before the client is asked, so whatever the commit may
     * replace was written while the client was still waiting for it. The client echoes the version, since a
     * {@code commit} that was sent ahead of the question says nothing of that.
     */
    private Committed commit(
            SlowClientGuard requests,
            IngestPipeline pipeline,
            Optional<NamesakeCheck> namesakes,
            DuplexStream<IngestRequest, IngestReply> call,
            NodeIngestCalls calls) {
        while (true) {
            long version = catalog.view().version();
            calls.commitAsOf(version);
            namesakes.ifPresent(check -> check.run(calls.maxWait()));
            call.reply(IngestReply.newBuilder()
                    .setStaged(IngestReply.Staged.newBuilder()
                            .setAttempt(pipeline.id().toString())
                            .setSeenVersion(version)
                            .setCells(pipeline.cells())
                            .setDropped(pipeline.dropped())
                            .setBytes(pipeline.bytes()))
                    .build());
            if (expect(requests.next(), StepCase.COMMIT).getCommit().getSeenVersion() != version) {
                throw new TrixelException(
                        ErrorCode.BAD_ARGUMENT,
                        "A 'commit' must echo the 'seen_version' of the last 'staged'. Nothing was ingested.");
            }
            calls.stages().ended("client");
            try {
                Stopwatch sinceCounted = new Stopwatch();
                Committed outcome = pipeline.commit();
                acknowledgements.awaitIngest(pipeline.id(), Optional.of(sinceCounted), calls.maxWait());
                return outcome;
            } catch (TrixelException e) {
                if (e.code() != ErrorCode.WRITE_CONFLICT) {
                    throw e;
                }
            }
        }
    }

    private static IngestRequest expect(IngestRequest request, StepCase step) {
        if (request.getStepCase() != step) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "An ingest's stream has %s where %s should come. Nothing was ingested.",
                    request.getStepCase(),
                    step);
        }
        return request;
    }
}
