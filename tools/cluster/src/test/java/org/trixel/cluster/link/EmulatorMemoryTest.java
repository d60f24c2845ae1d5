package org.trixel.cluster.link;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trixel.cluster.process.DaemonProcess;
import org.trixel.cluster.process.PortAllocator;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tiling;

/** Sixty nodes open thousands of connections, and many may stall. This has fewer, in a JVM with a small heap. */
@Timeout(120)
@EnabledOnOs(value = OS.LINUX, disabledReason = "elsewhere, loopback aliases have to be set up first")
class EmulatorMemoryTest {
    private static final byte[] BLOCK = new byte[1024];

    @ParameterizedTest
    @CsvSource({"400, 1", "12, 8192"})
    void connectionsThatNobodyReadsFitInASmallHeap(int connections, int blocksEach, @TempDir Path folder)
            throws IOException, InterruptedException {
        var daemon = new DaemonProcess(folder.resolve("identity"), folder.resolve("log"));
        Process process = daemon.start(
                List.of("-Xmx40m", "-XX:+UseSerialGC"),
                EmulatorMemoryTest.class,
                Integer.toString(connections),
                Integer.toString(blocksEach));
        try {
            assertThat(process.waitFor()).as(daemon::logTail).isZero();
        } finally {
            process.destroyForcibly();
        }
    }

    static void main(String[] arguments) throws IOException, InterruptedException {
        int blocksEach = Integer.parseInt(arguments[1]);
        List<Integer> ports = PortAllocator.take(4);
        var federation = new Federation(
                List.of(
                        new Member("a-1", "a", EmulatorRoutes.hostOf("a"), ports.get(0), ports.get(1)),
                        new Member("b-1", "b", EmulatorRoutes.hostOf("b"), ports.get(2), ports.get(3))),
                Tiling.DEFAULT);
        try (var emulator = new LinkEmulator(federation, new WanSpec(List.of(0.0), 0), 2);
                var server = new ServerSocket(ports.get(2), 8, InetAddress.getLoopbackAddress())) {
            List<Socket> unread = new ArrayList<>();
            while (unread.size() < Integer.parseInt(arguments[0])) {
                unread.add(send(server, blocksEach));
            }
            for (List<LinkTraffic> before = List.of(); !before.equals(emulator.traffic()); ) {
                before = emulator.traffic();
                Thread.sleep(Duration.ofMillis(300));
            }
            // They do not stop another connection, and have lost nothing.
            receive(send(server, 1024), 1024);
            for (Socket socket : unread) {
                receive(socket, blocksEach);
            }
        }
    }

    /** Returns the receiver's end of a new connection. */
    private static Socket send(ServerSocket server, int blocks) throws IOException {
        var sender = new Socket(EmulatorRoutes.gatewayOf(0), server.getLocalPort());
        Thread.startVirtualThread(new FutureTask<>(() -> {
            try (sender) {
                for (int block = 0; block < blocks; block++) {
                    sender.getOutputStream().write(BLOCK);
                }
                return sender.getInputStream().read();
            }
        }));
        return server.accept();
    }

    private static void receive(Socket socket, int blocks) throws IOException {
        try (socket) {
            socket.shutdownOutput();
            long bytes = socket.getInputStream().transferTo(OutputStream.nullOutputStream());
            checkState(bytes == (long) blocks * BLOCK.length, "%s bytes arrived", bytes);
        }
    }
}
