package org.trixel.client;

import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.JobId;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.result.ResultSink;
import org.trixel.protocol.ChunkCounts;
import org.trixel.protocol.ResultWire;
import org.trixel.protocol.UsageCounters;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.ChunkDone;
import org.trixel.protocol.v1.ChunkSet;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.FetchRequest;
import org.trixel.protocol.v1.LayoutProto;
import org.trixel.protocol.v1.ResultFrame;
import org.trixel.protocol.v1.SaveRequest;
import org.trixel.protocol.v1.Stripe;
import org.trixel.protocol.v1.Usage;

/**
 * The client's end of a job: streams the result from a coordinator into a {@link ResultSink}, and adds up the
 * {@link JobReport}. It makes one {@code Fetch} call, which for {@code run} also carries the job's text, so no
 * {@code Submit} is needed. If the coordinator fails, the download resumes at another node, and asks only for the
 * chunks that it does not yet have whole. A large result comes through {@link ResultStripes} as well.
 * Each instance serves one result.
 */
final class ResultDownload {
    private final JobId job;
    private final ResultSink sink;
    private final ProgressListener progress;
    private final Duration timeout;
    private final Stopwatch age = new Stopwatch();
    private final Set<Integer> doneChunks = new HashSet<>();
    private final ChunkDone.Builder counts = ChunkDone.newBuilder();
    private final Set<String> warnings = new LinkedHashSet<>();
    private Usage usage = Usage.getDefaultInstance();
    private OptionalLong snapshot = OptionalLong.empty();
    private String snapshotId = "";
    private Optional<ChunkSet> only = Optional.empty();
    private int chunkCount;
    private boolean hasStripes;
    private boolean mayHaveBegun;
    private int resumptions;
    private long savedVersion;
    private Optional<RunSubmission> run = Optional.empty();

    ResultDownload(JobId job, ResultSink sink, ProgressListener progress, Duration timeout) {
        this.job = job;
        this.sink = sink;
        this.timeout = timeout;
        this.progress = progress;
    }

    /** Submits the job with the same call, which saves a round trip and lets the node begin sooner. */
    ResultDownload submitting(RunSubmission submission) {
        run = Optional.of(submission);
        return this;
    }

    /** Asks for these chunks alone. */
    ResultDownload only(Collection<Integer> chunks) {
        only = Optional.of(ChunkSet.newBuilder().addAllIndices(chunks).build());
        return this;
    }

    /** Of the whole result, after a download of {@link #only} some. */
    int chunkCount() {
        return chunkCount;
    }

    JobReport from(FailoverNodes nodes) {
        return withFailover(nodes, (node, deadline) -> {
            Runnable fetch = () -> fetch(nodes, node, deadline);
            run.ifPresentOrElse(submission -> submission.sending(fetch), fetch);
        });
    }

    /** Has the node store the blocks instead of sending them. After a failure, the next node computes them all again. */
    SaveReport save(FailoverNodes nodes, String dataset, long seenVersion) {
        JobReport report = withFailover(nodes, (node, deadline) -> {
            SaveRequest request = SaveRequest.newBuilder()
                    .setJob(job.toString())
                    .setDataset(dataset)
                    .setSeenVersion(seenVersion)
                    .setTimeoutMillis(timeout.toMillis())
                    .setCatalogTimeoutMillis(node.waitMillis())
                    .setAgeMillis(age.elapsed().toMillis())
                    .build();
            node.call(ClientsGrpc.getSaveMethod(), request, frame -> accept(frame, deadline));
        });
        return new SaveReport(report, savedVersion);
    }

    private JobReport withFailover(FailoverNodes nodes, BiConsumer<NodeTry, ProgressDeadline> attempt) {
        ProgressDeadline deadline = nodes.deadline(timeout, progress);
        nodes.withFailover(deadline, node -> {
            try {
                attempt.accept(node, deadline);
            } catch (TrixelException e) {
                // A try that was turned away has sent no bytes that a tally would have to find.
                mayHaveBegun |= e.retryAfter().isEmpty() || hasStripes;
                throw e;
            }
        });
        sink.finish();
        Usage total = usage.toBuilder()
                .setRetriedTasks(usage.getRetriedTasks() + resumptions)
                .build();
        return new JobReport(
                id(),
                snapshot.orElseThrow(),
                snapshotId,
                counts.getCellsScanned(),
                new TreeMap<>(counts.getUnmatchedMap()),
                total,
                List.copyOf(warnings),
                run.filter(submission -> submission.ifUnrecorded().isPresent())
                        .<Supplier<JobId>>map(submission -> submission::recordedId));
    }

    private JobId id() {
        return run.map(RunSubmission::id).orElse(job);
    }

