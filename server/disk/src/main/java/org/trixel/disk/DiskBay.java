package org.trixel.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The failure detector and state machine of one listed path. One thread probes the disk there, or tries to bring it into
 * use, and may hang with it. Another only looks for calls that hang. A disk that hangs, keeps giving errors or is gone is
 * <i>lost</i>: its {@link Volume} is abandoned, and its pieces count as missing. Nothing on it is changed, and it is taken
 * back once all its calls have returned and it passes a probe. Thread-safe.
 */
final class DiskBay {
    static final int MAX_ERRORS_IN_A_ROW = 5;

    private static final Logger LOG = LoggerFactory.getLogger(DiskBay.class);

    /** Each loss doubles the number of probes for which the disk stays out, up to this. As many good ones forgive all. */
    private static final int MAX_PROBES_OUT = 600;

    record Settings(ListedDisks listed, SegmentWriter.Disk disk, DiskSurroundings surroundings, int maxOpenSegments) {
        /** Among how many disks the node's buffers and mappings are divided. */
        int shares() {
            return Math.max(1, listed.paths().size());
        }
    }

    /** They must not block. */
    interface Events {
        /** Called once its pieces count as missing. */
        void lost();

        void returned();
    }

    private final Path path;
    private final Settings settings;
    private final DiskRecovery recovery;
    private final OriginFile origin;
    private final Events events;
    private final DiskCalls calls;
    private final List<Thread> threads;

    private @Nullable Volume volume;
    private String fault = "";
    private CompletableFuture<Boolean> settled = new CompletableFuture<>();

    /** Whether pieces have gone out of use unannounced. A disk's pieces count even while it is on its way back. */
    private boolean mayHaveCounted;

    private int probesOut;
    private int penalty;
    private volatile boolean isClosed;

    /** Like the next two, for the probing thread alone. */
    private @Nullable MountedDisk mounted;

    private int errorsInARow;
    private int goodProbes;

    DiskBay(Path path, Settings settings, DiskRecovery recovery, OriginFile origin, Events events) {
        this.origin = origin;
        this.path = path;
        this.settings = settings;
        this.recovery = recovery;
        this.events = events;
        calls = new DiskCalls(what -> settings.surroundings().beforeCall(path, what));
        threads = List.of(
                Thread.ofPlatform().name("disk-keeper").daemon().unstarted(this::keep),
                Thread.ofPlatform().name("disk-watcher").daemon().unstarted(this::watch));
    }

    void start() {
        threads.forEach(Thread::start);
    }

    /** Ends once the disk is in use or has failed. */
    synchronized CompletableFuture<Boolean> settled() {
        return settled;
    }

    /** Makes its segments unknown until they have been compared with the index again. That is no loss. */
    synchronized void recoverAgain() {
        abandon();
        if (fault.isEmpty() && settled.isDone()) {
            settled = new CompletableFuture<>();
        }
    }

    private synchronized void abandon() {
        if (volume != null && !volume.isLost()) {
            volume.files().abandon();
            mayHaveCounted |= volume.bytesStored() > 0;
        }
    }

    /** Never blocks. */
    static boolean hasRoom(Volume volume) {
        return volume.room().hasSpace() && !volume.room().awaitsTrial();
    }

    /** Never blocks. */
    synchronized DiskReport report() {
        if (!fault.isEmpty()) {
            return new DiskReport(path, DiskReport.State.FAILED, 0, 0, fault);
        }
        Volume its = volume;
        if (its == null) {
            return new DiskReport(path, DiskReport.State.OK, 0, 0, "");
        }
        return DiskReport.of(path, its, hasRoom(its));
    }

    private void watch() {
        try {
            while (!isClosed) {
                settings.surroundings().awaitLook(path);
                calls.look().ifPresent(this::fail);
            }
        } catch (InterruptedException _) {
            // The store is closing.
        }
    }

    private void keep() {
        try {
            while (!isClosed) {
                tend();
                settings.surroundings().awaitProbe();
            }
        } catch (InterruptedException _) {
            // The store is closing.
        } finally {
            release();
        }
    }

    private void tend() {
        if (mounted != null && mounted.volume().isLost()) {
            release();
        }
        MountedDisk inUse = mounted;
        try {
            if (inUse != null) {
                inUse.probe();
                noteGoodProbe();
            } else if (hasServedPenalty() && calls.areAllDone()) {
                bringIntoUse();
            }
            errorsInARow = 0;
        } catch (MountedDisk.Unfit e) {
            fail(String.valueOf(e.getMessage()));
        } catch (IOException | RuntimeException | Error e) {
            if (inUse == null || ++errorsInARow >= MAX_ERRORS_IN_A_ROW) {
                fail("it gives errors (%s)".formatted(e));
            }
        }
    }

    private void bringIntoUse() throws IOException {
        MountedDisk disk = MountedDisk.open(path, settings, calls, recovery.roster(), origin);
        mounted = disk;
        synchronized (this) {
            volume = disk.volume();
        }
        if (!recovery.volumes().add(disk.volume())) {
            throw new MountedDisk.Unfit("it has the label of another listed disk");
        }
        disk.claim();
        recovery.run(disk.volume(), disk.label());
        boolean hadFailed;
        synchronized (this) {
            if (disk.volume().isLost()) {
                return;
            }
            recovery.volumes().noteRecovered(disk.volume());
            hadFailed = !fault.isEmpty();
            fault = "";
            settled.complete(true);
        }
        if (hadFailed) {
            events.returned();
            LOG.info("The disk {} is in use again.", path);
        }
    }

    private void fail(String reason) {
        boolean isNews;
        boolean isLoss;
        synchronized (this) {
            abandon();
            isNews = fault.isEmpty();
            isLoss = isNews || mayHaveCounted;
            mayHaveCounted = false;
            if (isLoss) {
                probesOut = penalty;
                penalty = Math.min(MAX_PROBES_OUT, 2 * penalty + 1);
            }
            fault = reason;
            settled.complete(false);
        }
        if (isLoss && !isClosed) {
            // Before the log is written, which may hang too.
            events.lost();
        }
        if (isNews && !isClosed) {
            LOG.error(
                    "The disk {} has failed: {}. The node goes on without it, and copies its pieces again.",
                    path,
                    reason);
        }
    }

    private synchronized boolean hasServedPenalty() {
        probesOut = Math.max(-1, probesOut - 1);
        return probesOut < 0;
    }

    private synchronized void noteGoodProbe() {
        if (++goodProbes >= MAX_PROBES_OUT) {
            penalty = 0;
        }
    }

    private void release() {
        MountedDisk disk = mounted;
        mounted = null;
        goodProbes = 0;
        if (disk != null) {
            try {
                disk.close();
            } catch (IOException | UncheckedIOException e) {
                LOG.debug("The files of {} did not close", path, e);
            }
        }
    }

    void beginClosing() {
        isClosed = true;
        recoverAgain();
        threads.forEach(Thread::interrupt);
    }

    /** Gives up after a while, since the disk may hang. */
    void awaitClosed(Duration limit) throws InterruptedException {
        settled().complete(false);
        var _ = threads.getFirst().join(limit);
    }
}
