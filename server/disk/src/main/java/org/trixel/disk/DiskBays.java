package org.trixel.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The {@link DiskBay}s of all of a store's listed disks, of which there may be none. Thread-safe. */
final class DiskBays implements AutoCloseable {
    private static final Duration TIME_TO_CLOSE = Duration.ofSeconds(5);
    private static final Duration TIME_TO_READ_LABEL = DiskCalls.LOOK_PAUSE.multipliedBy(DiskCalls.MAX_LOOKS);

    private final List<DiskBay> bays;

    /** Starts to bring all the disks into use. */
    DiskBays(DiskBay.Settings settings, DiskRecovery recovery, DiskBay.Events events) throws IOException {
        List<Path> paths = settings.listed().paths();
        if (!paths.isEmpty() && !recovery.roster().exists()) {
            // If the node's own folder is new and its disks are not, a bare folder among them may be a mount point.
            recovery.roster().note(isAnyLabelled(settings.listed()) ? paths : List.of());
        }
        OriginFile origin = new OriginFile(settings.listed().originFile());
        bays = paths.stream()
                .map(path -> new DiskBay(path, settings, recovery, origin, events))
                .toList();
        bays.forEach(DiskBay::start);
    }

    private static boolean isAnyLabelled(ListedDisks listed) {
        return listed.paths().stream()
                .map(path -> CompletableFuture.supplyAsync(
                                () -> isLabelled(path, listed.node()),
                                work -> Thread.ofPlatform()
                                        .name("disk-label")
                                        .daemon()
                                        .start(work))
                        .completeOnTimeout(false, TIME_TO_READ_LABEL.toMillis(), TimeUnit.MILLISECONDS))
                .toList()
                .stream()
                .anyMatch(CompletableFuture::join);
    }

    private static boolean isLabelled(Path path, String node) {
        try {
            return DiskLabel.read(path)
                    .filter(label -> label.node().equals(node))
                    .isPresent();
        } catch (IOException _) {
            return false;
        }
    }

    /** Returns once each disk is in use or has failed. */
    void awaitSettled() {
        bays.forEach(bay -> bay.settled().join());
    }

    /** For a start. Two processes of one node would give out the same numbers, even on disks that they did not share. */
    void checkNoneIsLocked() throws IOException {
        for (DiskReport disk : reports()) {
            if (disk.fault().equals(MountedDisk.LOCKED)) {
                throw new IOException("another process is using the disk " + disk.path());
            }
        }
    }

    /** Before the index is opened anew. See {@link DiskBay#recoverAgain}. */
    void recoverAgain() {
        bays.forEach(DiskBay::recoverAgain);
    }

    List<DiskReport> reports() {
        return bays.stream().map(DiskBay::report).toList();
    }

    @Override
    public void close() {
        bays.forEach(DiskBay::beginClosing);
        try {
            for (DiskBay bay : bays) {
                bay.awaitClosed(TIME_TO_CLOSE.dividedBy(bays.size()).plusSeconds(1));
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
