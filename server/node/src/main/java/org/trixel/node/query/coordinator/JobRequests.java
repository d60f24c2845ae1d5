package org.trixel.node.query.coordinator;

import static com.google.common.base.Preconditions.checkArgument;
import static org.trixel.node.rpc.RequestChecks.checkCount;
import static org.trixel.node.rpc.RequestChecks.checkDuration;
import static org.trixel.node.rpc.RequestChecks.checkId;
import static org.trixel.node.rpc.RequestChecks.checkTimeout;

import org.trixel.protocol.v1.FetchRequest;
import org.trixel.protocol.v1.JobRequest;
import org.trixel.protocol.v1.ListJobsRequest;
import org.trixel.protocol.v1.SubmitRequest;

/** Validates the form of clients' requests about jobs. */
final class JobRequests {
    static final int MAX_LISTED_CHUNKS = 1 << 18;

    private JobRequests() {}

    static void check(SubmitRequest request) {
        checkTimeout(request.getTimeoutMillis());
        checkId("id", request.getId());
    }

    static void check(JobRequest request) {
        checkTimeout(request.getTimeoutMillis());
        checkId("job", request.getJob());
    }

    static void check(ListJobsRequest request) {
        checkTimeout(request.getTimeoutMillis());
    }

    static void check(FetchRequest request) {
        checkTimeout(request.getTimeoutMillis());
        checkDuration("catalog_timeout_millis", request.getCatalogTimeoutMillis());
        checkDuration("age_millis", request.getAgeMillis());
        if (request.hasSubmission()) {
            check(request.getSubmission());
            checkArgument(
                    request.getJob().isEmpty()
                            || request.getJob().equals(request.getSubmission().getId()),
                    "'job' must be empty, or the id of the 'submission'");
        } else {
            checkId("job", request.getJob());
        }
        checkCount("only", request.getOnly().getIndicesCount(), MAX_LISTED_CHUNKS);
        checkCount("done_chunks", request.getDoneChunksCount(), MAX_LISTED_CHUNKS);
        request.getDoneChunksList().forEach(chunk -> checkArgument(chunk >= 0, "'done_chunks' cannot be negative"));
    }
}