    private void fetch(FailoverNodes nodes, NodeTry node, ProgressDeadline deadline) {
        boolean isResumed = mayHaveBegun;
        FetchRequest.Part first = only.isPresent() ? FetchRequest.Part.WHOLE : FetchRequest.Part.FIRST;
        try (ResultStripes stripes = new ResultStripes(nodes, timeout);
                BlockDecoder decoder = new BlockDecoder((frame, block) -> accept(frame, block, deadline))) {
            node.call(ClientsGrpc.getFetchMethod(), request(first, isResumed, node.waitMillis()), frame -> {
                stripes.check();
                decoder.accept(frame);
                for (Stripe stripe : frame.getStripesList()) {
                    FetchRequest request = newRequest(FetchRequest.Part.STRIPE, node.waitMillis())
                            .setOnly(stripe.getChunks())
                            .setOmitLayout(true)
                            .build();
                    stripes.open(stripe, request, more -> accept(more, deadline), this::countResumption);
                }
            });
            if (!stripes.await()) {
                return;
            }
        }
        node.call(
                ClientsGrpc.getFetchMethod(),
                request(FetchRequest.Part.LAST, isResumed, node.waitMillis()),
                frame -> accept(frame, deadline));
    }

    private FetchRequest.Builder newRequest(FetchRequest.Part part, long millis) {
        return FetchRequest.newBuilder()
                .setJob(id().toString())
                .setPart(part)
                .setAcceptsPacked(true)
                .setAcceptsFloatPlanes(true)
                .setTimeoutMillis(timeout.toMillis())
                .setAgeMillis(age.elapsed().toMillis())
                .setCatalogTimeoutMillis(millis);
    }

    private synchronized void countResumption() {
        resumptions++;
    }

    private FetchRequest request(FetchRequest.Part part, boolean isResumed, long millis) {
        FetchRequest.Builder request = newRequest(part, millis)
                .addAllDoneChunks(doneChunks)
                .setCounts(counts)
                .setIsResumed(isResumed)
                .setOmitLayout(part == FetchRequest.Part.LAST);
        only.ifPresent(request::setOnly);
        run.flatMap(RunSubmission::ifUnrecorded)
                .ifPresent(submission -> request.setSubmission(submission.toBuilder()
                        .setTimeoutMillis(millis)
                        .setAgeMillis(age.elapsed().toMillis())));
        return request.build();
    }

    /** For any stripe's thread. They unpack their blocks side by side. */
    private void accept(ResultFrame frame, ProgressDeadline deadline) {
        accept(frame, BlockDecoder.blockOf(frame), deadline);
    }

    private synchronized void accept(ResultFrame frame, Optional<ResultBlock> block, ProgressDeadline deadline) {
        // A layout is progress only as the confirmation of a job.
        boolean isNews = frame.hasLayout()
                ? run.isPresent() && snapshot.isEmpty()
                : frame.hasDone() && !doneChunks.contains(frame.getDone().getChunk());
        usage = UsageCounters.max(UsageCounters.sum(usage, bytesOf(frame)), frame.getTotal());
        savedVersion = Math.max(savedVersion, frame.getSavedVersion());
        warnings.addAll(frame.getWarningsList());
        frame.getJoinsList().forEach(alias -> counts.putUnmatched(alias, counts.getUnmatchedOrDefault(alias, 0)));
        chunkCount = Math.max(chunkCount, frame.getChunking().getCount());
        hasStripes |= frame.getStripesCount() > 0;
        switch (frame.getContentCase()) {
            case LAYOUT -> begin(frame);
            case BLOCK -> sink.accept(block.orElseThrow());
            case DONE -> count(frame.getDone());
            case PROGRESS, CONTENT_NOT_SET -> {}
        }
        // Afterwards, since the time that the sink takes is no waiting.
        if (frame.getProgress().hasObstacle()) {
            deadline.waitsFor(frame.getProgress().getObstacle());
        } else if (isNews) {
            deadline.progressed();
        } else if (!frame.hasLayout()) {
            // A stripe tells only the fraction of its own chunks.
            deadline.reached(
                    hasStripes
                            ? (double) doneChunks.size() / chunkCount
                            : frame.getProgress().getFraction());
        }
    }

    /** During a rolling upgrade, some coordinators send differences, and a total only after a fault. */
    private static Usage bytesOf(ResultFrame frame) {
        return frame.hasTotal() ? Usage.getDefaultInstance() : frame.getUsage();
    }

    private void begin(ResultFrame frame) {
        run.ifPresent(submission -> submission.answered(frame));
        LayoutProto layout = frame.getLayout();
        if (snapshot.isEmpty()) {
            snapshot = OptionalLong.of(layout.getSnapshot());
            snapshotId = layout.getSnapshotId();
            sink.begin(ResultWire.decode(layout));
        } else {
            resumptions++;
        }
    }

    private void count(ChunkDone done) {
        if (doneChunks.add(done.getChunk())) {
            ChunkCounts.add(counts, done);
        }
    }
}
