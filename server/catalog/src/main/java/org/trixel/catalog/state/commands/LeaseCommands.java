package org.trixel.catalog.state.commands;

import java.util.Optional;
import java.util.UUID;
import org.trixel.catalog.state.tables.BulkIngestTable;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.store.StoreReader;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.IngestRecord;
import org.trixel.catalog.view.IngestState;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * Applies the renewal of an ingest's lease, and its abort. An ingest ends in a commit or in an abort, whichever the log
 * has first, and for good. Until then its writer, the coordinator, renews a lease. A node that sees
 * no renewal for long proposes an abort that names the lease it saw, and the abort is ignored if the lease was renewed
 * meanwhile. So no clock decides anything here.
 */
public final class LeaseCommands {
    private LeaseCommands() {}

    /** The store may move on between the reads, but an ending is final, and a stale lease aborts nothing. */
    public static IngestState stateOf(StoreReader store, UUID ingest) {
        Optional<IngestRecord> committed = store.get(key(CatalogTable.INGEST_IDS, ingest), IngestRecord.parser());
        if (committed.isPresent()) {
            return new IngestState.Committed(committed.get().getSerial());
        }
        return isAborted(store, ingest)
                ? new IngestState.Aborted()
                : new IngestState.Open(
                        store.number(key(CatalogTable.LEASES, ingest)).orElse(0L));
    }

    static long renew(StateTransition transition, Command.RenewLease renew) {
        UUID ingest = UUID.fromString(renew.getIngest());
        checkNotAborted(transition.store(), ingest);
        if (stateOf(transition.store(), ingest) instanceof IngestState.Open) {
            transition
                    .pendingWrites()
                    .put(key(CatalogTable.LEASES, ingest), transition.head().getIndex());
        }
        return transition.head().getVersion();
    }

    static long abort(StateTransition transition, Command.Abort abort) {
        UUID ingest = UUID.fromString(abort.getIngest());
        if (stateOf(transition.store(), ingest) instanceof IngestState.Open(long lease)
                && (!abort.hasLease() || abort.getLease() == lease)) {
            if (BulkIngestTable.isInstalling(transition.head(), ingest)) {
                throw BulkIngestTable.busy(transition.head());
            }
            end(transition, ingest);
            transition.pendingWrites().put(key(CatalogTable.ABORTED_INGESTS, ingest), new byte[0]);
        }
        return transition.head().getVersion();
    }

    /** Ends an ingest's lease, as it commits or aborts. Refuses an ingest that was aborted before. */
    static void end(StateTransition transition, UUID ingest) {
        checkNotAborted(transition.store(), ingest);
        transition.pendingWrites().remove(key(CatalogTable.LEASES, ingest));
    }

    static void checkNotAborted(StoreReader store, UUID ingest) {
        if (isAborted(store, ingest)) {
            throw new TrixelException(
                    ErrorCode.STALE_INGEST,
                    "The federation heard nothing of the ingest for too long, and swept its cells away. Ingest again.");
        }
    }

    private static boolean isAborted(StoreReader store, UUID ingest) {
        return store.get(key(CatalogTable.ABORTED_INGESTS, ingest)).isPresent();
    }

    private static StoreKey key(CatalogTable table, UUID ingest) {
        return table.key.and(ingest.toString());
    }
}
