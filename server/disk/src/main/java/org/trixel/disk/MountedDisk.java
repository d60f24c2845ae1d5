package org.trixel.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.trixel.model.file.DurableFiles;
import org.trixel.model.file.FileStatus;

/**
 * A listed disk that was found at its path and is this node's. It decides whether a folder may be used, and probes it from
 * then on. All its calls go by name, so they fail once the disk is unmounted. For one thread, which may hang in them.
 */
final class MountedDisk {
    /** An operator creates this file to say that a folder without a label is a new disk, and no bare mount point. */
    static final String PERMIT = "new-disk";

    private static final int PROBE_BYTES = 4096;

    /** With less than this free, an error means only that the disk is full. */
    private static final long FULL_BYTES = 1 << 20;

    /** What is at the path is not the node's disk, which no further probe is needed to tell. */
    static final class Unfit extends IOException {
        private static final long serialVersionUID = 1;

        Unfit(String reason) {
            super(reason);
        }
    }

    private final Path path;
    private final Path folder;
    private final DiskLabel label;
    private final Path originFile;
    private final DiskCalls calls;
    private final FreeSpace measured;
    private final Volume volume;

    /** Asking for it may hang, so it is kept from the last write or probe. */
    private volatile long freeBytes;

    private boolean hasProbeFile;

    private MountedDisk(Path path, DiskLabel label, DiskBay.Settings settings, DiskCalls calls, DiskRoster roster)
            throws IOException {
        this.path = path;
        this.label = label;
        this.calls = calls;
        folder = label.folderOn(path);
        originFile = settings.listed().originFile();
        measured = calls.call("read", 0, () -> settings.surroundings().freeSpaceOf(path));
        FreeSpace kept = new FreeSpace(() -> freeBytes, measured.reserve(), measured.cheapRewriteBytes());
        SegmentFiles files = new SegmentFiles(
                folder,
                calls,
                DiskThreads.start(),
                Math.ceilDiv(settings.maxOpenSegments(), Math.min(4, settings.shares())),
                settings.shares());
        volume = new Volume(
                files,
                new SegmentWriter(files, settings.disk(), roster),
                new DiskRoom(folder, settings.disk(), kept),
                kept.segmentBytes(),
                this::measure);
    }

    /** Labels the disk if it is new. It has passed a probe, and none of its segments is known yet. */
    static MountedDisk open(Path path, DiskBay.Settings settings, DiskCalls calls, DiskRoster roster)
            throws IOException {
        DiskLabel label;
        try {
            label = labelOf(path, settings.listed().node(), calls, roster);
        } finally {
            // Also if it fails, or the next try would label the mount point of a disk that has been taken out.
            roster.note(List.of(path));
        }
        checkOrigin(label.folderOn(path), settings.listed().originFile(), calls);
        MountedDisk disk = new MountedDisk(path, label, settings, calls, roster);
        disk.probe();
        return disk;
    }

    private static DiskLabel labelOf(Path path, String node, DiskCalls calls, DiskRoster roster) throws IOException {
        Optional<DiskLabel> found = calls.call("read", 0, () -> DiskLabel.read(path));
        if (found.isPresent() && !found.get().node().equals(node)) {
            throw new Unfit("it belongs to node " + found.get().node());
        }
        boolean isPermitted = calls.call("read", 0, () -> FileStatus.exists(path.resolve(PERMIT)));
        if (found.isEmpty()
                || !calls.call("read", 0, () -> FileStatus.isFolder(found.get().folderOn(path)))) {
            if (roster.knows(path) && !isPermitted) {
                throw absent(path);
            }
            calls.run("sync", 0, () -> DiskLabel.create(path, node));
        }
        if (isPermitted) {
            calls.run("write", 0, () -> Files.deleteIfExists(path.resolve(PERMIT)));
        }
        // A label that an earlier try wrote may not be synced yet.
        calls.run("sync", 0, () -> DurableFiles.sync(path));
        return calls.call("read", 0, () -> DiskLabel.read(path))
                .filter(label -> label.node().equals(node))
                .orElseThrow(() -> absent(path));
    }

    private static Unfit absent(Path path) {
        return new Unfit(
                "it is unmounted, emptied or replaced (to use what is there now as a new disk, create the file %s)"
                        .formatted(path.resolve(PERMIT)));
    }

    /** Another federation would sweep its pieces. If the node's folder is new, the disk says whose they are. */
    private static void checkOrigin(Path folder, Path originFile, DiskCalls calls) throws IOException {
        Optional<byte[]> onDisk = calls.call("read", 0, () -> contentOf(folder.resolve("origin")));
        if (onDisk.isEmpty()
                || calls.call("read", 0, () -> FileStatus.list(folder)).stream()
                        .noneMatch(file -> file.toString().endsWith(".segment"))) {
            return;
        }
        synchronized (MountedDisk.class) {
            Optional<byte[]> own = contentOf(originFile);
            if (own.isEmpty()) {
                DurableFiles.write(originFile, onDisk.get());
            } else if (!Arrays.equals(own.get(), onDisk.get())) {
                throw new Unfit("its pieces belong to another federation");
            }
        }
    }

    Volume volume() {
        return volume;
    }

    /** Reads the label and syncs a small file, so that an idle disk is watched too. A full disk passes. */
    void probe() throws IOException {
        if (!calls.call("read", 0, () -> DiskLabel.read(path)).equals(Optional.of(label))) {
            throw absent(path);
        }
        measure();
        try {
            calls.run("sync", PROBE_BYTES, this::writeProbe);
            copyOrigin();
        } catch (NoSuchFileException _) {
            throw absent(path);
        } catch (Unfit e) {
            throw e;
        } catch (IOException e) {
            if (!e.toString().contains("No space left") && (freeBytes >= FULL_BYTES || freeBytes == 0)) {
                throw e;
            }
        }
        if (volume.room().awaitsTrial()) {
            var _ = calls.call("sync", 1 << 20, volume.room()::hasRoom);
        }
    }

    /** In place, which needs no room on most file systems. */
    private void writeProbe() throws IOException {
        try (FileChannel file =
                FileChannel.open(folder.resolve("probe"), hasProbeFile ? Set.of(WRITE) : Set.of(CREATE, WRITE))) {
            hasProbeFile = true;
            file.write(ByteBuffer.allocate(PROBE_BYTES), 0);
            file.force(false);
        }
    }

    private void copyOrigin() throws IOException {
        Path copy = folder.resolve("origin");
        Optional<byte[]> own;
        try {
            own = contentOf(originFile);
        } catch (IOException _) {
            // That is no fault of this disk.
            return;
        }
        if (own.isPresent()
                && !Arrays.equals(
                        own.get(), calls.call("read", 0, () -> contentOf(copy)).orElse(null))) {
            // The node may have joined another federation, if it had no pieces at its start and this disk came late.
            checkOrigin(folder, originFile, calls);
            calls.run("sync", 0, () -> DurableFiles.write(copy, own.get()));
        }
    }

    private void measure() throws IOException {
        freeBytes = calls.call("read", 0, () -> measured.freeBytes().getAsLong());
    }

    private static Optional<byte[]> contentOf(Path file) throws IOException {
        try {
            return Optional.of(Files.readAllBytes(file));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
    }
}
