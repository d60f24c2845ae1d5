package org.trixel.client;

import java.time.Duration;
import java.util.OptionalLong;
import org.trixel.model.result.JobId;
import org.trixel.model.result.ResultSink;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.Confirmation;
import org.trixel.protocol.v1.Explanation;
import org.trixel.protocol.v1.SubmitRequest;

/** Explains, submits and runs jobs, and downloads their results. {@link TrixelClient} documents the calls. */
final class JobClient {
    private final FailoverNodes nodes;
    private final Duration timeout;
    private final String user;

    JobClient(FailoverNodes nodes, Duration timeout, String user) {
        this.nodes = nodes;
        this.timeout = timeout;
        this.user = user;
    }

    Explanation explain(JobText job, OptionalLong snapshot) {
        SubmitRequest.Builder request = submission(job, snapshot);
        return nodes.call(
                ClientsGrpc.getExplainMethod(),
                millis -> request.setTimeoutMillis(millis).build(),
                timeout);
    }

    Confirmation submit(JobText job, OptionalLong snapshot) {
        SubmitRequest.Builder request = submission(job, snapshot).setDetached(true);
        return nodes.call(
                ClientsGrpc.getSubmitMethod(),
                millis -> request.setTimeoutMillis(millis).build(),
                timeout);
    }

    JobReport result(JobId job, ResultSink sink, ProgressListener progress) {
        return new ResultDownload(job, sink, progress, timeout).from(nodes);
    }

    JobReport run(JobText job, OptionalLong snapshot, ResultSink sink, ProgressListener progress) {
        SubmitRequest submission = submission(job, snapshot).build();
        return new ResultDownload(new JobId(submission.getId()), sink, progress, timeout)
                .submitting(submission)
                .from(nodes);
    }

    private SubmitRequest.Builder submission(JobText job, OptionalLong snapshot) {
        SubmitRequest.Builder request = SubmitRequest.newBuilder()
                .setId(JobId.random().toString())
                .setText(job.text())
                .setRegions(job.regions())
                .setUser(user);
        snapshot.ifPresent(request::setSnapshot);
        return request;
    }
}
