package org.trixel.protocol.rpc;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;

/**
 * Parses a request so that its byte fields are slices of one array, and not copies. That suits a parcel, whose pieces are
 * all used and then dropped together. gRPC's own marshaller would copy each twice.
 */
public record InPlaceMarshaller<Q>(MethodDescriptor<Q, ?> method) implements MethodDescriptor.Marshaller<Q> {
    public static <Q, R> MethodDescriptor<Q, R> forRequestsOf(MethodDescriptor<Q, R> method) {
        return method.toBuilder()
                .setRequestMarshaller(new InPlaceMarshaller<>(method))
                .build();
    }

    @Override
    public InputStream stream(Q request) {
        return method.streamRequest(request);
    }

    /** gRPC's streams know their length. */
    @Override
    public Q parse(InputStream stream) {
        try {
            byte[] bytes = new byte[stream.available()];
            ByteStreams.readFully(stream, bytes);
            return parse(UnsafeByteOperations.unsafeWrap(bytes));
        } catch (IOException e) {
            throw Status.INTERNAL.withCause(e).asRuntimeException();
        }
    }

    @SuppressWarnings("unchecked") // The prototype is the method's own.
    public Q parse(ByteString request) {
        var marshaller = (MethodDescriptor.PrototypeMarshaller<Q>) method.getRequestMarshaller();
        CodedInputStream input = request.newCodedInput();
        input.enableAliasing(true);
        try {
            return (Q) ((MessageLite) marshaller.getMessagePrototype())
                    .getParserForType()
                    .parseFrom(input);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException(e);
        }
    }
}
