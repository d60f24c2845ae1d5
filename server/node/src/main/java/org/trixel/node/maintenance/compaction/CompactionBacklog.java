package org.trixel.node.maintenance.compaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.TileSize;
import org.trixel.model.tile.Tilings;
import org.trixel.model.time.TimeRange;
import org.trixel.node.maintenance.compaction.SizeTieredPolicy.Filling;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.CompactionSettings;

/**
 * The {@link Compactor}'s work list: the time buckets of each dataset that have received small batches since they were
 * last compacted. A bucket is due once it has been quiet for a while, or has received many. The list is built by
 * reading the catalog from its first batch on, so a new leader rebuilds it, and losing it loses nothing. Not
 * thread-safe.
 */
final class CompactionBacklog {
    private static final int INGESTS_PER_ROUND = 4096;
    private static final int MAX_GROUPS = 10_000;
    /**
     * The limit on the batch records that are considered together, since no memory budget is charged for them: some
     * 8,000 usual ones.
     */
    static final long MAX_CANDIDATE_BYTES = 4 << 20;

    /** A dataset's newest bucket is likely to get more, so it waits this many times as long. */
    private static final int NEWEST_BUCKET_QUIET_FACTOR = 12;

    /** The spans of a group of long batches differ by this much at most. */
    private static final int SPAN_FACTOR = 4;

    /**
     * Batches that may be compacted together. One that straddles two buckets goes with the first.
     *
     * @param period in which they start: a bucket, unless they are long
     */
    record Group(DatasetId dataset, TimeRange period, Halo halo, boolean areLong) {}

    /** A group's small batches. They are partial if the group may have more than could be loaded at once. */
    record Candidates(List<StoredBatch> batches, boolean isPartial) {}

    record Due(Group group, Filling filling) {}

    private static final class Arrivals {
        private final Stopwatch sinceLast = new Stopwatch();
        private int count;

        /** The serials of batches that a bulk ingest has staged. They are no candidates until it has committed. */
        private final Set<Long> staged = new HashSet<>();
    }

    private final CatalogView catalog;
    private final SequencedMap<Group, Arrivals> groups = new LinkedHashMap<>();
    private final Map<DatasetId, Long> newestBuckets = new HashMap<>();
    private final Set<DatasetId> forgotten = new HashSet<>();
    private long serial;

    CompactionBacklog(CatalogView catalog) {
        this.catalog = catalog;
    }

    /** Reads the catalog's new batches, and returns the groups that are due now. */
    List<Due> due(CompactionSettings settings) {
        if (groups.size() < MAX_GROUPS) {
            catalog.ingestsAfter(serial, INGESTS_PER_ROUND).forEach(this::note);
        }
        Map<Long, Boolean> areStaged = new HashMap<>();
        forgetDropped();
        List<Due> due = new ArrayList<>();
        groups.forEach((group, arrivals) -> {
            boolean isNewest = group.period().contains(requireNonNull(newestBuckets.get(group.dataset())));
            long quietMillis = settings.getQuietMillis() * (isNewest ? NEWEST_BUCKET_QUIET_FACTOR : 1);
            boolean isQuiet = arrivals.sinceLast.elapsed().toMillis() >= quietMillis;
            if (isQuiet || arrivals.count >= settings.getMany()) {
                arrivals.staged.removeIf(page -> !areStaged.computeIfAbsent(page, this::isStaged));
                if (arrivals.staged.isEmpty() || arrivals.count >= settings.getMany()) {
                    Filling settled = isNewest || !hasLongTiles(group.dataset()) ? Filling.QUIET : Filling.PASSED;
                    due.add(new Due(group, isQuiet && arrivals.staged.isEmpty() ? settled : Filling.BUSY));
                }
            }
        });
        return due;
    }

    /** Returns the small batches that have a live unit, in order of time. The others are left to garbage collection. */
    Candidates candidatesOf(Group group) {
        List<StoredBatch> batches = new ArrayList<>();
        AtomicLong heapBytes = new AtomicLong();
        if (catalog.datasets().stream().anyMatch(dataset -> dataset.id().equals(group.dataset()))) {
            catalog.visitBatches(group.dataset(), group.period(), batch -> {
                if (SizeTieredPolicy.Size.of(batch).isSmall()
                        && groupOf(group.dataset(), batch).equals(Optional.of(group))) {
                    batches.add(batch);
                    heapBytes.addAndGet(batch.heapBytes());
                }
                return heapBytes.get() < MAX_CANDIDATE_BYTES;
            });
        }
        batches.sort(
                Comparator.comparingLong((StoredBatch batch) -> batch.times().start())
                        .thenComparingLong(StoredBatch::serial)
                        .thenComparingInt(batch -> batch.id().number()));
        return new Candidates(batches, heapBytes.get() >= MAX_CANDIDATE_BYTES);
    }

