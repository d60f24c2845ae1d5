package org.trixel.node.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.grpc.MethodDescriptor;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.PeersGrpc;

/** The calls that may travel inside another: those between nodes, and pings. */
public final class CarriedCalls {
    private static final Map<String, MethodDescriptor<?, ?>> BY_NAME = Stream.concat(
                    PeersGrpc.getServiceDescriptor().getMethods().stream(), Stream.of(ClientsGrpc.getPingMethod()))
            .collect(Collectors.toMap(MethodDescriptor::getFullMethodName, Function.identity()));

    private CarriedCalls() {}

    public static MethodDescriptor<?, ?> method(String fullName) {
        MethodDescriptor<?, ?> method = BY_NAME.get(fullName);
        if (method == null) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "Nodes pass on no call named '%s'.", fullName);
        }
        return method;
    }

    static ByteString bytesOf(Object message) {
        return ((MessageLite) message).toByteString();
    }
}
