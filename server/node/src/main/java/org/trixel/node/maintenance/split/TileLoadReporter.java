package org.trixel.node.maintenance.split;

import com.google.common.collect.MinMaxPriorityQueue;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.view.CatalogView;
import org.trixel.disk.PieceStore;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.LoadRequest;
import org.trixel.protocol.v1.NodeLoadReport;
import org.trixel.protocol.v1.TileLoadReport;

/**
 * Serves {@code ReportLoad}, this node's answer in a {@link LoadSurvey}: the total bytes and scan load of the leaves
 * that it holds, and the largest and busiest of them. It reads only counters in memory, never the disk. Thread-safe.
 */
public final class TileLoadReporter {
    /** Each report lists the sizes of all the node's tiles, in up to 1/32 of the heap. */
    private static final int MAX_AT_ONCE = 2;

    /** A node's slices of now, and those of earlier rounds, whose work has not yet decayed. */
    private static final int MAX_LENDABLE = 32;

    private final Semaphore turns = new Semaphore(MAX_AT_ONCE, /* fair= */ true);
    private final Member self;
    private final CatalogView catalog;
    private final PieceStore store;
    private final ScanLoadTracker load;
    private final CpuScheduler cpu;

    private record Reading(Tile tile, long bytes, double load) {
        TileLoadReport encode() {
            return TileLoadReport.newBuilder()
                    .setTile(ModelWire.encode(tile))
                    .setBytes(bytes)
                    .setLoad(load)
                    .build();
        }
    }

    public TileLoadReporter(
            Member self, CatalogView catalog, PieceStore store, ScanLoadTracker load, CpuScheduler cpu) {
        this.self = self;
        this.catalog = catalog;
        this.store = store;
        this.load = load;
        this.cpu = cpu;
    }

    public NodeLoadReport report(LoadRequest request) {
        InterruptibleWaits.acquire(turns, 1);
        try {
            return report(
                    TileSelection.of(
                            request.getSelection(), catalog.federation().tilings()),
                    request);
        } finally {
            turns.release();
        }
    }

    private NodeLoadReport report(TileSelection selection, LoadRequest request) {
        return cpu.compute(cpu.maintenance(), () -> {
            Tally tally = new Tally(Math.max(request.getLimit(), 1), Set.copyOf(request.getBucketsList()));
            store.sizes().forEach(selection.times(), (tile, bytes) -> {
                if (selection.has(tile) || (tile.isTimeless() && request.getWithTimeless())) {
                    tally.add(tile, bytes);
                }
            });
            NodeLoadReport.Builder report = tally.finish();
            return report.setLoad(report.getLoad() + (request.hasSelection() ? 0 : load.ofOtherTiles()))
                    .setBytesStored(store.bytesStored())
                    .setScanSeconds(load.totalSeconds())
                    .setWork(load.work())
                    .setTotalWork(load.totalWork())
                    .addAllLendable(busiestOf(load.lendableWork()))
                    .build();
        });
    }

    static List<TileLoadReport> busiestOf(Map<Tile, Double> lendable) {
        return lendable.entrySet().stream()
                .sorted(Map.Entry.<Tile, Double>comparingByValue().reversed())
                .limit(MAX_LENDABLE)
                .map(work -> new Reading(work.getKey(), 0, work.getValue()).encode())
                .toList();
    }

    private final class Tally {
        private final TileMap map = catalog.tileMap();
        private final Map<Tile, Double> loads = load.byTile();
        private final NodeLoadReport.Builder totals = NodeLoadReport.newBuilder();
        private final LongStream.Builder unsplitSizes = LongStream.builder();
        private final Queue<Reading> largest;
        private final Queue<Reading> busiest;
        private final Set<Long> buckets;

        Tally(int limit, Set<Long> buckets) {
            this.buckets = buckets;
            largest = top(limit, Comparator.comparingLong(Reading::bytes));
            busiest = top(limit, Comparator.comparingDouble(Reading::load));
        }

        /** Hinted copies, and copies that wait to be swept, say nothing of how the map should change. */
        void add(Tile tile, long bytes) {
            long bucket = map.tilings().bucketKeyOf(tile);
            if (buckets.contains(bucket) && map.keeps(self, tile)) {
                totals.putBucketBytes(bucket, totals.getBucketBytesOrDefault(bucket, 0) + bytes);
            }
            if (!map.holds(self, tile)) {
                totals.setArrivingBytes(totals.getArrivingBytes() + (map.keeps(self, tile) ? bytes : 0));
                return;
            }
            Reading reading = new Reading(tile, bytes, loads.getOrDefault(tile, 0.0));
            totals.setTiles(totals.getTiles() + 1)
                    .setBytes(totals.getBytes() + bytes)
                    .setLoad(totals.getLoad() + reading.load());
            largest.add(reading);
            if (reading.load() > 0) {
                busiest.add(reading);
            }
            // Children do not count: each split would lower the median, and so call for further splits.
            if (map.tilings().baseOf(tile).equals(tile)) {
                unsplitSizes.add(bytes);
            }
        }

        NodeLoadReport.Builder finish() {
            long[] sizes = unsplitSizes.build().sorted().toArray();
            return totals.setMedianBytes(sizes.length == 0 ? 0 : sizes[sizes.length / 2])
                    .addAllHottest(Stream.concat(largest.stream(), busiest.stream())
                            .distinct()
                            .map(Reading::encode)
                            .toList());
        }

        private static Queue<Reading> top(int limit, Comparator<Reading> order) {
            // Ties go by tile, so that a leaf's holders agree on whether to name it.
            return MinMaxPriorityQueue.orderedBy(order.reversed().thenComparing(Reading::tile))
                    .maximumSize(limit)
                    .create();
        }
    }
}
