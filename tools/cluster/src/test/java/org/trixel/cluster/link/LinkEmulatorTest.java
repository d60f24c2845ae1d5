package org.trixel.cluster.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.trixel.cluster.process.PortAllocator;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tiling;
import org.trixel.protocol.rpc.TaskGroup;

/** Times here are lower bounds, which no slow machine can break. */
@Timeout(60)
@EnabledOnOs(value = OS.LINUX, disabledReason = "elsewhere, loopback aliases have to be set up first")
class LinkEmulatorTest {
    private Federation federation;
    private int port;

    @BeforeEach
    void takePorts() throws IOException {
        List<Integer> ports = PortAllocator.take(4);
        port = ports.get(2);
        federation = new Federation(
                List.of(
                        new Member("a-1", "a", EmulatorRoutes.hostOf("a"), ports.get(0), ports.get(1)),
                        new Member("b-1", "b", EmulatorRoutes.hostOf("b"), port, ports.get(3))),
                Tiling.DEFAULT);
    }

    @Test
    void bytesArriveIntactLateAndCountedUnderOneCap() throws IOException {
        byte[] sent = new byte[500_000];
        new Random(1).nextBytes(sent);
        try (var emulator = new LinkEmulator(federation, new WanSpec(List.of(100.0), 16), 2);
                var server = new ServerSocket(port, 8, InetAddress.getLoopbackAddress())) {
            Thread.startVirtualThread(() -> TaskGroup.forEach(List.of(1, 2), _ -> echoAtEnd(server)));
            long start = System.nanoTime();
            Queue<byte[]> echoes = new ConcurrentLinkedQueue<>();
            TaskGroup.forEach(List.of(1, 2), _ -> echoes.add(exchange(sent)));
            assertThat(echoes).containsExactly(sent, sent);
            // 1 MB at 2 MB/s out, a handshake and a round trip, and then at least one reply of 0.5 MB.
            assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofMillis(900));
            assertThat(emulator.traffic())
                    .containsExactly(new LinkTraffic("a", "b", 1_000_000), new LinkTraffic("b", "a", 1_000_000));
        }
    }

    @Test
    void aCallToAStoppedNodeIsClosed() throws IOException {
        try (var _ = new LinkEmulator(federation, new WanSpec(List.of(1.0), 0), 2);
                var socket = new Socket(EmulatorRoutes.gatewayOf(0), port)) {
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    private byte[] exchange(byte[] bytes) {
        try (var socket = new Socket(EmulatorRoutes.gatewayOf(0), port)) {
            socket.getOutputStream().write(bytes);
            socket.shutdownOutput();
            return socket.getInputStream().readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static int echoAtEnd(ServerSocket server) {
        try (Socket socket = server.accept()) {
            byte[] bytes = socket.getInputStream().readAllBytes();
            socket.getOutputStream().write(bytes);
            return bytes.length;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
