package org.trixel.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.trixel.disk.MountedDisk.Unfit;
import org.trixel.model.file.DurableFiles;
import org.trixel.model.file.FileStatus;

/** Decides whether what is at a listed path is one of the node's disks. It labels a new one, and mends a rotten label. */
record DiskAdmission(Path path, String node, DiskCalls calls, DiskRoster roster, MountTable mounts) {
    DiskLabel admit() throws IOException {
        try {
            return findLabel();
        } finally {
            // Also if it fails, or the next try would label the mount point of a disk that has been taken out.
            roster.note(List.of(path));
        }
    }

    private DiskLabel findLabel() throws IOException {
        mendLabel();
        boolean isPermitted = calls.call("read", 0, () -> FileStatus.exists(path.resolve(MountedDisk.PERMIT)));
        if (ownLabel().isEmpty()) {
            if (!isPermitted && (roster.knows(path) || calls.call("read", 0, () -> mounts.lacksMountFor(path)))) {
                throw MountedDisk.absent(path);
            }
            calls.run("sync", 0, () -> DurableFiles.createFolder(path));
            // Another process may be labelling it too.
            try (NativeFile _ = MountedDisk.lock(path, calls)) {
                if (ownLabel().isEmpty()) {
                    calls.run("sync", 0, () -> DiskLabel.create(path, node));
                }
            }
        }
        try {
            if (isPermitted) {
                calls.run("write", 0, () -> Files.deleteIfExists(path.resolve(MountedDisk.PERMIT)));
            }
            // A label that an earlier try wrote may not be synced yet.
            calls.run("sync", 0, () -> DurableFiles.sync(path));
        } catch (IOException e) {
            if (!WriteRefusals.isReadOnly(e)) {
                throw e;
            }
        }
        return ownLabel().orElseThrow(() -> MountedDisk.absent(path));
    }

    /** Empty unless its folder is there too. */
    private Optional<DiskLabel> ownLabel() throws IOException {
        Optional<DiskLabel> found = calls.call("read", 0, () -> DiskLabel.read(path));
        if (found.isPresent() && !found.get().node().equals(node)) {
            throw new Unfit("it belongs to node " + found.get().node());
        }
        return found.isPresent() && hasFolder(found.get()) ? found : Optional.empty();
    }

    private boolean hasFolder(DiskLabel label) throws IOException {
        return calls.call("read", 0, () -> FileStatus.isFolder(label.folderOn(path)));
    }

    /** A label has no checksum. But if the disk's only folder of segments is one that the node has used, that tells. */
    private void mendLabel() throws IOException {
        List<DiskLabel> rivals = calls.call("read", 0, () -> DiskLabel.ofFoldersOn(path, node));
        if (rivals.size() == 1
                && roster.hasUsed(rivals.getFirst())
                && calls.call("read", 0, () -> rivals.getFirst().isMisspeltOn(path))) {
            try (NativeFile _ = MountedDisk.lock(rivals.getFirst().folderOn(path), calls)) {
                calls.run("sync", 0, () -> rivals.getFirst().writeOn(path));
            }
        }
    }
}
