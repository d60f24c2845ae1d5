package org.trixel.catalog.raft;

import java.nio.file.Path;
import java.util.Optional;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.trixel.catalog.store.DurableFile;
import org.trixel.catalog.v1.Head;

/**
 * What Ratis calls a snapshot: a place in the log up to which the replica is durable, so that the log may be purged.
 * It is only a mark. The replica is on disk anyway, and never has to go back to it.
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
