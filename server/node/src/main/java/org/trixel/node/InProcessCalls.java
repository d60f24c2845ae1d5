package org.trixel.node;

import io.grpc.MethodDescriptor;
import java.util.function.Consumer;
import org.trixel.node.auth.Principal;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.node.rpc.admission.AdmissionControl;

/**
 * Makes clients' calls for a front end in the node's own process. They pass the checks, limits and handlers that those
 * of the {@link GrpcServer} do. Thread-safe.
 */
public final class InProcessCalls {
    private final DiskFence fence;
    private final AdmissionControl admission;
    private final RpcRoutes routes;

    InProcessCalls(DiskFence fence, AdmissionControl admission, RpcRoutes routes) {
        this.fence = fence;
        this.admission = admission;
        this.routes = routes;
    }

    /** Serves one of the front end's requests, which counts as one of the caller's calls for as long as it takes. */
    public void admit(Principal.Client caller, Runnable request) {
        admission.admit(caller.user(), request);
    }

    /** Answers on this thread. The request must be small. */
    public <Q, R> void call(Principal.Client caller, MethodDescriptor<Q, R> method, Q request, Consumer<R> replies) {
        fence.check();
        try (var _ = admission.reserveFor(caller.user(), method)) {
            routes.answer(caller, method, request, replies);
        }
    }
}
