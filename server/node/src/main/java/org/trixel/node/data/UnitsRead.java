package org.trixel.node.data;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.job.group.StampRule;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.SaveProto;

/**
 * The steps or granules of one dataset that a saved job could have read, as the catalog lists them at some version. The
 * save is stale if there are others now, or newer ones.
 *
 * @param keys ascending, as {@link IngestUnit#key} gives them
 * @param newestVersion the last that wrote any of them
 */
public record UnitsRead(long[] keys, long newestVersion) {
    public static UnitsRead of(CatalogView catalog, Dataset dataset, SaveProto.Read read, long snapshot) {
        TimeRange times = ModelWire.decode(read.getTimes());
        StampRule stamps = read.getRule() == SaveProto.Rule.BEFORE_END
                ? StampRule.ofStatistics(dataset.schema(), catalog.formatOf(snapshot))
                : StampRule.AS_STAMPED;
        TimeRange sought = stamps.stampsOf(times);
        LongStream.Builder keys = LongStream.builder();
        long newest = 0;
        for (TimeRange rest = sought, page; rest.length() > 0; rest = new TimeRange(page.end(), sought.end())) {
            page = dataset.schema().isTimeless() ? rest : catalog.firstPage(dataset.id(), rest);
            // A unit may be spread over several batches.
            Set<Long> listed = new HashSet<>();
            for (StoredBatch batch : catalog.batches(dataset.id(), page, snapshot)) {
                TrixelException.throwIfInterrupted();
                for (StoredBatch.Unit unit : batch.unitsAt(snapshot)) {
                    if (isRead(unit, read.getRule(), stamps, times)) {
                        listed.add(unit.key());
                        newest = Math.max(newest, unit.version());
                    }
                }
            }
            listed.forEach(keys::add);
        }
        long[] sorted = keys.build().sorted().toArray();
        return new UnitsRead(
                IntStream.range(0, sorted.length)
                        .filter(i -> i == 0 || sorted[i] != sorted[i - 1])
                        .mapToLong(i -> sorted[i])
                        .toArray(),
                newest);
    }

    private static boolean isRead(StoredBatch.Unit unit, SaveProto.Rule rule, StampRule stamps, TimeRange times) {
        if (unit.step().isEmpty()) {
            return unit.times().overlaps(times);
        }
        IngestUnit.Step step = unit.asStep().orElseThrow();
        return rule == SaveProto.Rule.BOUNDS
                ? step.bounds().overlaps(times)
                : times.equals(TimeRange.ALWAYS) || times.contains(stamps.timeOf(step, step.time()));
    }
}
