package org.trixel.client;

import java.time.Duration;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.UpgradeRequest;
import org.trixel.protocol.v1.UpgradeStatus;

/** The requests about an upgrade to a new release. */
public final class UpgradeClient {
    private final FailoverNodes nodes;
    private final Duration timeout;

    UpgradeClient(FailoverNodes nodes, Duration timeout) {
        this.nodes = nodes;
        this.timeout = timeout;
    }

    public UpgradeStatus status() {
        return nodes.call(ClientsGrpc.getShowUpgradeMethod(), UpgradeClient::request, timeout);
    }

    /** An operator's. Refused while any member is down or runs an older release. Does nothing if repeated. */
    public UpgradeStatus makeFinal() {
        return nodes.call(ClientsGrpc.getFinalizeUpgradeMethod(), UpgradeClient::request, timeout);
    }

    private static UpgradeRequest request(long timeoutMillis) {
        return UpgradeRequest.newBuilder().setTimeoutMillis(timeoutMillis).build();
    }
}
