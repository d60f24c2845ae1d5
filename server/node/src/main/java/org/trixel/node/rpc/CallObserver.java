package org.trixel.node.rpc;

import io.grpc.MethodDescriptor;
import java.time.Duration;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.Stopwatch;

/** Is told of each call that a node has answered, on that call's thread. */
public interface CallObserver {
    /** @param outcome {@code OK}, or the name of the error's code */
    void ended(String method, String outcome, Duration time);

    /** Runs a call's handler. Pings are left out, so that an idle node has nothing to count. */
    default void observe(MethodDescriptor<?, ?> method, Runnable handler) {
        String name = String.valueOf(method.getBareMethodName());
        Stopwatch time = new Stopwatch();
        String outcome = ErrorCode.INTERNAL.name();
        try {
            handler.run();
            outcome = "OK";
        } catch (TrixelException e) {
            outcome = e.code().name();
            throw e;
        } finally {
            if (!name.equals("Ping")) {
                ended(name, outcome, time.elapsed());
            }
        }
    }
}
