package org.trixel.node.rpc.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.MethodDescriptor;
import org.junit.jupiter.api.Test;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.node.rpc.admission.RequestPool.Reservation;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.protocol.v1.PeersGrpc;

class RequestLimitsTest {
    private static final long HEAP = 1 << 30;

    /** The catalog has taken all that could be borrowed. */
    private final RequestLimits limits = new RequestLimits(HEAP, new ParentBudget(HEAP, () -> HEAP));

    @Test
    void callsForJobsDoNotKeepOutThoseForRepair() {
        try (Reservation _ = reserve(PeersGrpc.getMergeMethod(), HEAP / 256)) {
            assertThatThrownBy(() -> reserve(PeersGrpc.getScanMethod(), 1 << 20))
                    .isInstanceOfSatisfying(
                            TrixelException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.OVERLOADED));
            reserve(PeersGrpc.getCopyMethod(), 1 << 20).close();
        }
    }

    private Reservation reserve(MethodDescriptor<?, ?> method, long bytes) {
        return limits.of(method.getFullMethodName()).pool().reserve("peer", bytes, () -> false);
    }
}
