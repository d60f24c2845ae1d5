package org.trixel.node.maintenance.compaction;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.tile.OwnedTimes;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.cut.Batch;

/**
 * Chooses which batches that span many buckets are worth compacting together: those whose cells lie mostly in the same
 * buckets, as the long tracks of several stations do. Batches that only follow one another, as a bulk load's do, would
 * be written again for no fewer pieces. A pure function.
 */
final class OverlapPolicy {
    /** Two batches that are as large as an ingest makes them can always be joined. */
    private static final int MAX_PERIODS = 2 * Batch.MAX_PERIODS;

    private static final int MAX_TILES = 2 * Batch.MAX_PIECES;

    /** Only the latest are tried, since the batches come in order of time. */
    private static final int MAX_CLUSTERS_TRIED = 16;

    /** @param periods those in which the batch owns cells */
    record Extent(List<TimeRange> periods, Collection<Tile> tiles) {
        static Extent of(StoredBatch batch) {
            return new Extent(
                    batch.ownedTimes().stream().map(OwnedTimes::period).toList(), batch.footprint());
        }
    }

    private record Cluster<T>(List<T> batches, Set<TimeRange> periods, Set<Tile> tiles) {
        boolean admits(Extent extent) {
            long fresh = extent.periods().stream()
                    .filter(period -> !periods.contains(period))
                    .count();
            return 2 * fresh < extent.periods().size()
                    && periods.size() + fresh <= MAX_PERIODS
                    && tiles.size()
                                    + extent.tiles().stream()
                                            .filter(tile -> !tiles.contains(tile))
                                            .count()
                            <= MAX_TILES;
        }
    }

    private OverlapPolicy() {}

    /** Puts each batch in one cluster, in the order in which they are given. */
    static <T> List<List<T>> clusters(List<T> batches, Function<T, Extent> extentOf) {
        List<List<T>> all = new ArrayList<>();
        List<Cluster<T>> open = new ArrayList<>();
        for (T batch : batches) {
            Extent extent = extentOf.apply(batch);
            Cluster<T> cluster = open.stream()
                    .filter(each -> each.admits(extent))
                    .findFirst()
                    .orElseGet(() -> new Cluster<>(new ArrayList<>(), new HashSet<>(), new HashSet<>()));
            if (cluster.batches().isEmpty()) {
                all.add(cluster.batches());
                open.add(cluster);
            }
            if (open.size() > MAX_CLUSTERS_TRIED) {
                open.removeFirst();
            }
            cluster.batches().add(batch);
            cluster.periods().addAll(extent.periods());
            cluster.tiles().addAll(extent.tiles());
        }
        return all;
    }
}
