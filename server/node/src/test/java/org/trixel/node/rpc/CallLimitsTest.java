package org.trixel.node.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.MethodDescriptor;
import org.junit.jupiter.api.Test;
import org.trixel.protocol.v1.PeersGrpc;

class CallLimitsTest {
    /** So that whoever adds a call has to decide. */
    @Test
    void everyCallBetweenNodesHasALimitUnlessItsCallerOrItsJobHasOne() {
        assertThat(PeersGrpc.getServiceDescriptor().getMethods())
                .filteredOn(method -> !CallLimits.LIMITS.containsKey(method))
                .extracting(MethodDescriptor::getBareMethodName)
                .containsExactlyInAnyOrder(
                        "Forward",
                        "AskAll",
                        "Health",
                        "AvoidCaller",
                        "ReportSilence",
                        "GrantAllowance",
                        "Relay",
                        "Store",
                        "Merge",
                        "Scan",
                        "Combine",
                        "Summarise");
    }
}
