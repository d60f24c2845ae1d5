package org.trixel.bench.tail;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.trixel.cluster.LocalNode;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.rpc.TaskGroup;

/**
 * Samples the memory, disk reads and processor time of local nodes' processes during a phase. Memory and reads are
 * known on Linux only, and are 0 elsewhere.
 */
public final class NodeWatch implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration AFTER_CANCELLING = Duration.ofMillis(500);

    /**
     * @param peakResidentBytes of the largest node, without the files that it has mapped
     * @param diskBytesASecond read by all nodes, the page cache aside
     * @param coresAfterCancelling used by all nodes from 0.5 to 1 s after the large jobs were cancelled
     */
    public record Usage(long peakResidentBytes, double diskBytesASecond, double coresAfterCancelling) {}

    private final List<LocalNode> nodes;
    private final TaskGroup thread = new TaskGroup(1);
    private final AtomicLong peakResident = new AtomicLong();
    private final Stopwatch watched = new Stopwatch();
    private final long[] readBefore;

    NodeWatch(List<LocalNode> nodes) {
        this.nodes = nodes;
        readBefore = nodes.stream().mapToLong(NodeWatch::bytesRead).toArray();
        thread.start(() -> {
            while (true) {
                nodes.forEach(
                        node -> peakResident.accumulateAndGet(1024 * figure(node, "status", "RssAnon"), Math::max));
                InterruptibleWaits.sleep(POLL_INTERVAL);
            }
        });
    }

    /** To be called as the large jobs are cancelled. */
    Usage finish() {
        double read = 0;
        for (int node = 0; node < nodes.size(); node++) {
            read += Math.max(0, bytesRead(nodes.get(node)) - readBefore[node]);
        }
        double readASecond = 1e9 * read / watched.elapsed().toNanos();
        InterruptibleWaits.sleep(AFTER_CANCELLING);
        long before = processorNanos();
        InterruptibleWaits.sleep(AFTER_CANCELLING);
        return new Usage(
                peakResident.get(), readASecond, (double) (processorNanos() - before) / AFTER_CANCELLING.toNanos());
    }

    private long processorNanos() {
        return nodes.stream()
                .flatMap(node -> ProcessHandle.of(node.pid()).stream())
                .flatMap(process -> process.info().totalCpuDuration().stream())
                .mapToLong(Duration::toNanos)
                .sum();
    }

    private static long bytesRead(LocalNode node) {
        return figure(node, "io", "read_bytes");
    }

    private static long figure(LocalNode node, String file, String name) {
        try {
            return Files.readAllLines(Path.of("/proc", Long.toString(node.pid()), file)).stream()
                    .filter(line -> line.startsWith(name + ":"))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException _) {
            // The node is dead, or this is not Linux.
            return 0;
        }
    }

    @Override
    public void close() {
        thread.close();
    }
}
