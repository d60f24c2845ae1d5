package org.trixel.catalog.raft;

import java.nio.file.Path;
import java.util.Optional;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.trixel.catalog.store.DurableFile;
import org.trixel.catalog.v1.Head;

/**
 * The catalog's Raft snapshot: a file with the term and index up to which the replica is durable, so that the log may
 * be purged that far. It holds no state, because the replica is on disk anyway and never has to go back to it. It is
 * called a checkpoint here, since a <i>snapshot</i> is the version that a job reads.
 */
final class RaftCheckpoint {
    private final DurableFile file;
    private volatile @Nullable TermIndex place;

    RaftCheckpoint(Path folder) {
        this.file = new DurableFile(folder.resolve("checkpoint"));
        this.place = file.read(Head.parser())
                .map(head -> TermIndex.valueOf(head.getTerm(), head.getIndex()))
                .orElse(null);
    }

    Optional<TermIndex> place() {
        return Optional.ofNullable(place);
    }

    long index() {
        return place().map(TermIndex::getIndex).orElse(-1L);
    }

    synchronized void advanceTo(TermIndex next) {
        if (next.getIndex() > index()) {
            file.write(Head.newBuilder()
                    .setTerm(next.getTerm())
                    .setIndex(next.getIndex())
                    .build());
            place = next;
        }
    }
}
