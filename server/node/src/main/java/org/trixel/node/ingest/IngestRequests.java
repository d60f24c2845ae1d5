package org.trixel.node.ingest;

import static com.google.common.base.Preconditions.checkArgument;
import static org.trixel.node.rpc.RequestChecks.checkId;
import static org.trixel.node.rpc.RequestChecks.checkName;
import static org.trixel.node.rpc.RequestChecks.checkTimeout;
import static org.trixel.node.rpc.RequestChecks.checkTimes;

import org.trixel.node.rpc.RequestChecks;
import org.trixel.protocol.v1.DeleteRequest;
import org.trixel.protocol.v1.IngestRequest;
import org.trixel.protocol.v1.PartsRequest;

/** Validates the form of clients' ingests and deletes. */
final class IngestRequests {
    private IngestRequests() {}

    static void check(IngestRequest request) {
        IngestRequest.Start start = request.getStart();
        checkTimeout(start.getTimeoutMillis());
        RequestChecks.checkDuration("waited_millis", start.getWaitedMillis());
        checkName("dataset", start.getDataset());
        checkName("user", start.getUser());
        checkArgument(start.getMaxCells() >= 0, "'max_cells' cannot be negative");
        if (!start.getEarlierAttempt().isEmpty()) {
            checkId("earlier_attempt", start.getEarlierAttempt());
        }
        if (!start.getBulkIngest().isEmpty()) {
            checkId("bulk_ingest", start.getBulkIngest());
            checkArgument(start.getEarlierAttempt().isEmpty(), "A part of a bulk ingest has no 'earlier_attempt'");
        }
    }

    static void check(PartsRequest request) {
        checkTimeout(request.getTimeoutMillis());
        checkId("bulk_ingest", request.getBulkIngest());
        checkName("dataset", request.getDataset());
        request.getPartsList().forEach(part -> checkId("parts", part));
    }

    static void check(DeleteRequest request) {
        checkTimeout(request.getTimeoutMillis());
        checkId("id", request.getId());
        checkName("dataset", request.getDataset());
        checkArgument(request.hasSteps() || request.hasGranule(), "Give the steps or the granule to delete");
        checkTimes(request.getSteps());
        checkName("granule", request.getGranule());
    }
}
