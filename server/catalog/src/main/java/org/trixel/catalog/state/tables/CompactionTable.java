package org.trixel.catalog.state.tables;

import java.util.List;
import java.util.Optional;
import org.trixel.catalog.store.PendingWrites;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.store.StoreReader;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.model.federation.Feature;
import org.trixel.protocol.v1.BuildCompactedRequest;
import org.trixel.protocol.v1.CompactionSource;

/**
 * What each compaction made of what, from format 8 on. A node may learn of one at any time, and by then the new pieces may
 * be lost. So it keeps the old ones until it has seen enough copies of the new, and can build those from them.
 */
public final class CompactionTable {

    private CompactionTable() {}

    /** @param sources with their footprints */
    public static void add(StateTransition transition, long serial, List<CompactionSource> sources) {
        if (Feature.COMPACTION_RECORDS.isIn(transition.head().getFormat())) {
            PendingWrites rows = transition.pendingWrites();
            sources.forEach(
                    source -> rows.put(keyOf(source.getSerial(), source.getId().getNumber()), serial));
            rows.put(
                    CatalogTable.COMPACTED_FROM.key.and(serial),
                    BuildCompactedRequest.newBuilder().addAllSources(sources).build());
        }
    }

    /** For a batch that is being removed. What was compacted into it stays known, as the ids of ingests do. */
    public static void forgetSources(StateTransition transition, BatchRecord batch) {
        if (Feature.COMPACTION_RECORDS.isIn(transition.head().getFormat()) && batch.getOriginsCount() > 0) {
            transition.pendingWrites().remove(CatalogTable.COMPACTED_FROM.key.and(batch.getSerial()));
        }
    }

    /** None unless a compaction made the batch. */
    public static List<CompactionSource> sourcesOf(StoreReader store, long serial) {
        return store.get(CatalogTable.COMPACTED_FROM.key.and(serial), BuildCompactedRequest.parser())
                .map(BuildCompactedRequest::getSourcesList)
                .orElse(List.of());
    }

    /** The batch that now has the cells of a removed one, after any number of compactions. Empty if nobody needs them. */
    public static Optional<BatchRecord> heirOf(StoreReader store, long serial, int number) {
        Optional<Long> next = store.number(keyOf(serial, number));
        while (next.isPresent()) {
            // In this order, since it may be compacted in between.
            Optional<BatchRecord> heir = store.get(BatchTable.keyOf(next.get(), 0), BatchRecord.parser());
            if (heir.isPresent()) {
                return heir;
            }
            next = store.number(keyOf(next.get(), 0));
        }
        return Optional.empty();
    }

    private static StoreKey keyOf(long serial, int number) {
        return CatalogTable.COMPACTED_INTO.key.and(serial).and(number);
    }
}
