package org.trixel.catalog.state.tables;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.catalog.v1.BucketStatisticsRecord;
import org.trixel.catalog.view.BucketStatistics;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.TileSetProto;

/**
 * Incrementally maintained {@link BucketStatistics}, so that a job over a long time can be planned without loading its
 * batches. There is a row for each grid dataset and time bucket, with sums over the batches that have a live unit. Even
 * the batches' sets of tiles are summed, as a count for each trixel, so a batch can be subtracted again exactly. A row
 * is valid only for the versions since it last changed. An instance gathers one entry's changes to one dataset.
 */
public final class BucketStatisticsTable {
    private static final int HEAP_BYTES_A_BUCKET = 160;
    private static final int HEAP_BYTES_AN_EDGE = 64;

    private final StateTransition transition;
    private final DatasetId dataset;
    private final Map<TimeRange, Sums> changed = new LinkedHashMap<>();

    private static final class Sums {
        long cells;
        long bytes;
        final SortedMap<Long, Integer> steps = new TreeMap<>();

        Sums(BucketStatisticsRecord row) {
            cells = row.getCells();
            bytes = row.getBytes();
            for (int edge = 0; edge < row.getEdgesCount(); edge++) {
                steps.put(row.getEdges(edge), row.getCounts(edge) - (edge == 0 ? 0 : row.getCounts(edge - 1)));
            }
        }

        void step(long trixel, int by) {
            steps.merge(trixel, by, (one, other) -> one + other == 0 ? null : one + other);
        }

        BucketStatisticsRecord.Builder toRow() {
            BucketStatisticsRecord.Builder row =
                    BucketStatisticsRecord.newBuilder().setCells(cells).setBytes(bytes);
            int count = 0;
            for (Map.Entry<Long, Integer> step : steps.entrySet()) {
                count += step.getValue();
                row.addEdges(step.getKey()).addCounts(count);
            }
            return row;
        }
    }

    /** For the changes that one entry makes to one grid. */
    public BucketStatisticsTable(StateTransition transition, DatasetId dataset) {
        this.transition = transition;
        this.dataset = dataset;
    }

    public static List<BucketStatistics> search(
            KeyValueStore store, DatasetId dataset, TimeRange times, long snapshot, int limit) {
        List<BucketStatistics> statistics = new ArrayList<>();
        store.scan(keyOf(dataset, times.start()), keyOf(dataset, times.end()), (key, value) -> {
            BucketStatisticsRecord row = KeyValueStore.parse(value, BucketStatisticsRecord.parser());
            if (row.getEnd() <= times.end() && row.getVersion() <= snapshot) {
                TimeRange bucket = new TimeRange(key.numberFromEnd(0), row.getEnd());
                statistics.add(new BucketStatistics(
                        bucket, row.getCells(), row.getBytes(), trixel -> countOf(row, trixel) > 0));
            }
            return statistics.size() < limit;
        });
        return statistics;
    }

    /** @param sign 1 to add the batch, or -1 to take it out */
    public void count(BatchRecord batch, int sign) {
        TimeRange times = ModelWire.decode(batch.getTimes());
        TimeRange owned = batch.getOwnedTimesList().stream()
                .map(each -> ModelWire.decode(each).times())
                .reduce(TimeRange::span)
                .orElse(times);
        for (TileSetProto.Period period : batch.getFootprint().getPeriodsList()) {
            TimeRange bucket = ModelWire.decode(period.getPeriod());
            if (bucket.overlaps(times) && !bucket.equals(TimeRange.ALWAYS)) {
                Sums sums = changed.computeIfAbsent(bucket, this::stored);
                sums.cells += sign * BucketStatistics.part(batch.getCells(), owned, bucket);
                sums.bytes += sign * BucketStatistics.part(batch.getBytes(), owned, bucket);
                transition.budget().chargeSteps(period.getRunsCount());
                int edgesBefore = sums.steps.size();
                for (int run = 0; run < period.getRunsCount(); run += 2) {
                    sums.step(period.getRuns(run), sign);
                    sums.step(period.getRuns(run) + period.getRuns(run + 1), -sign);
                }
                transition.budget().chargeHeap((long) HEAP_BYTES_AN_EDGE * (sums.steps.size() - edgesBefore));
            }
        }
    }

    public void write(long version) {
        changed.forEach((bucket, sums) -> {
            StoreKey key = keyOf(dataset, bucket.start());
            if (sums.steps.isEmpty()) {
                transition.pendingWrites().remove(key);
            } else {
                transition
                        .pendingWrites()
                        .put(
                                key,
                                sums.toRow()
                                        .setEnd(bucket.end())
                                        .setVersion(version)
                                        .build());
            }
        });
    }

    private Sums stored(TimeRange bucket) {
        BucketStatisticsRecord row = transition
                .store()
                .get(keyOf(dataset, bucket.start()), BucketStatisticsRecord.parser())
                .orElse(BucketStatisticsRecord.getDefaultInstance());
        transition.budget().chargeHeap(HEAP_BYTES_A_BUCKET + (long) HEAP_BYTES_AN_EDGE * row.getEdgesCount());
        return new Sums(row);
    }

    private static int countOf(BucketStatisticsRecord row, Trixel trixel) {
        int found = Collections.binarySearch(row.getEdgesList(), trixel.id());
        int edge = found >= 0 ? found : -found - 2;
        return edge < 0 ? 0 : row.getCounts(edge);
    }

    private static StoreKey keyOf(DatasetId dataset, long start) {
        return CatalogTable.BUCKET_STATISTICS.key.and(dataset).and(start);
    }
}
