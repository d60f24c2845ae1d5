package org.trixel.cluster.process;

import com.google.common.collect.Range;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Chooses loopback ports for the nodes of local clusters. That a port is free now is not enough: another cluster may be
 * about to bind it, or have a stopped node that will want it back. So all of a user's clusters take ports in turn, from
 * one counter in the temporary folder, and outside the kernel's range of ephemeral ports.
 */
public final class PortAllocator {
    private static final int FIRST = 10_000;
    private static final int COUNT = 22_000;
    private static final int MIN_USABLE = 2_000;
    private static final int CONNECT_MILLIS = 1000;

    private PortAllocator() {}

    public static synchronized List<Integer> take(int wanted) throws IOException {
        Path counter = Path.of(System.getProperty("java.io.tmpdir"), "trixel-ports-" + System.getProperty("user.name"));
        try (var file = FileChannel.open(
                        counter, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
                var _ = file.lock()) {
            ByteBuffer saved = ByteBuffer.allocate(Integer.BYTES);
            int next = file.read(saved, 0) == Integer.BYTES ? saved.getInt(0) : new Random().nextInt(COUNT);
            Range<Integer> outgoing = outgoingPorts();
            List<Integer> ports = new ArrayList<>();
            for (int tried = 0; ports.size() < wanted; tried++) {
                if (tried == COUNT) {
                    throw new IOException("Fewer than " + wanted + " ports are free");
                }
                next = Math.floorMod(next + 1, COUNT);
                if (!outgoing.contains(FIRST + next) && isFree(FIRST + next)) {
                    ports.add(FIRST + next);
                }
            }
            file.write(saved.clear().putInt(0, next), 0);
            return ports;
        }
    }

    /** Usually above all of ours, but Linux can be told otherwise. */
    private static Range<Integer> outgoingPorts() throws IOException {
        Path setting = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
        Range<Integer> usual = Range.atLeast(FIRST + COUNT);
        if (!Files.isReadable(setting)) {
            return usual;
        }
        String[] ends = Files.readAllLines(setting).getFirst().strip().split("\\s+", 2);
        Range<Integer> outgoing = Range.closed(Integer.parseInt(ends[0]), Integer.parseInt(ends[1]));
        // If that leaves none, we take our chances.
        return outgoing.contains(FIRST + MIN_USABLE) && outgoing.contains(FIRST + COUNT - MIN_USABLE)
                ? usual
                : outgoing;
    }

    public static boolean isListening(int port) {
        try (var socket = new Socket()) {
            socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), CONNECT_MILLIS);
            return true;
        } catch (IOException refused) {
            return false;
        }
    }

    public static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException taken) {
            return false;
        }
    }
}
