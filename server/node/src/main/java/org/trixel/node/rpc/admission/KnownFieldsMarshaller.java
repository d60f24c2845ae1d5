package org.trixel.node.rpc.admission;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import java.io.InputStream;

/**
 * Parses a client's request without its unknown fields. Protobuf would keep them, at many times their size, for as long
 * as a handler keeps any part of the request, and would pass them on to other nodes with that part.
 */
public final class KnownFieldsMarshaller<Q> implements MethodDescriptor.Marshaller<Q> {
    private final MethodDescriptor.PrototypeMarshaller<Q> plain;

    private KnownFieldsMarshaller(MethodDescriptor.PrototypeMarshaller<Q> plain) {
        this.plain = plain;
    }

    public static ServerServiceDefinition forRequests(ServerServiceDefinition service) {
        ServerServiceDefinition.Builder changed =
                ServerServiceDefinition.builder(service.getServiceDescriptor().getName());
        service.getMethods().forEach(method -> add(changed, method));
        return changed.build();
    }

    private static <Q, R> void add(ServerServiceDefinition.Builder service, ServerMethodDefinition<Q, R> definition) {
        MethodDescriptor<Q, R> method = definition.getMethodDescriptor();
        var plain = (MethodDescriptor.PrototypeMarshaller<Q>) method.getRequestMarshaller();
        service.addMethod(
                method.toBuilder()
                        .setRequestMarshaller(new KnownFieldsMarshaller<>(plain))
                        .build(),
                definition.getServerCallHandler());
    }

    @Override
    public InputStream stream(Q request) {
        return plain.stream(request);
    }

    @Override
    public Q parse(InputStream bytes) {
        Message prototype = (Message) requireNonNull(plain.getMessagePrototype());
        try {
            return plain.getMessageClass()
                    .cast(DiscardUnknownFieldsParser.wrap(prototype.getParserForType())
                            .parseFrom(bytes));
        } catch (InvalidProtocolBufferException e) {
            throw Status.INTERNAL.withCause(e).asRuntimeException();
        }
    }
}
