package org.trixel.catalog.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.trixel.model.file.DurableFiles;
import org.trixel.model.file.FileStatus;

/**
 * The folders of a {@link RocksStore}: the database's own, and a sibling for transfers to and from peers. It replaces
 * the database with a received one by two renames, and undoes a replacement that a crash interrupted.
 */
record StoreFolder(Path path) {
    /** Undoes a replacement that a crash interrupted, and clears away all transfers. */
    void prepare() throws IOException {
        if (FileStatus.exists(replaced()) && !FileStatus.exists(path)) {
            Files.move(replaced(), path, ATOMIC_MOVE);
        }
        delete(transfers());
        DurableFiles.createFolder(path);
    }

    /** A name for a new folder on the same disk. */
    Path newTransfer() throws IOException {
        return Files.createDirectories(transfers()).resolve(UUID.randomUUID().toString());
    }

    /** Durably. The database must be closed. */
    void replaceWith(Path transfer) throws IOException {
        delete(replaced());
        Files.move(path, replaced(), ATOMIC_MOVE);
        try {
            Files.move(transfer, path, ATOMIC_MOVE);
        } catch (IOException e) {
            Files.move(replaced(), path, ATOMIC_MOVE);
            throw e;
        }
        DurableFiles.syncParent(path);
        delete(replaced());
    }

    static void delete(Path folder) throws IOException {
        if (FileStatus.exists(folder)) {
            MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private Path transfers() {
        return path.resolveSibling("transfers");
    }

    private Path replaced() {
        return transfers().resolve("replaced");
    }
}
