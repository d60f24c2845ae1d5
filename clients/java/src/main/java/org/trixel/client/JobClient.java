package org.trixel.client;

import static com.google.common.base.Preconditions.checkState;

import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.trixel.model.result.JobId;
import org.trixel.model.result.ResultSink;
import org.trixel.model.result.SnapshotName;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.Confirmation;
import org.trixel.protocol.v1.Explanation;
import org.trixel.protocol.v1.JobList;
import org.trixel.protocol.v1.JobRequest;
import org.trixel.protocol.v1.ListJobsRequest;
import org.trixel.protocol.v1.SubmitRequest;

/** Explains, submits and runs jobs, and downloads their results. {@link TrixelClient} documents the calls. */
final class JobClient {
    private final FailoverNodes nodes;
    private final Duration timeout;
    private final String user;
    private volatile boolean isClosed;

    JobClient(FailoverNodes nodes, Duration timeout, String user) {
        this.nodes = nodes;
        this.timeout = timeout;
        this.user = user;
    }

    Explanation explain(JobText job, Optional<SnapshotName> snapshot) {
        return send(ClientsGrpc.getExplainMethod(), submission(job, snapshot));
    }

    Confirmation submit(JobText job, Optional<SnapshotName> snapshot) {
        return send(ClientsGrpc.getSubmitMethod(), submission(job, snapshot).setDetached(true));
    }

    private <R> R send(MethodDescriptor<SubmitRequest, R> method, SubmitRequest.Builder request) {
        Stopwatch age = new Stopwatch();
        return nodes.call(
                method,
                millis -> request.setTimeoutMillis(millis)
                        .setAgeMillis(age.elapsed().toMillis())
                        .build(),
                timeout);
    }

    JobReport result(JobId job, ResultSink sink, ProgressListener progress) {
        return new ResultDownload(job, sink, progress, timeout).from(nodes);
    }

    ChunksReport chunks(JobId job, Collection<Integer> chunks, ResultSink sink) {
        ResultDownload download = new ResultDownload(job, sink, ProgressListener.NONE, timeout).only(chunks);
        JobReport report = download.from(nodes);
        return new ChunksReport(download.chunkCount(), report);
    }

    JobReport run(JobText job, Optional<SnapshotName> snapshot, ResultSink sink, ProgressListener progress) {
        return run(submission(job, snapshot).setMayRecordLater(true), sink, progress);
    }

    JobReport runForId(JobText job, Optional<SnapshotName> snapshot, ResultSink sink, ProgressListener progress) {
        return run(submission(job, snapshot), sink, progress);
    }

    private JobReport run(SubmitRequest.Builder request, ResultSink sink, ProgressListener progress) {
        RunSubmission submission = new RunSubmission(request.build(), pinned -> {
            checkState(!isClosed, "Ask for a run's id before its client is closed.");
            var _ = send(ClientsGrpc.getSubmitMethod(), pinned.toBuilder());
        });
        return new ResultDownload(submission.id(), sink, progress, timeout)
                .submitting(submission)
                .from(nodes);
    }

    SaveReport save(JobText job, Optional<SnapshotName> snapshot, String dataset, ProgressListener progress) {
        Confirmation confirmed = send(ClientsGrpc.getSubmitMethod(), submission(job, snapshot));
        nodes.noteVersion(confirmed.getSnapshot());
        return nodes.writeAsOfSeen(
                timeout,
                seen -> new ResultDownload(new JobId(confirmed.getJob()), ResultSink.NONE, progress, timeout)
                        .save(nodes, dataset, seen.getAsLong()));
    }

    List<JobList.Entry> list() {
        return nodes.call(
                        ClientsGrpc.getListJobsMethod(),
                        millis -> ListJobsRequest.newBuilder()
                                .setWantsStates(true)
                                .setTimeoutMillis(millis)
                                .build(),
                        timeout)
                .getJobsList();
    }

    void cancel(JobId job) {
        nodes.call(
                ClientsGrpc.getCancelJobMethod(),
                millis -> JobRequest.newBuilder()
                        .setJob(job.text())
                        .setTimeoutMillis(millis)
                        .build(),
                timeout);
    }

    void close() {
        isClosed = true;
    }

    private SubmitRequest.Builder submission(JobText job, Optional<SnapshotName> snapshot) {
        SubmitRequest.Builder request = SubmitRequest.newBuilder()
                .setId(JobId.random().toString())
                .setText(job.text())
                .setRegions(job.regions())
                .setUser(user);
        snapshot.ifPresent(name -> request.setSnapshot(name.version()).setSnapshotId(name.toString()));
        return request;
    }
}
