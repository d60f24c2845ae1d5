package org.trixel.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.trixel.model.file.DurableFiles;
import org.trixel.model.file.FileStatus;

/**
 * An empty file, which says that the listed disks have been written since the node's folder last knew them: that was
 * restored or replaced. The catalog in it may then lack ingests that did commit. An operator may delete the file. Thread-safe.
 */
record OlderFolderMark(Path file) {
    /** To be called before any such piece is indexed. */
    synchronized void set() throws IOException {
        if (!FileStatus.exists(file)) {
            DurableFiles.write(file, new byte[0]);
        }
    }

    /** Also if that cannot be told. */
    boolean isSet() {
        return !Files.notExists(file);
    }

    void clear() throws IOException {
        Files.deleteIfExists(file);
    }
}