    void done(Due due) {
        if (due.filling() != Filling.BUSY) {
            groups.remove(due.group());
        } else {
            requireNonNull(groups.get(due.group())).count = 0;
        }
    }

    /** Moves a group to the back, so that one which keeps failing does not hold up the others. */
    void postpone(Due due) {
        groups.putLast(due.group(), requireNonNull(groups.get(due.group())));
    }

    private boolean isStaged(long page) {
        return catalog.ingestsAfter(page - 1, 1).stream()
                .filter(ingest -> ingest.serial() == page)
                .anyMatch(ingest -> ingest.batches().iterator().next().version() > catalog.version());
    }

    /** If one of them is restored, the list is built again. */
    private void forgetDropped() {
        Set<DatasetId> current = catalog.datasets().stream().map(Dataset::id).collect(Collectors.toSet());
        if (forgotten.removeAll(current)) {
            groups.clear();
            newestBuckets.clear();
            serial = 0;
        }
        forgotten.addAll(Sets.difference(newestBuckets.keySet(), current));
        forgotten.removeIf(dataset -> catalog.datasetById(dataset).isEmpty());
        newestBuckets.keySet().retainAll(current);
        groups.keySet().removeIf(group -> !current.contains(group.dataset()));
    }

    private boolean hasLongTiles(DatasetId dataset) {
        return catalog.datasetById(dataset)
                .filter(found -> found.tileSize() != TileSize.BASE)
                .isPresent();
    }

    /** A long bucket that was the newest until now is looked at once more. */
    private void advance(Group group, TimeRange bucket) {
        long newest = newestBuckets.getOrDefault(group.dataset(), bucket.start());
        if (newest < bucket.start() && hasLongTiles(group.dataset())) {
            TimeRange passed = new TimeRange(newest, newest + bucket.length());
            groups.computeIfAbsent(new Group(group.dataset(), passed, group.halo(), false), _ -> new Arrivals());
        }
        newestBuckets.put(group.dataset(), Math.max(newest, bucket.start()));
    }

    private void note(CatalogView.Ingest ingest) {
        for (StoredBatch batch : ingest.batches()) {
            groupOf(ingest.dataset(), batch).ifPresent(group -> {
                advance(group, firstBucketOf(batch));
                if (SizeTieredPolicy.Size.of(batch).isSmall()) {
                    Arrivals arrivals = groups.computeIfAbsent(group, _ -> new Arrivals());
                    arrivals.sinceLast.restart();
                    arrivals.count++;
                    if (batch.version() > catalog.version()) {
                        arrivals.staged.add(batch.serial());
                    }
                }
            });
        }
        serial = ingest.serial();
    }

    /**
     * A batch that reaches beyond the next bucket goes with those of a like span that start near it. Compacted with
     * shorter ones, it would make every search of the times in between find their cells too.
     */
    private Optional<Group> groupOf(DatasetId dataset, StoredBatch batch) {
        TimeRange bucket = firstBucketOf(batch);
        if (bucket.equals(TimeRange.ALWAYS)) {
            return Optional.empty();
        }
        if (bucket.widenedBy(bucket.length()).contains(batch.times())) {
            return Optional.of(new Group(dataset, bucket, batch.halo(), false));
        }
        long width = SPAN_FACTOR * bucket.length();
        while (width < batch.times().length()) {
            width *= SPAN_FACTOR;
        }
        long start = Math.floorDiv(batch.times().start(), width) * width;
        return Optional.of(new Group(dataset, new TimeRange(start, start + width), batch.halo(), true));
    }

    /** By its cells, since a step's bounds may begin in the bucket before. */
    private TimeRange firstBucketOf(StoredBatch batch) {
        if (batch.times().equals(TimeRange.ALWAYS)) {
            return TimeRange.ALWAYS;
        }
        if (!batch.ownedTimes().isEmpty()) {
            return batch.ownedTimes().getFirst().period();
        }
        Tilings tilings = catalog.tileMap().tilings();
        TileSize size =
                batch.footprint().stream().findFirst().map(tilings::sizeOf).orElse(TileSize.BASE);
        return tilings.of(size).bucketOf(batch.times().start());
    }
}
