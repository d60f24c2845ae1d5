package org.trixel.node.rpc.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.node.RealRoutes;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.node.rpc.admission.RequestPool.Reservation;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.protocol.v1.PeersGrpc;

class RequestLimitsTest {
    private static final long HEAP = 1 << 30;

    private final RpcRoutes routes = new RpcRoutes();

    /** The catalog has taken all that could be borrowed. */
    private final RequestLimits limits = new RequestLimits(HEAP, new ParentBudget(HEAP, () -> HEAP), routes::classOf);

    @Test
    void callsForJobsDoNotKeepOutThoseForRepair(@TempDir Path folder) throws IOException {
        RealRoutes.register(routes, folder);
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
