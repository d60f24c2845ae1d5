package org.trixel.http;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import io.grpc.MethodDescriptor;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.node.InProcessCalls;
import org.trixel.node.auth.Principal;
import org.trixel.protocol.v1.ClientsGrpc;

/**
 * Transcodes the calls that the console makes, since a browser cannot speak gRPC. {@code POST /api/METHOD} takes a request
 * of {@code client.proto} in protobuf's JSON, and gives a line for each reply. Thread-safe.
 */
record ConsoleCalls(InProcessCalls calls, ReplyMemory memory) {
    /** Admission control does not count the memory of a request so small. */
    private static final int MAX_REQUEST_BYTES = 32_000;

    private static final int MAX_REPLY_BYTES = 4 << 20;

    /** A reply's JSON is larger than its message, and is copied on its way out. */
    private static final int HEAP_BYTES_A_BYTE = 16;

    private static final JsonFormat.Printer PRINTER =
            JsonFormat.printer().alwaysPrintFieldsWithNoPresence().omittingInsignificantWhitespace();

    /** @param isSent picks the replies that the browser gets */
    private record Transcoded<Q extends Message, R extends Message>(
            MethodDescriptor<Q, R> method, Predicate<R> isSent) {
        Transcoded(MethodDescriptor<Q, R> method) {
            this(method, _ -> true);
        }
    }

    private static final Map<String, Transcoded<?, ?>> BY_PATH = Map.of(
            "Ping", new Transcoded<>(ClientsGrpc.getPingMethod()),
            "Status", new Transcoded<>(ClientsGrpc.getStatusMethod()),
            "DescribeDatasets", new Transcoded<>(ClientsGrpc.getDescribeDatasetsMethod()),
            "ShowMap", new Transcoded<>(ClientsGrpc.getShowMapMethod()),
            "Explain", new Transcoded<>(ClientsGrpc.getExplainMethod()),
            "Submit", new Transcoded<>(ClientsGrpc.getSubmitMethod()),
            "Fetch", new Transcoded<>(ClientsGrpc.getFetchMethod()),
            "Fetch/progress", new Transcoded<>(ClientsGrpc.getFetchMethod(), frame -> !frame.hasBlock()),
            "ListJobs", new Transcoded<>(ClientsGrpc.getListJobsMethod()),
            "CancelJob", new Transcoded<>(ClientsGrpc.getCancelJobMethod()));

    void answer(HttpCall call, Principal.Client caller, String path) {
        Transcoded<?, ?> transcoded = BY_PATH.get(path);
        if (transcoded == null) {
            call.sendNotFound();
        } else if (call.allows("POST")) {
            calls.admit(caller, () -> transcode(call, caller, transcoded));
        }
    }

    private <Q extends Message, R extends Message> void transcode(
            HttpCall call, Principal.Client caller, Transcoded<Q, R> transcoded) {
        Q request = parse(call.body(MAX_REQUEST_BYTES), transcoded.method());
        call.whileConnected(() -> calls.call(caller, transcoded.method(), request, reply -> {
            if (transcoded.isSent().test(reply)) {
                long bytes = (long) HEAP_BYTES_A_BYTE * reply.getSerializedSize();
                memory.with(caller.user(), bytes, () -> call.sendLine(print(reply)));
            }
        }));
    }

    @SuppressWarnings("unchecked") // The prototype is the method's own.
    private static <Q extends Message> Q parse(String json, MethodDescriptor<Q, ?> method) {
        var marshaller = (MethodDescriptor.PrototypeMarshaller<Q>) method.getRequestMarshaller();
        Message.Builder request =
                Objects.requireNonNull(marshaller.getMessagePrototype()).newBuilderForType();
        try {
            JsonFormat.parser().merge(json, request);
            return (Q) request.build();
        } catch (InvalidProtocolBufferException e) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "The request is not valid. %s", e.getMessage())
                    .causedBy(e);
        }
    }

    private static String print(Message reply) {
        if (reply.getSerializedSize() > MAX_REPLY_BYTES) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "The answer is too large for the console. Use the command or the Python client.");
        }
        try {
            return PRINTER.print(reply);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException(e);
        }
    }
}
