package org.trixel.catalog.state.tables;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.store.StoreReader;
import org.trixel.catalog.v1.Head;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.result.JobId;
import org.trixel.protocol.v1.JobRecord;

/**
 * Reads the records of confirmed jobs, and the snapshots that they pin against garbage collection. {@code JobCommands}
 * writes them.
 */
public final class JobTable {
    private JobTable() {}

    public static Optional<JobRecord> named(StoreReader store, JobId id) {
        return store.get(CatalogTable.JOBS.key.and(id), JobRecord.parser());
    }

    /** The oldest snapshot in a range at which a job that is kept reads a dataset. */
    public static Optional<Long> oldestSnapshot(StoreReader store, DatasetId dataset, long from, long before) {
        StoreKey prefix = CatalogTable.SNAPSHOT_PINS.key.and(dataset);
        List<Long> found = new ArrayList<>();
        if (from < before) {
            store.scan(prefix.and(from), prefix.and(before), (pin, _) -> !found.add(pin.numberAfter(prefix)));
        }
        return found.stream().findFirst();
    }

    public static boolean isAnyKept(StoreReader store, Head head) {
        List<StoreKey> found = new ArrayList<>();
        store.scan(
                CatalogTable.JOB_AGES.key.and(head.getForgottenMillis()),
                CatalogTable.JOB_AGES.key.end(),
                (age, _) -> !found.add(age));
        return !found.isEmpty();
    }
}
