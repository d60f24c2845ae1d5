package org.trixel.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.CallOptions;
import io.grpc.InsecureChannelCredentials;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.Empty;

class EagerChannelTest {
    @Test
    @Timeout(90)
    void aHandshakeThatIsNeverAnsweredDoesNotHoldCallsForEver() throws IOException {
        try (ServerSocket mute = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
                Dialer.CloseableChannel line =
                        Dialer.with(InsecureChannelCredentials.create()).dial("127.0.0.1", mute.getLocalPort())) {
            assertThatThrownBy(() -> ClientCalls.blockingUnaryCall(
                            line, ClientsGrpc.getPingMethod(), CallOptions.DEFAULT, Empty.getDefaultInstance()))
                    .isInstanceOf(StatusRuntimeException.class)
                    .hasMessageContaining("shutdownNow");
        }
    }
}
