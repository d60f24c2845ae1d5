package org.trixel.catalog.state.commands;

import java.util.Optional;
import java.util.UUID;
import org.trixel.catalog.state.IngestRegistry;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.store.StoreReader;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.IngestRecord;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * An ingest ends in a commit or in a bar, whichever the log has first, and for good. Until then its client renews a
 * lease, and each renewal voids the bars that were proposed without knowing of it. No clock has a say here.
 */
public final class LeaseCommands {
    private LeaseCommands() {}

    /** The store may move on between the reads, but an ending is final, and a stale lease bars nothing. */
    public static IngestRegistry.Fate fateOf(StoreReader store, UUID ingest) {
        Optional<IngestRecord> committed = store.get(key(CatalogTable.INGEST_IDS, ingest), IngestRecord.parser());
        if (committed.isPresent()) {
            return new IngestRegistry.Committed(committed.get().getSerial());
        }
        return isBarred(store, ingest)
                ? new IngestRegistry.Barred()
                : new IngestRegistry.Open(
                        store.number(key(CatalogTable.LEASES, ingest)).orElse(0L));
    }

    static long renew(StateTransition transition, Command.Renew renew) {
        UUID ingest = UUID.fromString(renew.getIngest());
        checkNotBarred(transition.store(), ingest);
        if (fateOf(transition.store(), ingest) instanceof IngestRegistry.Open) {
            transition
                    .pendingWrites()
                    .put(key(CatalogTable.LEASES, ingest), transition.head().getIndex());
        }
        return transition.head().getVersion();
    }

    static long bar(StateTransition transition, Command.Bar bar) {
        UUID ingest = UUID.fromString(bar.getIngest());
        if (fateOf(transition.store(), ingest) instanceof IngestRegistry.Open(long lease)
                && (!bar.hasLease() || bar.getLease() == lease)) {
            end(transition, ingest);
            transition.pendingWrites().put(key(CatalogTable.BARRED_INGESTS, ingest), new byte[0]);
        }
        return transition.head().getVersion();
    }

    /** Refuses an ingest that was barred. */
    static void end(StateTransition transition, UUID ingest) {
        checkNotBarred(transition.store(), ingest);
        transition.pendingWrites().remove(key(CatalogTable.LEASES, ingest));
    }

    private static void checkNotBarred(StoreReader store, UUID ingest) {
        if (isBarred(store, ingest)) {
            throw new TrixelException(
                    ErrorCode.STALE_INGEST,
                    "The federation heard nothing of the ingest for too long, and swept its cells away. Ingest again.");
        }
    }

    private static boolean isBarred(StoreReader store, UUID ingest) {
        return store.get(key(CatalogTable.BARRED_INGESTS, ingest)).isPresent();
    }

    private static StoreKey key(CatalogTable table, UUID ingest) {
        return table.key.and(ingest.toString());
    }
}
