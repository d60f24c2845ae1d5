package org.trixel.node.admin;

import static org.trixel.node.rpc.RequestChecks.checkCount;
import static org.trixel.node.rpc.RequestChecks.checkDuration;
import static org.trixel.node.rpc.RequestChecks.checkId;
import static org.trixel.node.rpc.RequestChecks.checkName;
import static org.trixel.node.rpc.RequestChecks.checkTimeout;

import org.trixel.protocol.v1.CreateRequest;
import org.trixel.protocol.v1.DescribeRequest;
import org.trixel.protocol.v1.DropRequest;
import org.trixel.protocol.v1.ListRequest;
import org.trixel.protocol.v1.MembersRequest;
import org.trixel.protocol.v1.RecoverRequest;
import org.trixel.protocol.v1.RestoreRequest;
import org.trixel.protocol.v1.RetainRequest;

/** Validates the form of clients' requests about members, datasets and retention. */
final class AdminRequests {
    private static final int MAX_NAMES = 4096;

    private AdminRequests() {}

    static void check(MembersRequest request) {
        checkTimeout(request.getTimeoutMillis());
        checkCount("names", request.getNamesCount(), MAX_NAMES);
        request.getNamesList().forEach(name -> checkName("names", name));
    }

    static void check(RecoverRequest request) {
        checkTimeout(request.getTimeoutMillis());
        checkId("id", request.getId());
        if (!request.getOperatorTokenSha256().isEmpty()) {
            UsersService.checkToken(request.getOperatorTokenSha256());
        }
        checkCount("lost", request.getLostCount(), MAX_NAMES);
        request.getLostList().forEach(name -> checkName("lost", name));
    }

    static void check(CreateRequest request) {
        checkTimeout(request.getTimeoutMillis());
        checkId("id", request.getId());
    }

    static void check(DescribeRequest request) {
        checkName("after", request.getAfter());
        checkTimeout(request.getTimeoutMillis());
        checkName("dataset", request.getDataset());
    }

    static void check(DropRequest request) {
        checkTimeout(request.getTimeoutMillis());
        checkId("id", request.getId());
        checkName("dataset", request.getDataset());
    }

    static void check(RestoreRequest request) {
        checkTimeout(request.getTimeoutMillis());
        checkId("id", request.getId());
        checkName("dataset", request.getDataset());
    }

    static void check(RetainRequest request) {
        checkTimeout(request.getTimeoutMillis());
        checkDuration("versions_millis", request.getWanted().getVersionsMillis());
        checkDuration("jobs_millis", request.getWanted().getJobsMillis());
    }

    static void check(ListRequest request) {
        checkTimeout(request.getTimeoutMillis());
    }
}
