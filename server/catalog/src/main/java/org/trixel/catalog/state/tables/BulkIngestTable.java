package org.trixel.catalog.state.tables;

import java.util.Optional;
import java.util.UUID;
import org.trixel.catalog.store.PendingWrites;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.store.StoreReader;
import org.trixel.catalog.v1.BulkIngestRecord;
import org.trixel.catalog.v1.HeadOrBuilder;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * Access to the records of bulk ingests and of their staged pages, and the locks that an installation holds. A write
 * that meets a lock is refused with {@code OVERLOADED}; its writer helps the installation to its end, and tries again.
 */
public final class BulkIngestTable {

    private BulkIngestTable() {}

    public static StoreKey keyOf(UUID ingest) {
        return CatalogTable.BULK_INGESTS.key.and(ingest.toString());
    }

    public static Optional<BulkIngestRecord> of(StoreReader store, UUID ingest) {
        return store.get(keyOf(ingest), BulkIngestRecord.parser());
    }

    /** To be called once the ingest has no page left. */
    public static void remove(PendingWrites pendingWrites, UUID ingest) {
        pendingWrites.remove(keyOf(ingest));
        pendingWrites.remove(RefusalTable.keyOf(ingest));
    }

    /** The prefix of an ingest's pages, which their numbers follow. */
    public static StoreKey pagesOf(UUID ingest) {
        return CatalogTable.PAGES.key.and(ingest.toString());
    }

    public static boolean isInstalling(HeadOrBuilder head, UUID ingest) {
        return head.getInstallation().getIngest().equals(ingest.toString());
    }

    public static boolean isInstallingInto(HeadOrBuilder head, DatasetId dataset) {
        return head.getInstallation().getDataset().equals(dataset.toString());
    }

    public static void checkNotLocked(HeadOrBuilder head, DatasetId dataset) {
        if (isInstallingInto(head, dataset)) {
            throw busy(head);
        }
    }

    static void checkNotReserved(HeadOrBuilder head, long version) {
        if (head.hasInstallation() && version >= head.getInstallation().getVersion()) {
            throw busy(head);
        }
    }

    public static TrixelException busy(HeadOrBuilder head) {
        return new TrixelException(
                ErrorCode.OVERLOADED,
                "The catalog is committing a large ingest into dataset '%s', so nothing was changed. Try again, or allow"
                        + " a longer --timeout.",
                DatasetId.parse(head.getInstallation().getDataset()).name());
    }
}
