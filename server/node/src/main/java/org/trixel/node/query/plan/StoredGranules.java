package org.trixel.node.query.plan;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.job.group.SwathCells;
import org.trixel.job.group.SwathCells.Granule;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.time.TimeRange;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;

/**
 * Lists the granules that may drive a job that groups by cells, from the catalog alone. Every node must list the same
 * ones, at any time. So each is judged by its own times, which compaction keeps, and not by its batch's.
 */
final class StoredGranules {
    private static final long BYTES_PER_GRANULE = 256;

    private StoredGranules() {}

    static SwathCells of(JobPlan plan) {
        Dataset driver = plan.job().driver();
        TimeRange times = plan.job().time();
        SortedMap<String, Granule> found = new TreeMap<>();
        for (DatasetSpan span : plan.spans(driver, times)) {
            int before = found.size();
            for (StoredBatch batch : plan.batches(driver, span.times())) {
                YieldPoint.offer();
                batch.unitsAt(plan.snapshot()).stream()
                        .filter(unit -> unit.times().overlaps(times))
                        .map(unit -> new Granule(unit.granule(), unit.times(), unit.cells()))
                        .forEach(part -> found.merge(part.name(), part, StoredGranules::joined));
                SwathCells.checkCount(found.size());
            }
            MemoryAccount.current().release(MemoryUse.BATCHES);
            MemoryAccount.current().add(MemoryUse.TILES, BYTES_PER_GRANULE * (found.size() - before));
        }
        return new SwathCells(List.copyOf(found.values()));
    }

    private static Granule joined(Granule one, Granule other) {
        return new Granule(one.name(), one.times().span(other.times()), one.cells() + other.cells());
    }
}
