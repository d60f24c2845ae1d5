package org.trixel.client;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.trixel.model.result.JobId;
import org.trixel.model.result.ResultSink;
import org.trixel.protocol.ChunkCounts;
import org.trixel.protocol.ResultWire;
import org.trixel.protocol.UsageCounters;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.NodeConnection;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.ChunkDone;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.FetchRequest;
import org.trixel.protocol.v1.LayoutProto;
import org.trixel.protocol.v1.ResultFrame;
import org.trixel.protocol.v1.SubmitRequest;
import org.trixel.protocol.v1.Usage;

/**
 * The client's end of a job: streams the result from a coordinator into a {@link ResultSink}, and adds up the
 * {@link JobReport}. It makes one {@code Fetch} call, which for {@code run} also carries the job's text, so no
 * {@code Submit} is needed. If the coordinator fails, the download resumes at another node, and asks only for the
 * chunks that it does not yet have whole. Each instance serves one result.
 */
final class ResultDownload {
    private final JobId job;
    private final ResultSink sink;
    private final ProgressListener progress;
    private final Duration timeout;

    /** Only bounds the search for another node: the {@link JobTimeout} decides when a job has stalled. */
    private final IdleTimeout idleTimeout;

    private final Stopwatch age = new Stopwatch();
    private final Set<Integer> doneChunks = new HashSet<>();
    private final ChunkDone.Builder counts = ChunkDone.newBuilder();
    private final Set<String> warnings = new LinkedHashSet<>();
    private Usage usage = Usage.getDefaultInstance();
    private OptionalLong snapshot = OptionalLong.empty();
    private String snapshotId = "";
    private int tries;
    private int resumptions;
    private Optional<SubmitRequest> unconfirmed = Optional.empty();

    ResultDownload(JobId job, ResultSink sink, ProgressListener progress, Duration timeout) {
        this.job = job;
        this.sink = sink;
        this.timeout = timeout;
        this.idleTimeout = new IdleTimeout(timeout);
        this.progress = new FurthestProgress(idleTimeout, progress);
    }

    /** Submits the job with the same call, which saves a round trip and lets the node begin sooner. */
    ResultDownload submitting(SubmitRequest submission) {
        unconfirmed = Optional.of(submission);
        return this;
    }

    JobReport from(FailoverNodes nodes) {
        JobTimeout jobTimeout = new JobTimeout(timeout, JobTimeout.GRACE, nodes::stretch);
        nodes.withFailover(
                idleTimeout, _ -> idleTimeout.isOver() || jobTimeout.isOver(), node -> fetch(nodes, node, jobTimeout));
        sink.finish();
        Usage total = usage.toBuilder()
                .setRetriedTasks(usage.getRetriedTasks() + resumptions)
                .build();
        return new JobReport(
                job,
                snapshot.orElseThrow(),
                snapshotId,
                counts.getCellsScanned(),
                new TreeMap<>(counts.getUnmatchedMap()),
                total,
                List.copyOf(warnings));
    }

    private void fetch(FailoverNodes nodes, NodeConnection node, JobTimeout jobTimeout) {
        try (CutOffWatch cutOff = new CutOffWatch(nodes, node, idleTimeout)) {
            Runnable check = () -> {
                if (jobTimeout.isOver()) {
                    throw jobTimeout.error();
                }
                cutOff.check();
            };
            node.stream(
                    ClientsGrpc.getFetchMethod(),
                    request(nodes.millisForTry(idleTimeout)),
                    frame -> {
                        accept(frame, jobTimeout);
                        cutOff.heard();
                        if (frame.getProgress().getObstacle().getIsData()) {
                            cutOff.suspect();
                        }
                        check.run();
                    },
                    check);
        }
    }

    private FetchRequest request(long millis) {
        FetchRequest.Builder request = FetchRequest.newBuilder()
                .setJob(job.toString())
                .addAllDoneChunks(doneChunks)
                .setCounts(counts)
                .setIsResumed(tries++ > 0)
                .setTimeoutMillis(timeout.toMillis())
                .setAgeMillis(age.elapsed().toMillis())
                .setCatalogTimeoutMillis(millis);
        unconfirmed.ifPresent(
                submission -> request.setSubmission(submission.toBuilder().setTimeoutMillis(millis)));
        return request.build();
    }

    private void accept(ResultFrame frame, JobTimeout jobTimeout) {
        boolean isRepeat = frame.hasLayout() && snapshot.isPresent();
        usage = UsageCounters.max(usage, frame.getTotal());
        warnings.addAll(frame.getWarningsList());
        switch (frame.getContentCase()) {
            case LAYOUT -> begin(frame.getLayout());
            case BLOCK -> sink.accept(ResultWire.decode(frame.getBlock()));
            case DONE -> count(frame.getDone());
            case PROGRESS -> progress.reached(frame.getProgress().getFraction());
            case CONTENT_NOT_SET -> {}
        }
        // Afterwards, since the time that the sink takes is no waiting.
        if (frame.getProgress().hasObstacle()) {
            jobTimeout.waitsFor(frame.getProgress().getObstacle());
        } else if (!isRepeat) {
            jobTimeout.progressed();
        }
    }

    private void begin(LayoutProto layout) {
        unconfirmed.ifPresent(submission -> JobClient.checkSnapshot(submission, layout.getSnapshotId()));
        if (unconfirmed.isPresent()) {
            unconfirmed = Optional.empty();
            idleTimeout.progressed();
        }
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
            idleTimeout.progressed();
            ChunkCounts.add(counts, done);
        }
    }
}
