package org.trixel.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trixel.model.file.DurableFiles;
import org.trixel.model.file.FileStatus;

/**
 * A listed disk that was found at its path and is this node's. It holds the disk's lock, and probes it.
 * All its calls go by name, so they fail once the disk is unmounted. For one thread, which may hang in them.
 */
final class MountedDisk {
    /** An operator creates this file to say that a folder without a label is a new disk, and no bare mount point. */
    static final String PERMIT = "new-disk";

    static final String LOCKED = "another process is using it";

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
    private final OriginFile origin;
    private final DiskCalls calls;
    private final FreeSpace measured;
    private final Volume volume;

    /** Asking for it may hang, so it is kept from the last write or probe. */
    private volatile long freeBytes;

    private @Nullable NativeFile lock;
    private boolean hasProbeFile;

    private MountedDisk(
            Path path,
            DiskLabel label,
            DiskBay.Settings settings,
            DiskCalls calls,
            DiskRoster roster,
            OriginFile origin)
            throws IOException {
        this.path = path;
        this.label = label;
        this.calls = calls;
        folder = label.folderOn(path);
        this.origin = origin;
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

    /** Labels the disk if it is new. Nothing else on it has been touched, and it is to be {@linkplain #claim claimed} next. */
    static MountedDisk open(Path path, DiskBay.Settings settings, DiskCalls calls, DiskRoster roster, OriginFile origin)
            throws IOException {
        DiskLabel label = new DiskAdmission(
                        path,
                        settings.listed().node(),
                        calls,
                        roster,
                        settings.surroundings().mounts())
                .admit();
        return new MountedDisk(path, label, settings, calls, roster, origin);
    }

    /** Shuts other processes out until it is closed. It has then passed a probe, and none of its segments is known yet. */
    void claim() throws IOException {
        lock = lock(folder, calls);
        checkOrigin();
        probe();
    }

    static NativeFile lock(Path folder, DiskCalls calls) throws IOException {
        return calls.call("read", 0, () -> NativeFile.lock(folder)).orElseThrow(() -> new Unfit(LOCKED));
    }

    /** Waits for the volume's last calls, so that no late write can pass a recovery, here or in another process. */
    void close() throws IOException {
        try (NativeFile _ = lock) {
            volume.files().abandon();
            volume.close();
        }
    }

    static Unfit absent(Path path) {
        return new Unfit(
                "it is unmounted, emptied or replaced (to use what is there now as a new disk, create the file %s)"
                        .formatted(path.resolve(PERMIT)));
    }

    /** Another federation would sweep its pieces. */
    private void checkOrigin() throws IOException {
        Optional<byte[]> copy = readOrigin();
        if (copy.isPresent()
                && calls.call("read", 0, () -> FileStatus.list(folder)).stream()
                        .anyMatch(file -> file.toString().endsWith(".segment"))
                && !origin.accepts(copy.get())) {
            throw new Unfit("its pieces belong to another federation");
        }
    }

    private Optional<byte[]> readOrigin() throws IOException {
        return calls.call("read", 0, () -> OriginFile.readSound(folder.resolve("origin")));
    }

    DiskLabel label() {
        return label;
    }

    Volume volume() {
        return volume;
    }

    /** Reads the label and syncs a small file, so that an idle disk is watched too. A full or read-only disk passes. */
    void probe() throws IOException {
        if (!calls.call("read", 0, () -> DiskLabel.read(path)).equals(Optional.of(label))) {
            throw absent(path);
        }
        measure();
        try {
            calls.run("sync", PROBE_BYTES, this::writeProbe);
            volume.room().noteReadOnly(false);
            copyOrigin();
        } catch (NoSuchFileException _) {
            throw absent(path);
        } catch (Unfit e) {
            throw e;
        } catch (IOException e) {
            if (WriteRefusals.isReadOnly(e)) {
                volume.room().noteReadOnly(true);
            } else if (!WriteRefusals.isForRoom(e) && (freeBytes >= FULL_BYTES || freeBytes == 0)) {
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
        Optional<byte[]> own;
        try {
            own = origin.read();
        } catch (IOException _) {
            // That is no fault of this disk.
            return;
        }
        if (own.isPresent() && !Arrays.equals(own.get(), readOrigin().orElse(null))) {
            // The node may have joined another federation, if it had no pieces at its start and this disk came late.
            checkOrigin();
            calls.run("sync", 0, () -> DurableFiles.write(folder.resolve("origin"), own.get()));
        }
    }

    private void measure() throws IOException {
        freeBytes = calls.call("read", 0, () -> measured.freeBytes().getAsLong());
    }
}
