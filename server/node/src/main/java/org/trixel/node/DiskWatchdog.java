package org.trixel.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.disk.DiskCalls;
import org.trixel.node.scheduler.PeriodicTask;

/**
 * Detection of disk stalls, as in CockroachDB. The disk has failed while one call to it has waited for ten seconds, or
 * while it gives errors. So that an idle node notices too, this syncs a small file every second, its <em>probe</em>.
 *
 * <p>The node does not exit, since a stall may strike all nodes at once, and pass. It takes no calls
 * ({@link DiskFence}) and does not vote for as long as the fault lasts. This is for the node's own folder: the store
 * watches each listed disk apart, and does without one that fails. Thread-safe.
 */
final class DiskWatchdog implements AutoCloseable {
    static final int MAX_ERRORS_IN_A_ROW = 5;

    private static final Logger LOG = LoggerFactory.getLogger(DiskWatchdog.class);
    private static final Duration PROBE_PAUSE = Duration.ofSeconds(1);

    private static final int PROBE_BYTES = 4096;

    /** With less than this free, an error means only that the disk is full. */
    private static final long FULL_BYTES = 1 << 20;

    private final Path folder;
    private final DiskCalls calls;
    private final DiskCalls.Action storeCheck;
    private final AtomicInteger errorsInARow = new AtomicInteger();
    private List<PeriodicTask> tasks = List.of();
    private volatile @Nullable FileChannel probe;
    private volatile String lastError = "";
    private volatile Optional<String> fault = Optional.empty();

    /** @param storeCheck is part of each probe, since errors may strike the store's files alone */
    DiskWatchdog(Path folder, DiskCalls calls, DiskCalls.Action storeCheck) {
        this.storeCheck = storeCheck;
        this.folder = folder;
        this.calls = calls;
    }

    DiskWatchdog start() {
        tasks = List.of(
                new PeriodicTask("disk-probe", PROBE_PAUSE, this::probe),
                new PeriodicTask("disk-watchdog", DiskCalls.LOOK_PAUSE, this::look));
        return this;
    }

    /** What is wrong with the disk now, in words. Never blocks. */
    Optional<String> fault() {
        return fault;
    }

    /** Overwrites the file in place, which needs no room on most file systems. For one thread. */
    void probe() {
        try {
            FileChannel file = probe == null ? openProbe() : probe;
            calls.run("write", PROBE_BYTES, () -> file.write(ByteBuffer.allocate(PROBE_BYTES), 0));
            calls.run("sync", PROBE_BYTES, () -> file.force(false));
            storeCheck.run();
            errorsInARow.set(0);
        } catch (IOException e) {
            // When the fault passes, as when a volume is mounted again, what was opened before it may go on failing.
            closeProbe();
            lastError = e.toString();
            if (isFull()) {
                errorsInARow.set(0);
            } else {
                errorsInARow.incrementAndGet();
            }
        }
    }

    /** Never touches the disk before it has given its verdict: the log may be there too. For one thread. */
    void look() {
        boolean hadFailed = fault.isPresent();
        fault = calls.look()
                .or(() -> errorsInARow.get() < MAX_ERRORS_IN_A_ROW
                        ? Optional.empty()
                        : Optional.of("it gives errors (%s)".formatted(lastError)));
        if (fault.isPresent() && !hadFailed) {
            LOG.error("The disk of {} has failed: {}. The node is out until it works again.", folder, fault.get());
        } else if (fault.isEmpty() && hadFailed) {
            LOG.info("The disk of {} works again.", folder);
        }
    }

    private FileChannel openProbe() throws IOException {
        calls.run("write", 0, () -> probe = FileChannel.open(folder.resolve("probe"), CREATE, WRITE));
        return requireNonNull(probe);
    }

    private void closeProbe() {
        try (FileChannel _ = probe) {
            probe = null;
        } catch (IOException _) {
            // The next probe meets the same error.
        }
    }

    /** A disk that cannot be asked has a size of 0. One that has run out of inodes has free bytes. */
    private boolean isFull() {
        File disk = folder.toFile();
        return lastError.contains("No space left") || (disk.getUsableSpace() < FULL_BYTES && disk.getTotalSpace() > 0);
    }

    @Override
    public void close() {
        tasks.forEach(PeriodicTask::close);
        closeProbe();
    }
}
