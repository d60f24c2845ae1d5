package org.trixel.simulation.oracle;

import com.google.protobuf.MessageLite;
import io.grpc.MethodDescriptor;
import io.grpc.StatusException;
import org.trixel.model.error.ErrorCode;
import org.trixel.node.rpc.CarriedCalls;
import org.trixel.protocol.v1.FetchRequest;
import org.trixel.protocol.v1.ForwardRequest;
import org.trixel.protocol.v1.ForwardedReply;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.ScanRequest;
import org.trixel.simulation.network.Sockets;
import org.trixel.simulation.world.Host;
import org.trixel.simulation.world.World;

/**
 * Writes every network message to the trace, and fails the schedule on a message that must never be sent: an internal
 * error, or raw cells between sites.
 */
public record Wiretap(World world) implements Sockets.Tap {
    @Override
    public void sent(Host from, Host to, String method, Object message) {
        switch (message) {
            case StatusException failure -> {
                world.note(from, "->", to, method, "fails:", failure);
                world.check(
                        !failure.getTrailers().toString().contains(ErrorCode.INTERNAL.name()),
                        "%s met a bug in %s: %s",
                        from,
                        method,
                        String.valueOf(failure.getMessage()));
            }
            case JobFrame frame -> {
                world.note(from, "->", to, method, frame.getContentCase().name(), frame.getSerializedSize());
                checkFrame(frame, !from.site().equals(to.site()));
                if (frame.hasPartial() && method.equals("Combine")) {
                    world.count("slice combined");
                }
            }
            case ScanRequest request
            when request.getCarriesCount() > 0 -> {
                world.note(from, "->", to, "running values", request.getSerializedSize());
                world.check(from.site().equals(to.site()), "Running values crossed between sites");
                world.count("running values handed on");
            }
            case ForwardRequest request -> {
                MethodDescriptor<?, ?> carried = CarriedCalls.method(request.getMethod());
                world.count("forwarded " + carried.getBareMethodName());
                sent(from, to, method, carried.parseRequest(request.getRequest().newInput()));
            }
            case ForwardedReply reply
            when reply.hasFailure() -> {
                world.note(
                        from,
                        "->",
                        to,
                        "forwards a failure:",
                        reply.getFailure().getMessage());
                world.check(
                        !reply.getFailure().getCode().equals(ErrorCode.INTERNAL.name()),
                        "A forwarded call met a bug: %s",
                        reply.getFailure().getMessage());
            }
            case MessageLite other -> {
                world.note(from, "->", to, other.getClass().getSimpleName(), other.getSerializedSize());
                if (other instanceof FetchRequest fetch) {
                    world.count((fetch.getIsResumed() ? "resumed fetch " : "fetch ") + fetch.getPart());
                }
            }
            default -> {}
        }
    }

    private void checkFrame(JobFrame frame, boolean crosses) {
        boolean raw = frame.getPartial().getRawBytes() > 0;
        world.check(!raw || !crosses, "Raw cells crossed between sites");
        if (frame.getBlock().getPackedGroups() > 0 && crosses) {
            world.count("packed block across sites");
        }
        if (frame.hasPartial() || frame.hasHalo()) {
            world.count((raw ? "raw" : frame.hasHalo() ? "halo supplement" : "partial")
                    + (crosses ? " across sites" : " within a site"));
        }
    }
}
