package org.trixel.catalog.state.queries;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Striped;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.function.Predicate;
import org.trixel.catalog.state.tables.BucketStatisticsTable;
import org.trixel.catalog.state.tables.DropTable;
import org.trixel.catalog.state.tables.TimeIndex;
import org.trixel.catalog.state.tables.VersionHorizon;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.view.BucketStatistics;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.dataset.TileSize;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.TimeRange;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/**
 * Finds a dataset's batches by time for a {@link StateView}, and caches them. What is true of a version stays true, so no
 * cache is ever invalidated. A compaction changes only which batches hold a version's cells, and answers that were cached
 * before it are not used after it. Thread-safe.
 */
final class BatchSearches {
    private static final long CACHED_BATCH_BYTES = 48 << 20;
    private static final long CACHED_ANSWER_BYTES = 48 << 20;
    private static final int FIXED_ANSWER_BYTES = 200;
    private static final int MAX_PAGE_BATCHES = 1024;
    private static final int CACHED_PAGES = 4096;
    private static final int SEARCH_STRIPES = 256;

    private record Place(long serial, int number) {
        static final Comparator<Place> ORDER =
                Comparator.comparingLong(Place::serial).thenComparingInt(Place::number);
    }

    private record Search(DatasetId dataset, TimeRange times, long snapshot, long lastCompaction) {}

    private record Answer(List<StoredBatch> batches, long heapBytes) {}

    private record Paging(DatasetId dataset, TimeRange times, long version) {}

    private final KeyValueStore store;
    private final StateView view;
    private final Cache<Place, LoadedBatch> batches = Caffeine.newBuilder()
            .executor(Runnable::run)
            .softValues()
            .maximumWeight(CACHED_BATCH_BYTES)
            .weigher((Place _, LoadedBatch batch) -> batch.heapBytes())
            .build();
    /** Caffeine would turn a large new answer away; Guava keeps the latest. */
    private final com.google.common.cache.Cache<Search, Answer> answers = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .softValues()
            .maximumWeight(CACHED_ANSWER_BYTES)
            .weigher((Search _, Answer answer) -> Ints.saturatedCast(answer.heapBytes()))
            .build();
    /**
     * Many scans of a job make the same search at once. A loading cache would pass one scan's lack of memory on to the
     * others.
     */
    private final Striped<Lock> searches = Striped.lock(SEARCH_STRIPES);
    /** Pages may end with any bucket, so one that is out of date does no harm. */
    private final com.google.common.cache.Cache<Paging, TimeRange> firstPages = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(CACHED_PAGES)
            .build();

    BatchSearches(KeyValueStore store, StateView view) {
        this.store = store;
        this.view = view;
    }

    List<StoredBatch> batches(DatasetId dataset, TimeRange times, long snapshot) {
        VersionHorizon.checkKept(store, view.headAt(snapshot), snapshot);
        if (view.datasetById(dataset).isEmpty()) {
            DropTable.checkNotCondemned(store, dataset);
        }
        Search search = new Search(dataset, times, snapshot, view.head().getLastCompaction());
        Answer known = answers.getIfPresent(search);
        Answer answer = known != null ? known : searchOnce(search);
        MemoryAccount.current().raiseTo(MemoryUse.BATCHES, answer.heapBytes());
        return answer.batches();
    }

    void visitBatches(DatasetId dataset, TimeRange times, Predicate<StoredBatch> visitor) {
        long version = view.version();
        long mapIndex = view.tileMap().index();
        AtomicBoolean goesOn = new AtomicBoolean(true);
        TimeIndex.search(store, dataset, times, version, (serial, number) -> {
            TrixelException.throwIfInterrupted();
            if (goesOn.get()) {
                view.findRecord(serial, number)
                        .map(record -> new LoadedBatch(view, version, mapIndex, record))
                        .ifPresent(batch -> goesOn.set(visitor.test(batch)));
            }
        });
    }

    TimeRange firstPage(DatasetId dataset, TimeRange times) {
        Tiling tiling = view.federation()
                .tilings()
                .of(view.datasetById(dataset).map(Dataset::tileSize).orElse(TileSize.BASE));
        TimeRange kept = times.intersection(TimeRange.ALWAYS);
        if (kept.length() <= tiling.bucketMillis()) {
            return times;
        }
        Paging paging = new Paging(dataset, times, view.version());
        TimeRange page = firstPages.getIfPresent(paging);
        if (page == null) {
            long full = TimeIndex.startAfter(store, dataset, kept, MAX_PAGE_BATCHES);
            long end = full == kept.end()
                    ? times.end()
                    : Math.max(
                            tiling.bucketOf(full).start(),
                            tiling.bucketOf(kept.start()).end());
            page = new TimeRange(times.start(), end);
            firstPages.put(paging, page);
        }
        return page;
    }

    List<BucketStatistics> bucketStatistics(DatasetId dataset, TimeRange times, long snapshot, int limit) {
        VersionHorizon.checkKept(store, view.headAt(snapshot), snapshot);
        List<BucketStatistics> statistics = BucketStatisticsTable.search(store, dataset, times, snapshot, limit);
        if (!statistics.isEmpty()) {
            checkNotCollected(dataset, snapshot);
        }
        return statistics;
    }

    private Answer searchOnce(Search search) {
        Lock turn = searches.get(search);
        turn.lock();
        try {
            Answer answer = answers.getIfPresent(search);
            if (answer == null) {
                answer = view.compactionReadGuard().read(() -> search(search));
                answers.put(search, answer);
            }
            return answer;
        } finally {
            turn.unlock();
        }
    }

    private Answer search(Search search) {
        MemoryAccount account = MemoryAccount.current();
        List<Place> places = new ArrayList<>();
        TimeIndex.search(store, search.dataset(), search.times(), search.snapshot(), (serial, number) -> {
            places.add(new Place(serial, number));
            account.raiseTo(MemoryUse.BATCHES, (long) places.size() * LoadedBatch.FIXED_HEAP_BYTES);
        });
        places.sort(Place.ORDER);
        try {
            List<StoredBatch> found = new ArrayList<>(places.size());
            long heapBytes = FIXED_ANSWER_BYTES;
            for (Place place : places) {
                // If the batches do not fit the cache, each tile's search parses them again. That can take long, and
                // the caller may not check for cancellation between tiles.
                TrixelException.throwIfInterrupted();
                LoadedBatch batch = load(place);
                found.add(batch);
                heapBytes += batch.heapBytes();
                account.raiseTo(MemoryUse.BATCHES, heapBytes);
            }
            return new Answer(Collections.unmodifiableList(found), heapBytes);
        } finally {
            checkNotCollected(search.dataset(), search.snapshot());
        }
    }

    /**
     * Asked of the store, and only after the search: an entry that removes a batch says so in the same write, so a
     * search that has missed one is refused, and never reads as empty.
     */
    private void checkNotCollected(DatasetId dataset, long snapshot) {
        VersionHorizon.checkKept(store, view.storedHead(), snapshot);
        DropTable.checkNotCondemned(store, dataset);
    }

    private LoadedBatch load(Place place) {
        return batches.get(place, _ -> {
            // In this order: the store is never behind the view's version.
            long completeThrough = view.version();
            long mapIndex = view.tileMap().index();
            return new LoadedBatch(view, completeThrough, mapIndex, view.record(place.serial(), place.number()));
        });
    }
}
