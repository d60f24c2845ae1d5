package org.trixel.catalog.raft.workarounds;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.jspecify.annotations.Nullable;
import org.trixel.catalog.store.StoreFailure;
import org.trixel.model.file.DurableFiles;

/**
 * Syncs the folder of a voter's log. Ratis syncs what is in its files, but not their names, so a loss of power could undo
 * the renaming that stores a vote, or take a new segment with all its entries. A sync costs as much as a write to the log,
 * so there is one only after a change.
 */
public final class LogFolderSync {
    /** The folders of the log, its Raft group, its seat, all seats, and the catalog. Any of them may be new. */
    private static final int NESTED_FOLDERS = 5;

    private final RaftStorage storage;
    private final Path folder;
    private volatile @Nullable RaftStorageMetadata syncedVote;
    private Set<Path> syncedFiles = Set.of();

    /** Makes the folder itself durable. */
    public LogFolderSync(RaftStorage storage) throws IOException {
        this.storage = storage;
        this.folder = storage.getStorageDir().getCurrentDir().toPath().toAbsolutePath();
        for (Path nested :
                Stream.iterate(folder, Path::getParent).limit(NESTED_FOLDERS).toList()) {
            DurableFiles.syncParent(nested);
        }
    }

    /** To be called, by any thread, before another voter can rely on this one's term or vote. */
    public void syncVote() {
        try {
            RaftStorageMetadata vote = storage.getMetadataFile().getMetadata();
            if (!vote.equals(syncedVote)) {
                DurableFiles.sync(folder);
                syncedVote = vote;
            }
        } catch (IOException e) {
            throw new StoreFailure(e);
        }
    }

    /** For any thread. */
    public void sync() throws IOException {
        DurableFiles.sync(folder);
    }

    /**
     * For the writer of the log, as it begins a sync.
     *
     * @param wasTruncated since the last call. A new segment may then have the name of one that was deleted
     */
    void syncSegments(boolean wasTruncated) throws IOException {
        Set<Path> files = Set.copyOf(MoreFiles.listFiles(folder));
        if (wasTruncated || !files.equals(syncedFiles)) {
            DurableFiles.sync(folder);
            syncedFiles = files;
        }
    }
}
